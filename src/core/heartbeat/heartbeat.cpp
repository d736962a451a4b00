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
  const auto decode_nodes = [](const auto* ranges) {
    return ranges == nullptr ? IndexSet() : IndexSet::from_wire(as_span(*ranges));
  };
  wire::MembershipViewT view;
  message->view()->UnPackTo(&view);
  return Heartbeat{.phase = static_cast<Phase>(message->phase()),
                   .sequence = message->sequence(),
                   .committed_sequence = message->committed_sequence(),
                   .view = decode_view(view),
                   .proposed_dead_nodes = decode_nodes(message->proposed_dead_nodes()),
                   .answers = SequenceTable::from_wire(message->answers(), nodes),
                   .deferrals = SequenceTable::from_wire(message->deferrals(), nodes),
                   .undelivered_round = message->undelivered_round(),
                   .ping_requests = decode_nodes(message->ping_requests()),
                   .unreached_round_count = message->unreached_round_count()};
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
  message.ping_requests = ping_requests.to_wire();
  message.unreached_round_count = unreached_round_count;
  return make_frame(message);
}

}  // namespace banyan::membership
