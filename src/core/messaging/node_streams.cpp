#include "core/messaging/node_streams.hpp"

#include <cstring>

namespace banyan::messaging {
namespace {

// Fragments are answered at once by a Delivered record, whose packet carries the acknowledgement.
// This delay applies only to packets that get no answer.
constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(50);
// A packet is closed when its body reaches this size.
constexpr size_t kPacketSize = 32 << 10;

Record read_record(const uint8_t* data) {
  Record record;
  std::memcpy(&record, data, sizeof(record));
  return record;
}

// Adds the counts of `record` to the encoded record at `target`, if nothing else differs.
bool merge_record(uint8_t* target, const Record& record) {
  if (is_fragment(record)) return false;
  const Record last = read_record(target);
  if (last.kind() != record.kind() || last.job_id() != record.job_id() ||
      last.source() != record.source() || last.destination() != record.destination()) {
    return false;
  }
  const Record sum =
      make_record(last.kind(), last.job_id(), last.source(), last.destination(),
                  last.amount() + record.amount(), last.message_count() + record.message_count());
  std::memcpy(target, &sum, sizeof(sum));
  return true;
}

}  // namespace

NodeStreams::NodeStreams(Mesh& mesh, RecordHandler handler)
    : mesh_(mesh),
      handler_(std::move(handler)),
      router_(mesh, [this](const wire::PacketHeader& header,
                           ByteSpan body) { handle_packet(header, body); }),
      flush_timer_(mesh.get_scheduler()),
      acknowledgement_timer_(mesh.get_scheduler()) {}

NodeStreams::Stream& NodeStreams::get_stream(NodeIndex node) {
  const auto [entry, is_new] = streams_.try_emplace(node);
  if (is_new) entry->second.route = router_.get_route(node);
  return entry->second;
}

void NodeStreams::send_record(NodeIndex node, const Record& record, ByteSpan data) {
  if (mesh_.get_view().dead_nodes.contains(node)) return;
  Stream& stream = get_stream(node);
  std::vector<uint8_t>& body = stream.open_body;
  if (body.empty()) {
    body.reserve(sizeof(record) + data.size());
    nodes_to_flush_.push_back(node);
    flush_timer_.start_unless_pending(Duration::zero(), [this] { flush_streams(); });
  } else if (merge_record(&body[stream.last_record_offset], record)) {
    return;
  }
  stream.last_record_offset = body.size();
  const auto* record_bytes = reinterpret_cast<const uint8_t*>(&record);
  body.insert(body.end(), record_bytes, record_bytes + sizeof(record));
  body.insert(body.end(), data.begin(), data.end());
  if (is_last_fragment(record)) ++stream.open_message_count;
  if (body.size() >= kPacketSize) close_packet(node, stream);
}

void NodeStreams::close_packet(NodeIndex node, Stream& stream) {
  if (stream.open_body.empty()) return;
  stream.open_body.shrink_to_fit();
  Bytes body = Bytes::move_from(std::exchange(stream.open_body, {}));
  const uint32_t message_count = std::exchange(stream.open_message_count, 0);
  if (node == mesh_.get_self()) {
    loopback_bodies_.push_back(std::move(body));
    return;
  }
  transmit_packet(node, stream, ++stream.sent_sequence, body);
  stream.unacknowledged_packets.push_back({stream.sent_sequence, std::move(body), message_count});
}

void NodeStreams::transmit_packet(NodeIndex node, Stream& stream, uint64_t sequence,
                                  const Bytes& body) {
  stream.needs_acknowledgement = false;
  router_.send_packet({sequence, stream.received_sequence, mesh_.get_self(), node,
                       static_cast<uint32_t>(body.size())},
                      body);
}

void NodeStreams::flush_streams() {
  for (const NodeIndex node : nodes_to_flush_) {
    const auto entry = streams_.find(node);
    if (entry != streams_.end()) close_packet(node, entry->second);
  }
  nodes_to_flush_.clear();
  router_.flush_links();
  for (const Bytes& body : std::exchange(loopback_bodies_, {})) {
    dispatch_records(mesh_.get_self(), body.get_span());
  }
}

void NodeStreams::send_acknowledgements() {
  for (const NodeIndex node : std::exchange(nodes_to_acknowledge_, {})) {
    const auto entry = streams_.find(node);
    if (entry == streams_.end()) continue;
    entry->second.is_acknowledgement_scheduled = false;
    if (entry->second.needs_acknowledgement) transmit_packet(node, entry->second, 0, {});
  }
  router_.flush_links();
}

void NodeStreams::handle_packet(const wire::PacketHeader& header, ByteSpan body) {
  Stream& stream = get_stream(header.origin());
  auto& packets = stream.unacknowledged_packets;
  while (!packets.empty() && packets.front().sequence <= header.acknowledged_sequence()) {
    packets.pop_front();
  }
  if (header.sequence() == 0) return;
  // A duplicate is acknowledged too: the first acknowledgement may have been lost with a relay.
  stream.needs_acknowledgement = true;
  if (!std::exchange(stream.is_acknowledgement_scheduled, true)) {
    nodes_to_acknowledge_.push_back(header.origin());
    acknowledgement_timer_.start_unless_pending(kAcknowledgementDelay,
                                                [this] { send_acknowledgements(); });
  }
  if (header.sequence() != stream.received_sequence + 1) return;
  ++stream.received_sequence;
  dispatch_records(header.origin(), body);
}

void NodeStreams::dispatch_records(NodeIndex origin, ByteSpan body) {
  while (body.size() >= sizeof(Record)) {
    const Record record = read_record(body.data());
    body = body.subspan(sizeof(Record));
    const size_t data_size = is_fragment(record) ? record.amount() : 0;
    if (data_size > body.size()) return;
    handler_(origin, record, body.first(data_size));
    body = body.subspan(data_size);
  }
}

void NodeStreams::remove_nodes(const IndexSet& dead_nodes) {
  router_.remove_nodes(dead_nodes);
  std::erase_if(streams_, [&](const auto& entry) { return dead_nodes.contains(entry.first); });
  for (auto& [node, stream] : streams_) {
    std::vector<NodeIndex> route = router_.get_route(node);
    // A new root has the same index as the lost one.
    const bool has_new_root =
        dead_nodes.contains(kRootNode) && std::ranges::find(route, kRootNode) != route.end();
    if (route == stream.route && !has_new_root) continue;
    stream.route = std::move(route);
    for (const Packet& packet : stream.unacknowledged_packets) {
      transmit_packet(node, stream, packet.sequence, packet.body);
      resent_message_count_ += packet.message_count;
    }
  }
  router_.flush_links();
}

}  // namespace banyan::messaging
