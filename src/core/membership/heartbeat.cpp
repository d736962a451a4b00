#include "core/membership/heartbeat.hpp"

namespace banyan::membership {

std::optional<Heartbeat> Heartbeat::from_frame(const Frame& frame, uint32_t node_count) {
  const auto message = unpack_header<wire::MembershipHeartbeatT>(frame);
  if (!message || message->phase > static_cast<uint8_t>(Phase::kElected) ||
      !is_valid_sequence(message->sequence) ||
      !is_valid_sequence(message->undelivered_round.value_or(0))) {
    return std::nullopt;
  }
  const IndexSet nodes({0, node_count});
  return Heartbeat{.phase = static_cast<Phase>(message->phase),
                   .sequence = message->sequence,
                   .committed_sequence = message->committed_sequence,
                   .view = decode_view(*message->view),
                   .proposed_dead_nodes = IndexSet::from_wire(message->proposed_dead_nodes) & nodes,
                   .answers = SequenceTable::from_wire(message->answers, nodes),
                   .deferrals = SequenceTable::from_wire(message->deferrals, nodes),
                   .undelivered_round = message->undelivered_round};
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
