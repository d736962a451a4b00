#include "core/heartbeat/heartbeat.hpp"

namespace banyan::membership {

std::optional<Heartbeat> Heartbeat::from_frame(const Frame& frame, IndexRange nodes,
                                               const View& known_view) {
  const auto* message = get_header<wire::MembershipHeartbeat>(frame);
  if (message == nullptr || message->phase() > static_cast<uint8_t>(Phase::kElected) ||
      !is_valid_sequence(message->sequence()) ||
      !is_valid_sequence(message->undelivered_round().value_or(0))) {
    return std::nullopt;
  }
  View view = known_view;
  if (message->view()->epoch() != known_view.epoch) {
    wire::MembershipViewT view_message;
    message->view()->UnPackTo(&view_message);
    view = decode_view(view_message);
  }
  std::optional<Joins> proposed_joins;
  if (const wire::Joins* joins = message->proposed_joins()) {
    proposed_joins = Joins::from_wire(std::unique_ptr<wire::JoinsT>(joins->UnPack()).get());
  }
  RelayMap relays;
  for (uint32_t index = 0; index < flatbuffers::VectorLength(message->relays()); ++index) {
    relays.emplace(message->relays()->Get(index)->node(), message->relays()->Get(index)->relay());
  }
  return Heartbeat{.phase = static_cast<Phase>(message->phase()),
                   .sequence = message->sequence(),
                   .committed_sequence = message->committed_sequence(),
                   .view = std::move(view),
                   .proposed_dead_nodes = decode_node_set(message->proposed_dead_nodes()),
                   .proposed_joins = std::move(proposed_joins),
                   .answers = SequenceTable::from_wire(message->answers(), nodes),
                   .deferrals = SequenceTable::from_wire(message->deferrals(), nodes),
                   .undelivered_round = message->undelivered_round(),
                   .recently_crashed_nodes = decode_node_set(message->recently_crashed_nodes()),
                   .unreached_nodes = decode_node_set(message->unreached_nodes()),
                   .relays = std::move(relays),
                   .cpu_wait_time_ms = message->cpu_wait_time_ms(),
                   .returning_nodes = decode_node_set(message->returning_nodes(), nodes)};
}

Frame Heartbeat::to_frame() const {
  wire::MembershipHeartbeatT message;
  message.phase = static_cast<uint8_t>(phase);
  message.sequence = sequence;
  message.committed_sequence = committed_sequence;
  message.view = std::make_unique<wire::MembershipViewT>(encode_view<wire::MembershipViewT>(view));
  message.proposed_dead_nodes = encode_node_set(proposed_dead_nodes);
  if (proposed_joins) message.proposed_joins = proposed_joins->to_wire();
  message.answers = answers.to_wire(view.dead_nodes);
  message.deferrals = deferrals.to_wire();
  message.undelivered_round = undelivered_round;
  message.recently_crashed_nodes = encode_node_set(recently_crashed_nodes);
  message.unreached_nodes = encode_node_set(unreached_nodes);
  for (const auto& [node, relay] : relays) message.relays.emplace_back(node, relay);
  message.cpu_wait_time_ms = cpu_wait_time_ms;
  if (!returning_nodes.empty()) message.returning_nodes = encode_node_set(returning_nodes);
  return make_frame(message);
}

void NewestHeartbeat::add_heartbeat(const Bytes& encoded_heartbeat) {
  const auto frame = decode_frame(encoded_heartbeat);
  const auto heartbeat = frame ? Heartbeat::from_frame(*frame, {}) : std::nullopt;
  if (!heartbeat || heartbeat->get_position() <= position_) return;
  position_ = heartbeat->get_position();
  encoding_ = encoded_heartbeat;
}

}  // namespace banyan::membership
