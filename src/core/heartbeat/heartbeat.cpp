#include "core/heartbeat/heartbeat.hpp"

#include "wire/struct_span.hpp"

namespace banyan::membership {

std::optional<Heartbeat> Heartbeat::from_frame(const Frame& frame, IndexRange nodes) {
  const auto* message = get_header<wire::MembershipHeartbeat>(frame);
  if (message == nullptr || message->phase() > static_cast<uint8_t>(Phase::kElected) ||
      !is_valid_sequence(message->sequence()) ||
      !is_valid_sequence(message->undelivered_round().value_or(0))) {
    return std::nullopt;
  }
  const auto* proposal = message->proposed_dead_nodes();
  wire::MembershipViewT view;
  message->view()->UnPackTo(&view);
  return Heartbeat{.phase = static_cast<Phase>(message->phase()),
                   .sequence = message->sequence(),
                   .committed_sequence = message->committed_sequence(),
                   .view = decode_view(view),
                   .proposed_dead_nodes =
                       proposal == nullptr ? IndexSet() : IndexSet::from_wire(as_span(*proposal)),
                   .answers = SequenceTable::from_wire(message->answers(), nodes),
                   .deferrals = SequenceTable::from_wire(message->deferrals(), nodes),
                   .undelivered_round = message->undelivered_round()};
}

Frame Heartbeat::to_frame() const {
  wire::MembershipHeartbeatT message;
  message.phase = static_cast<uint8_t>(phase);
  message.sequence = sequence;
  message.committed_sequence = committed_sequence;
  message.view = std::make_unique<wire::MembershipViewT>(encode_view<wire::MembershipViewT>(view));
  message.proposed_dead_nodes = proposed_dead_nodes.to_wire();
  message.answers = answers.to_wire();
  message.deferrals = deferrals.to_wire();
  message.undelivered_round = undelivered_round;
  return make_frame(message);
}

}  // namespace banyan::membership
