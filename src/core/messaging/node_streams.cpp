#include "core/messaging/node_streams.hpp"

namespace banyan::messaging {
namespace {

// Fragments are answered by a Delivered record, whose packet carries the acknowledgement.
// This delay applies only to packets that get no answer.
constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(50);
constexpr Duration kDeferredFlushDelay = std::chrono::milliseconds(2);
constexpr uint32_t kMaxExpressMessageSize = 8 << 10;
// A packet is closed when its body reaches this size.
constexpr size_t kPacketSize = 32 << 10;
// Express packets use bulk links from the first mean backlog of a stream, until it is below the
// second. A mix of both kinds of links is slower than either, hence the wide hysteresis.
constexpr size_t kDirectBacklogBytes = 16 << 10;
constexpr size_t kRelayedBacklogBytes = 4 << 10;
// A few streams, however busy, stay below the mean over this many.
constexpr size_t kMinBacklogStreamCount = 16;
constexpr Duration kLinkChoiceInterval = std::chrono::milliseconds(5);

}  // namespace

void NodeStreams::LaneState::release_packets(uint64_t acknowledged_sequence) {
  while (!unacknowledged_packets.empty() &&
         unacknowledged_packets.front().sequence <= acknowledged_sequence) {
    unacknowledged_bytes -= unacknowledged_packets.front().body.size();
    unacknowledged_packets.pop_front();
  }
}

Lane NodeStreams::Stream::assign_lane(const MessageRecord& record) {
  if (is_fragment(record)) {
    const std::pair ranks(record.source(), record.destination());
    if (record.message_size() <= kMaxExpressMessageSize && !bulk_sequences.contains(ranks)) {
      return Lane::Express;
    }
    bulk_sequences[ranks] = bulk.sent_sequence + 1;
    return Lane::Bulk;
  }
  const bool follows_fragments =
      record.kind() == RecordKind::PullEnd || record.kind() == RecordKind::Exited;
  const bool is_bulk_idle = bulk.open_body.empty() && bulk.unacknowledged_packets.empty();
  return follows_fragments && !is_bulk_idle ? Lane::Bulk : Lane::Express;
}

NodeStreams::NodeStreams(Mesh& mesh, RecordHandler handler)
    : mesh_(mesh),
      handler_(std::move(handler)),
      router_(mesh, std::bind_front(&NodeStreams::handle_packet, this),
              std::bind_front(&NodeStreams::send_express_packet, this)),
      flush_timer_(mesh.get_scheduler()),
      deferred_flush_timer_(mesh.get_scheduler()),
      acknowledgement_timer_(mesh.get_scheduler()) {}

NodeStreams::Stream& NodeStreams::get_stream(NodeIndex node) {
  const auto [entry, is_new] = streams_.try_emplace(node);
  if (is_new) update_routes(node, entry->second);
  return entry->second;
}

bool NodeStreams::update_routes(NodeIndex node, Stream& stream) const {
  bool has_changed = false;
  for (const Lane lane : {Lane::Express, Lane::Bulk}) {
    const std::vector<NodeIndex> route = router_.get_route(node, lane);
    has_changed |= std::exchange(stream.get_lane(lane).route, route) != route;
  }
  return has_changed;
}

void NodeStreams::send_record(NodeIndex node, const MessageRecord& record, ByteSpan data,
                              const FragmentBuffer& buffer) {
  if (mesh_.get_view().dead_nodes.contains(node)) return;
  Stream& stream = get_stream(node);
  append_record(node, stream, record, data, buffer);
  schedule_flush(node, stream);
}

void NodeStreams::defer_record(NodeIndex node, const MessageRecord& record) {
  if (mesh_.get_view().dead_nodes.contains(node)) return;
  Stream& stream = get_stream(node);
  append_record(node, stream, record, {});
  if (std::exchange(stream.is_deferred_flush_scheduled, true)) return;
  deferred_nodes_.push_back(node);
  deferred_flush_timer_.start_unless_pending(kDeferredFlushDelay,
                                             [this] { flush_deferred_streams(); });
}

void NodeStreams::append_record(NodeIndex node, Stream& stream, const MessageRecord& record,
                                ByteSpan data, const FragmentBuffer& buffer) {
  LaneState& lane =
      stream.get_lane(node == mesh_.get_self() ? Lane::Express : stream.assign_lane(record));
  if (buffer && data.size() >= kPacketSize && lane.open_body.empty()) {
    lane.open_body.adopt_fragment(record, buffer);
  } else {
    lane.open_body.append_record(record, data);
  }
  if (is_last_fragment(record)) ++lane.open_message_count;
  if (lane.open_body.size() >= kPacketSize) close_packets(node, stream);
}

void NodeStreams::close_packet(NodeIndex node, Stream& stream, Lane lane) {
  LaneState& state = stream.get_lane(lane);
  if (state.open_body.empty()) return;
  Bytes body = state.open_body.take_body();
  const uint32_t message_count = std::exchange(state.open_message_count, 0);
  if (node == mesh_.get_self()) {
    loopback_bodies_.push_back(std::move(body));
    return;
  }
  const uint64_t preceding_express_sequence = stream.express.sent_sequence;
  state.unacknowledged_bytes += body.size();
  state.unacknowledged_packets.push_back(
      {++state.sent_sequence, preceding_express_sequence, std::move(body), message_count});
  transmit_packet(node, stream, lane, state.unacknowledged_packets.back());
}

void NodeStreams::close_packets(NodeIndex node, Stream& stream) {
  close_packet(node, stream, Lane::Express);
  close_packet(node, stream, Lane::Bulk);
}

void NodeStreams::transmit_packet(NodeIndex node, Stream& stream, Lane lane, const Packet& packet) {
  stream.needs_acknowledgement = false;
  router_.send_packet(lane == Lane::Express ? express_link_lane_ : lane,
                      {packet.sequence, packet.preceding_express_sequence,
                       stream.express.received_sequence, stream.bulk.received_sequence,
                       mesh_.get_self(), node, static_cast<uint32_t>(packet.body.size()), lane},
                      packet.body);
}

void NodeStreams::schedule_express_packet(NodeIndex node, Stream& stream) {
  if (std::exchange(stream.is_packet_scheduled, true)) return;
  router_.schedule_packet(express_link_lane_, node);
}

void NodeStreams::send_express_packet(NodeIndex node) {
  Stream& stream = streams_.at(node);
  stream.is_packet_scheduled = false;
  if (!stream.express.open_body.empty()) {
    close_packet(node, stream, Lane::Express);
  } else if (stream.needs_acknowledgement) {
    transmit_packet(node, stream, Lane::Express, {});
  }
}

void NodeStreams::choose_express_links() {
  if (has_bulk_relays()) return;
  const TimePoint now = mesh_.get_scheduler().get_time();
  if (now - link_choice_time_ < kLinkChoiceInterval) return;
  link_choice_time_ = now;
  const size_t threshold_bytes =
      express_link_lane_ == Lane::Bulk ? kRelayedBacklogBytes : kDirectBacklogBytes;
  size_t backlog_bytes = 0;
  for (const auto& [node, stream] : streams_) {
    // If express links are direct too, the only gain is to share the transmissions of bulk data.
    const size_t express_bytes =
        router_.has_relays(Lane::Express)
            ? stream.express.open_body.size() + stream.express.unacknowledged_bytes
            : 0;
    backlog_bytes +=
        std::min(express_bytes + stream.bulk.unacknowledged_bytes, 3 * threshold_bytes);
  }
  const size_t stream_count =
      std::max<size_t>(mesh_.get_node_table().get_node_count(), kMinBacklogStreamCount);
  express_link_lane_ = backlog_bytes >= stream_count * threshold_bytes ? Lane::Bulk : Lane::Express;
}

void NodeStreams::schedule_flush(NodeIndex node, Stream& stream) {
  if (std::exchange(stream.is_flush_scheduled, true)) return;
  nodes_to_flush_.push_back(node);
  flush_timer_.start_unless_pending(Duration::zero(), [this] { flush_streams(); });
}

void NodeStreams::flush_streams() {
  choose_express_links();
  for (const NodeIndex node : nodes_to_flush_) {
    const auto entry = streams_.find(node);
    if (entry == streams_.end()) continue;
    Stream& stream = entry->second;
    stream.is_flush_scheduled = false;
    if (node == mesh_.get_self() || !stream.bulk.open_body.empty()) close_packets(node, stream);
    if (!stream.express.open_body.empty()) schedule_express_packet(node, stream);
  }
  nodes_to_flush_.clear();
  router_.flush_links();
  for (const Bytes& body : std::exchange(loopback_bodies_, {})) {
    dispatch_records(mesh_.get_self(), body.get_span());
  }
}

void NodeStreams::flush_deferred_streams() {
  for (const NodeIndex node : std::exchange(deferred_nodes_, {})) {
    const auto entry = streams_.find(node);
    if (entry == streams_.end()) continue;
    entry->second.is_deferred_flush_scheduled = false;
    schedule_flush(node, entry->second);
  }
}

void NodeStreams::schedule_acknowledgement(NodeIndex node, Stream& stream) {
  stream.needs_acknowledgement = true;
  if (std::exchange(stream.is_acknowledgement_scheduled, true)) return;
  nodes_to_acknowledge_.push_back(node);
  acknowledgement_timer_.start_unless_pending(kAcknowledgementDelay,
                                              [this] { send_acknowledgements(); });
}

void NodeStreams::send_acknowledgements() {
  for (const NodeIndex node : std::exchange(nodes_to_acknowledge_, {})) {
    const auto entry = streams_.find(node);
    if (entry == streams_.end()) continue;
    Stream& stream = entry->second;
    stream.is_acknowledgement_scheduled = false;
    if (stream.needs_acknowledgement) schedule_express_packet(node, stream);
  }
  router_.flush_links();
}

void NodeStreams::handle_packet(const wire::PacketHeader& header, ByteSpan body) {
  Stream& stream = get_stream(header.origin());
  stream.express.release_packets(header.acknowledged_express_sequence());
  const size_t bulk_packet_count = stream.bulk.unacknowledged_packets.size();
  stream.bulk.release_packets(header.acknowledged_bulk_sequence());
  if (stream.bulk.unacknowledged_packets.size() < bulk_packet_count) {
    std::erase_if(stream.bulk_sequences, [&](const auto& entry) {
      return entry.second <= header.acknowledged_bulk_sequence();
    });
  }
  if (header.sequence() == 0) return;
  // A duplicate is acknowledged too: the first acknowledgement may have been lost with a relay.
  schedule_acknowledgement(header.origin(), stream);
  uint64_t& received_sequence = stream.get_lane(header.lane()).received_sequence;
  if (header.lane() == Lane::Express && header.sequence() > received_sequence + 1) {
    stream.reordered_bodies.try_emplace(header.sequence(), Bytes::copy_from(body));
  }
  if (header.sequence() != received_sequence + 1) return;
  ++received_sequence;
  if (header.preceding_express_sequence() > stream.express.received_sequence) {
    stream.early_packets.push_back({header.preceding_express_sequence(), Bytes::copy_from(body)});
    return;
  }
  dispatch_records(header.origin(), body);
  dispatch_waiting_packets(header.origin(), stream);
}

void NodeStreams::dispatch_waiting_packets(NodeIndex origin, Stream& stream) {
  uint64_t& express_sequence = stream.express.received_sequence;
  auto& early_packets = stream.early_packets;
  while (true) {
    // An early packet was acknowledged, so the next express packet may depend on it.
    if (!early_packets.empty() &&
        early_packets.front().preceding_express_sequence <= express_sequence) {
      dispatch_records(origin, early_packets.front().body.get_span());
      early_packets.pop_front();
    } else if (const auto entry = stream.reordered_bodies.extract(express_sequence + 1)) {
      ++express_sequence;
      dispatch_records(origin, entry.mapped().get_span());
    } else {
      return;
    }
  }
}

void NodeStreams::dispatch_records(NodeIndex origin, ByteSpan body) {
  BodyReader reader(body);
  while (const auto entry = reader.read_entry()) handler_(origin, entry->record, entry->data);
}

void NodeStreams::remove_nodes(const IndexSet& dead_nodes) {
  router_.remove_nodes(dead_nodes);
  std::erase_if(streams_, [&](const auto& entry) { return dead_nodes.contains(entry.first); });
  for (auto& [node, stream] : streams_) {
    if (stream.is_packet_scheduled) router_.schedule_packet(express_link_lane_, node);
    if (!update_routes(node, stream)) continue;
    if (stream.express.received_sequence + stream.bulk.received_sequence > 0) {
      schedule_acknowledgement(node, stream);  // the last one may have been lost
    }
    for (const Lane lane : {Lane::Express, Lane::Bulk}) {
      for (const Packet& packet : stream.get_lane(lane).unacknowledged_packets) {
        transmit_packet(node, stream, lane, packet);
        resent_message_count_ += packet.message_count;
      }
    }
  }
  router_.flush_links();
}

}  // namespace banyan::messaging
