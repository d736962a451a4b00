#include "core/messaging/router.hpp"

#include "core/messaging/budgets.hpp"

namespace banyan::messaging {
namespace {

// A relayed body of this size gets a frame of its own and is not copied.
constexpr size_t kBatchSize = kMaxFragmentSize;
// The same for a body of this node, which keeps no receive buffer allocated.
constexpr size_t kMinSharedBodySize = 8 << 10;
constexpr uint32_t kMaxHeldCost = 256 << 10;
// Held links are examined at least this often, because their interval may shrink.
constexpr Duration kMaxReleaseDelay = std::chrono::milliseconds(8);
constexpr int64_t kReleasesPerInterval = 32;

uint32_t get_packet_cost(const wire::PacketHeader& header) {
  return get_fragment_cost(header.body_size());
}

Channel get_channel(Lane lane) { return lane == Lane::Bulk ? Channel::kBulk : Channel::kMessage; }

uint64_t get_flow_key(const wire::PacketHeader& header) {
  return uint64_t{header.origin()} << 32 | header.destination();
}

}  // namespace

void Router::Link::close_batch() {
  if (batch_headers.empty()) return;
  closed_batches.push_back({std::exchange(batch_headers, {}), Bytes::copy_from(batch_bodies)});
  batch_bodies.clear();
}

bool Router::Link::is_urgent() const {
  return queued_cost >= std::min(window / 2, kMaxHeldCost) || credit_to_return >= window / 2;
}

Router::Router(Mesh& mesh, PacketHandler handler, PacketSource source)
    : mesh_(mesh),
      handler_(std::move(handler)),
      source_(std::move(source)),
      express_routes_(mesh.get_node_table().get_launch_node_count(),
                      mesh.get_node_table().get_radix(), Lane::Express),
      bulk_routes_(mesh.get_node_table().get_launch_node_count(), mesh.get_node_table().get_radix(),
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
  Link link{neighbour, lane, lane == Lane::Bulk ? window : window / 4};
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

void Router::schedule_packet(Lane lane, NodeIndex destination) {
  Link& link = get_outgoing_link(destination, lane);
  link.scheduled_destinations.push_back(destination);
  mark_for_flush(link);
}

void Router::handle_batch(NodeIndex neighbour, const wire::PacketBatch& batch,
                          const Bytes& bodies) {
  if (batch.lane() > Lane::MAX) return;
  Link& link = get_link(neighbour, batch.lane());
  link.used_credit -= std::min(link.used_credit, batch.returned_credit());
  transmit_waiting_packets(link);
  if (const wire::BatchPacing* pacing = batch.pacing()) {
    get_pacer(link).record_received_batch(link.pacing, mesh_.get_scheduler().get_time(), *pacing);
  }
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
  // No route leads from a node to itself, so such a packet could not be acknowledged.
  const bool has_valid_ends = header.origin() != header.destination() &&
                              is_live_node(header.origin()) && is_live_node(header.destination());
  if (has_valid_ends && header.destination() == mesh_.get_self()) {
    handler_(header, body);
  } else if (has_valid_ends) {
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
  if (has_own_frame || link.batch_bodies.size() + size >= kBatchSize) link.close_batch();
  link.used_credit += get_packet_cost(header);
  link.queued_cost += get_packet_cost(header);
  if (has_own_frame) {
    link.closed_batches.push_back({{header}, bodies.get_slice(offset, size)});
  } else {
    const ByteSpan body = bodies.get_span().subspan(offset, size);
    link.batch_headers.push_back(header);
    link.batch_bodies.insert(link.batch_bodies.end(), body.begin(), body.end());
  }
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
  if (link.credit_to_return >= link.window / 4) mark_for_flush(link);
}

void Router::return_credit(Lane lane, const WaitingPacket& packet) {
  const auto entry = links_.find({packet.previous_hop, lane});
  if (entry != links_.end()) return_credit(entry->second, packet.header);
}

void Router::mark_for_flush(Link& link) {
  if (!std::exchange(link.needs_flush, true)) links_to_flush_.push_back(&link);
}

void Router::flush_links() {
  if (links_to_flush_.empty()) return;
  const TimePoint now = mesh_.get_scheduler().get_time();
  // The PacketSource may append further links.
  // NOLINTNEXTLINE(modernize-loop-convert)
  for (size_t index = 0; index < links_to_flush_.size(); ++index) {
    Link& link = *links_to_flush_[index];
    const Duration wait_time = get_pacer(link).get_wait_time(link.pacing, now);
    if ((wait_time == Duration::zero() && !link.is_held) || link.is_urgent()) {
      send_batches(link, now);
    } else {
      hold_link(link, now, wait_time);
    }
    link.needs_flush = false;
  }
  links_to_flush_.clear();
}

void Router::hold_link(Link& link, TimePoint now, Duration wait_time) {
  if (std::exchange(link.is_held, true)) return;
  held_links_.push_back(&link);
  mesh_.share_link(link.neighbour, get_channel(link.lane));
  // The minimum makes several links share one wake-up.
  const Duration delay =
      std::min(std::max(wait_time, get_pacer(link).get_interval(now) / kReleasesPerInterval),
               kMaxReleaseDelay);
  if (release_timer_.is_pending() && release_time_ <= now + delay) return;
  release_time_ = now + delay;
  release_timer_.start(delay, [this] { release_held_links(); });
}

void Router::release_held_links() {
  for (Link* link : std::exchange(held_links_, {})) {
    link->is_held = false;
    mark_for_flush(*link);
  }
  flush_links();
}

void Router::send_batches(Link& link, TimePoint now) {
  for (const NodeIndex destination : link.scheduled_destinations) source_(destination);
  link.scheduled_destinations.clear();
  link.close_batch();
  if (link.closed_batches.empty()) {
    if (link.credit_to_return < link.window / 4) return;
    link.closed_batches.emplace_back();
  }
  const wire::BatchPacing pacing = get_pacer(link).record_sent_batch(link.pacing, now);
  for (Batch& batch : link.closed_batches) {
    const auto table = wire::CreatePacketBatchDirect(
        builder_, &batch.headers, std::exchange(link.credit_to_return, 0), link.lane,
        &batch == &link.closed_batches.back() ? &pacing : nullptr);
    mesh_.send_frame(link.neighbour, get_channel(link.lane),
                     make_frame(builder_, table, std::move(batch.bodies)));
  }
  link.closed_batches.clear();
  link.queued_cost = 0;
}

void Router::remove_nodes(const IndexSet& dead_nodes) {
  for (auto& [key, link] : links_) {
    link.scheduled_destinations.clear();
    if (!dead_nodes.contains(link.neighbour)) continue;
    while (!link.waiting_packets.empty()) return_credit(link.lane, link.waiting_packets.pop_next());
  }
  const auto is_dead = [&](const Link* link) { return dead_nodes.contains(link->neighbour); };
  std::erase_if(links_to_flush_, is_dead);
  std::erase_if(held_links_, is_dead);
  links_by_destination_.clear();
  std::erase_if(links_,
                [&](const auto& entry) { return dead_nodes.contains(entry.second.neighbour); });
}

}  // namespace banyan::messaging
