#include "core/messaging/router.hpp"

#include "core/messaging/budgets.hpp"

namespace banyan::messaging {
namespace {

// A relayed body of this size gets a frame of its own and is not copied.
constexpr size_t kBatchSize = kMaxFragmentSize;
// The same for a body of this node, which keeps no receive buffer allocated.
constexpr size_t kMinSharedBodySize = 8 << 10;
constexpr Duration kMaxReplyDelay = std::chrono::milliseconds(25);

uint32_t get_packet_cost(const wire::PacketHeader& header) {
  return get_fragment_cost(header.body_size());
}

uint64_t get_flow_key(const wire::PacketHeader& header) {
  return uint64_t{header.origin()} << 32 | header.destination();
}

}  // namespace

Router::Router(Mesh& mesh, PacketHandler handler)
    : mesh_(mesh),
      handler_(std::move(handler)),
      express_routes_(mesh.get_node_table().get_node_count(), mesh.get_node_table().get_radix(),
                      Lane::Express),
      bulk_routes_(mesh.get_node_table().get_node_count(), mesh.get_node_table().get_radix(),
                   Lane::Bulk) {
  mesh.get_dispatcher().add_handler<wire::PacketBatch>(
      [this](const Sender& sender, const wire::PacketBatch& batch, const Frame& frame) {
        handle_batch(sender.node, batch, frame.payload);
        flush_links();
      });
}

std::vector<NodeIndex> Router::get_route(NodeIndex destination, Lane lane) const {
  return get_routes(lane).get_route(mesh_.get_self(), destination, mesh_.get_view().dead_nodes);
}

bool Router::is_live_node(NodeIndex node) const {
  return node < mesh_.get_node_table().get_node_count() &&
         !mesh_.get_view().dead_nodes.contains(node);
}

Router::Link& Router::get_link(NodeIndex neighbour, Lane lane) {
  if (const auto entry = links_.find({neighbour, lane}); entry != links_.end()) {
    return entry->second;
  }
  const uint32_t window = get_link_window(get_routes(lane).get_relay_link_count());
  Link link{neighbour, lane, lane == Lane::Bulk ? window : window / 4,
            BatchPacer(mesh_.get_self() < neighbour)};
  return links_.emplace(std::pair(neighbour, lane), std::move(link)).first->second;
}

Router::Link& Router::get_outgoing_link(NodeIndex destination, Lane lane) {
  Link*& link = links_by_destination_[destination][static_cast<size_t>(lane)];
  if (link == nullptr) {
    link = &get_link(get_routes(lane).choose_next_hop(mesh_.get_self(), destination,
                                                      mesh_.get_view().dead_nodes),
                     lane);
  }
  return *link;
}

void Router::send_packet(Lane lane, const wire::PacketHeader& header, const Bytes& body) {
  Link& link = get_outgoing_link(header.destination(), lane);
  if (link.used_credit < link.window) {
    transmit_packet(link, header, body, 0);
  } else {
    link.waiting_packets.push_item(get_flow_key(header), {header, body, mesh_.get_self()});
  }
}

void Router::handle_batch(NodeIndex neighbour, const wire::PacketBatch& batch,
                          const Bytes& bodies) {
  if (batch.lane() > Lane::MAX) return;
  Link& link = get_link(neighbour, batch.lane());
  link.used_credit -= std::min(link.used_credit, batch.returned_credit());
  transmit_waiting_packets(link);
  update_pacer(link, {batch.requests_reply(), batch.is_reply()});
  if (batch.packets() == nullptr) return;
  size_t offset = 0;
  for (const wire::PacketHeader* header : *batch.packets()) {
    if (header->body_size() > bodies.size() - offset) return;
    handle_packet(link, *header, bodies, offset);
    offset += header->body_size();
  }
}

void Router::handle_packet(Link& incoming_link, const wire::PacketHeader& header,
                           const Bytes& bodies, size_t offset) {
  const ByteSpan body = bodies.get_span().subspan(offset, header.body_size());
  const bool has_live_ends = is_live_node(header.origin()) && is_live_node(header.destination());
  if (has_live_ends && header.destination() == mesh_.get_self()) {
    handler_(incoming_link.lane, header, body);
  } else if (has_live_ends) {
    Link& link = get_outgoing_link(header.destination(), incoming_link.lane);
    // A packet that would turn back was routed before a death, so its origin sends it again.
    // Dropping it keeps the credit dependencies free of cycles.
    if (&link != &incoming_link) {
      if (link.used_credit >= link.window) {
        link.waiting_packets.push_item(get_flow_key(header),
                                       {header, Bytes::copy_from(body), incoming_link.neighbour});
        return;
      }
      transmit_packet(link, header, bodies, offset);
    }
  }
  return_credit(incoming_link, header);
}

void Router::transmit_packet(Link& link, const wire::PacketHeader& header, const Bytes& bodies,
                             size_t offset) {
  const size_t size = header.body_size();
  const bool has_own_frame =
      size >= (header.origin() == mesh_.get_self() ? kMinSharedBodySize : kBatchSize);
  if (!link.batch_headers.empty() &&
      (has_own_frame || link.batch_bodies.size() + size >= kBatchSize)) {
    send_batch(link);
  }
  link.used_credit += get_packet_cost(header);
  link.pacer.count_packet();
  link.batch_headers.push_back(header);
  if (has_own_frame) {
    send_batch(link, bodies.get_slice(offset, size));
    return;
  }
  const ByteSpan body = bodies.get_span().subspan(offset, size);
  link.batch_bodies.insert(link.batch_bodies.end(), body.begin(), body.end());
  mark_for_flush(link);
}

void Router::transmit_waiting_packets(Link& link) {
  while (link.used_credit < link.window && !link.waiting_packets.empty()) {
    const WaitingPacket packet = link.waiting_packets.pop_next();
    transmit_packet(link, packet.header, packet.body, 0);
    return_credit(link.lane, packet);
  }
}

void Router::return_credit(Link& link, const wire::PacketHeader& header) {
  link.credit_to_return += get_packet_cost(header);
  if (link.must_return_credit()) mark_for_flush(link);
}

void Router::return_credit(Lane lane, const WaitingPacket& packet) {
  const auto entry = links_.find({packet.previous_hop, lane});
  if (entry != links_.end()) return_credit(entry->second, packet.header);
}

void Router::mark_for_flush(Link& link) {
  if (!std::exchange(link.needs_flush, true)) links_to_flush_.push_back(&link);
}

void Router::flush_links() {
  for (Link* link : links_to_flush_) {
    link->needs_flush = false;
    if (link->must_return_credit() || (!link->batch_headers.empty() && !link->pacer.is_busy())) {
      send_batch(*link);
    }
  }
  links_to_flush_.clear();
}

void Router::update_pacer(Link& link, BatchPacer::Flags flags) {
  if (flags.is_reply && link.pacer.is_awaiting_reply()) {
    min_round_trip_ =
        std::min(min_round_trip_, mesh_.get_scheduler().get_time() - link.request_time);
  }
  link.pacer.record_received_batch(flags);
  if (!link.batch_headers.empty()) mark_for_flush(link);
  if (!flags.requests_reply) return;
  links_to_reply_.push_back(&link);
  if (!reply_timer_.is_pending()) reply_timer_.start(get_reply_delay(), [this] { send_replies(); });
}

// One stream through a relay, which has two busy links, is not delayed.
Duration Router::get_reply_delay() const {
  const int64_t busy_count =
      std::ranges::count_if(links_, [](const auto& entry) { return entry.second.pacer.is_busy(); });
  return std::clamp(min_round_trip_ * (busy_count - 2) * 30 / 100, Duration::zero(),
                    kMaxReplyDelay);
}

void Router::send_replies() {
  for (Link* link : links_to_reply_) {
    if (link->pacer.must_reply()) send_batch(*link);
  }
  links_to_reply_.clear();
}

void Router::send_batch(Link& link) { send_batch(link, Bytes::copy_from(link.batch_bodies)); }

void Router::send_batch(Link& link, Bytes bodies) {
  const BatchPacer::Flags flags =
      link.pacer.record_sent_batch(link.lane == Lane::Express && !link.batch_headers.empty());
  if (flags.requests_reply) link.request_time = mesh_.get_scheduler().get_time();
  const auto batch = wire::CreatePacketBatchDirect(builder_, &link.batch_headers,
                                                   std::exchange(link.credit_to_return, 0),
                                                   link.lane, flags.requests_reply, flags.is_reply);
  mesh_.send_frame(link.neighbour, link.lane == Lane::Bulk ? Channel::kBulk : Channel::kMessage,
                   make_frame(builder_, batch, std::move(bodies)));
  link.batch_headers.clear();
  link.batch_bodies.clear();
}

void Router::remove_nodes(const IndexSet& dead_nodes) {
  for (auto& [key, link] : links_) {
    if (!dead_nodes.contains(link.neighbour)) continue;
    while (!link.waiting_packets.empty()) return_credit(link.lane, link.waiting_packets.pop_next());
  }
  flush_links();
  send_replies();
  links_by_destination_.clear();
  std::erase_if(links_,
                [&](const auto& entry) { return dead_nodes.contains(entry.second.neighbour); });
}

}  // namespace banyan::messaging
