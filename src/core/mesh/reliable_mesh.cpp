#include "core/mesh/reliable_mesh.hpp"

#include "core/topology/ring_stride.hpp"

namespace banyan {
namespace {

constexpr std::chrono::seconds kRootRelayLifetime{30};
// Longer than a session's acknowledgement delay.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(500);
constexpr uint32_t kStallCheckCount = 11;
// As in TransferGraph, so that forwarded frames mostly use the links of the job's own fences.
constexpr uint32_t kHopDistanceRatio = 4;

// The longest step of 4^k that does not pass `destination`, and then past the dead nodes. A route
// so stays between its ends, and involves no node of a job that lies beside them.
NodeIndex select_next_hop(NodeIndex self, NodeIndex destination, const IndexSet& dead_nodes) {
  const uint32_t distance = std::max(self, destination) - std::min(self, destination);
  const auto get_node = [&](uint32_t step) {
    return destination > self ? self + step : self - step;
  };
  uint32_t step = 1;
  while (step * kHopDistanceRatio <= distance) step *= kHopDistanceRatio;
  while (step < distance && dead_nodes.contains(get_node(step))) ++step;
  return get_node(step);
}

}  // namespace

ReliableMesh::ReliableMesh(Scheduler& scheduler, Transport& transport,
                           const std::shared_ptr<const NodeTable>& table, NodeIndex self)
    : Mesh(scheduler, table, self), transport_(transport) {
  add_view_observer(
      [this](const IndexSet& newly_dead_nodes) { handle_view_change(newly_dead_nodes); });
  get_dispatcher().add_handler<wire::MeshForward>(
      [this](const Sender&, const wire::MeshForward& header, const Frame& frame) {
        handle_forward(header, frame);
      });
  get_dispatcher().add_handler<wire::MeshDialRequestT>(
      [this](const Sender&, const wire::MeshDialRequestT& request) {
        handle_dial_request(request);
      });
  transport_.set_handler(this);
}

ReliableMesh::~ReliableMesh() {
  for (const auto& [link, entry] : links_) transport_.close_link(link);
  transport_.set_handler(nullptr);
}

void ReliableMesh::send_frame(NodeIndex peer, Channel channel, Frame frame) {
  if (is_dead(peer)) return;
  Session& session = get_session(peer, channel);
  if (std::exchange(session.sent_view_epoch, get_view().epoch) != get_view().epoch) {
    session.send_frame(view_frame_);
  }
  session.send_frame(std::move(frame));
}

void ReliableMesh::open_channel(NodeIndex peer, Channel channel) {
  if (!is_dead(peer)) get_session(peer, channel).ensure_link();
}

void ReliableMesh::flush_channel(NodeIndex peer, Channel channel) {
  if (!is_dead(peer)) transport_.flush_link(get_session(peer, channel).ensure_link());
}

void ReliableMesh::share_link(NodeIndex peer, Channel channel) {
  if (peer < get_self() && !is_dead(peer)) get_session(peer, channel).move_to_accepted_link();
}

void ReliableMesh::copy_retained_payloads(const std::function<bool(const Bytes&)>& is_selected) {
  for (auto& [key, session] : sessions_) session.copy_retained_payloads(is_selected);
}

void ReliableMesh::flush_acknowledgements() {
  for (const auto& [link, entry] : links_) entry.session->flush_acknowledgement(link);
}

void ReliableMesh::flush_parent_link() { flush_channel(get_control_parent(), Channel::kControl); }

void ReliableMesh::redial_stalled_links() {
  for (auto& [key, session] : sessions_) {
    if (session.get_channel() == Channel::kControl) session.redial_if_stalled();
  }
}

void ReliableMesh::request_dial(const MeshSession& session, NodeIndex dialer) {
  if (!dial_request_sender_) return;
  dial_request_sender_({.node = get_self(),
                        .peer = dialer,
                        .channel = static_cast<uint8_t>(session.get_channel()),
                        .destination = session.get_peer()});
}

void ReliableMesh::handle_dial_request(const wire::MeshDialRequestT& request) {
  if (is_fenced_out_ || request.channel > static_cast<uint8_t>(Channel::kBulk)) return;
  if (request.peer == get_self() && may_reconnect(request.node)) {
    // An empty acknowledgement opens the link, or reveals that the other end has abandoned it.
    send_direct(request.node, static_cast<Channel>(request.channel),
                make_frame(wire::MeshAcknowledgementT{}));
  } else if (is_root() && is_peer(request.peer) && may_reconnect(request.peer)) {
    send_frame(request.peer, Channel::kControl, make_frame(request));
  }
}

ReliableMesh::Session& ReliableMesh::get_session(NodeIndex peer, Channel channel) {
  MeshSession::Carrier& carrier = *this;
  return sessions_.try_emplace({peer, channel}, get_scheduler(), carrier, peer, channel)
      .first->second;
}

bool ReliableMesh::is_peer(NodeIndex node) const {
  return node != get_self() && (node == kRootNode || node < get_node_table().get_node_count());
}

void ReliableMesh::handle_view_change(const IndexSet& newly_dead_nodes) {
  view_frame_ = make_frame(encode_view<wire::MeshViewT>(get_view()));
  if (newly_dead_nodes.empty()) return;
  schedule_stall_check({}, kStallCheckCount);
  std::vector<LinkId> dead_links;
  for (const auto& [link, entry] : links_) {
    if (newly_dead_nodes.contains(entry.session->get_peer())) dead_links.push_back(link);
  }
  for (const LinkId link : dead_links) fence_link(link);

  std::vector<NodeIndex> dead_peers;
  for (const auto& [key, session] : sessions_) {
    if (newly_dead_nodes.contains(session.get_peer())) dead_peers.push_back(session.get_peer());
  }
  std::erase_if(sessions_, [&](const auto& entry) {
    return newly_dead_nodes.contains(entry.second.get_peer());
  });
  for (auto& [key, session] : sessions_) {
    for (const NodeIndex peer : dead_peers) session.handle_relay_lost(peer);
    if (session.get_channel() == Channel::kForwarded) session.probe_routes();
  }
}

void ReliableMesh::schedule_stall_check(Duration delay, uint32_t remaining_count) {
  stall_check_timer_.start(delay, [this, remaining_count] {
    const auto parent = is_root() ? std::nullopt : std::optional(get_control_parent());
    for (auto& [key, session] : sessions_) {
      if (session.get_channel() == Channel::kControl) session.check_for_stall(parent);
    }
    if (remaining_count > 1) schedule_stall_check(kStallCheckInterval, remaining_count - 1);
  });
}

void ReliableMesh::fence_link(LinkId link) {
  transport_.send_frame(link, view_frame_);
  close_link(link);
}

void ReliableMesh::on_link_connected(LinkId link) {
  links_.at(link).session->handle_link_connected();
}

void ReliableMesh::on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) {
  const auto entry = links_.extract(link);
  if (!entry || is_fenced_out_) return;
  Session& closed_session = *entry.mapped().session;
  if (!may_reconnect(closed_session.get_peer())) {
    closed_session.stop();
    return;
  }
  closed_session.handle_link_closed(link, reason);
  for (auto& [key, session] : sessions_) {
    if (session.get_channel() == closed_session.get_channel()) {
      session.handle_relay_lost(closed_session.get_peer());
    }
  }
}

void ReliableMesh::on_frame(LinkId link, const Frame& frame) {
  if (is_fenced_out_) return;
  const auto entry = links_.find(link);
  if (entry == links_.end()) {
    handle_hello(link, frame);
    return;
  }
  auto& [session, next_sequence] = entry->second;
  session->reset_backoff();
  if (const auto* resume = get_header<wire::MeshResume>(frame)) {
    next_sequence = resume->sequence();
  } else if (const auto* relay = get_header<wire::MeshRelay>(frame)) {
    handle_relay(*session, *relay, frame);
  } else if (!session->handle_unnumbered_frame({.link = link}, frame)) {
    deliver_frame(*session, {.link = link}, frame, next_sequence++);
  }
}

void ReliableMesh::handle_hello(LinkId link, const Frame& frame) {
  const auto view_frame = decode_frame(frame.payload);
  if (const auto view = view_frame ? unpack_header<wire::MeshViewT>(*view_frame) : std::nullopt) {
    install_view(decode_view(*view));
  }
  const auto* hello = get_header<wire::MeshHello>(frame);
  if (hello == nullptr || !is_peer(hello->node()) ||
      hello->channel() > static_cast<uint8_t>(Channel::kBulk) ||
      hello->incarnation() != get_entry(hello->node()).incarnation) {
    close_link(link);
    return;
  }
  if (is_dead(hello->node())) {
    fence_link(link);
    return;
  }
  Session& session = get_session(hello->node(), static_cast<Channel>(hello->channel()));
  links_.emplace(link, Link{&session});
  session.handle_link_accepted(link);
}

void ReliableMesh::handle_relay(const Session& carrying_session, const wire::MeshRelay& relay,
                                const Frame& frame) {
  const bool involves_root = relay.source() == kRootNode || relay.destination() == kRootNode;
  if (involves_root && relay.term() != get_view().get_term()) return;
  const Channel channel = carrying_session.get_channel();
  if (relay.destination() != get_self()) {
    send_direct(relay.destination(), channel, frame);
    return;
  }
  const auto inner_frame = decode_frame(frame.payload);
  if (!inner_frame || !is_peer(relay.source())) return;
  const MeshRoute route{.relay = carrying_session.get_peer()};
  if (is_dead(relay.source())) {
    if (inner_frame->type == kFrameType<wire::MeshProbe>) {
      send_direct(route.relay, channel, wrap_frame(relay.source(), view_frame_, 0));
    }
    return;
  }
  Session& session = get_session(relay.source(), channel);
  if (!session.handle_unnumbered_frame(route, *inner_frame)) {
    if (route.relay == kRootNode) root_relay_time_ = get_scheduler().get_time();
    deliver_frame(session, route, *inner_frame, relay.sequence());
  }
}

void ReliableMesh::handle_forward(const wire::MeshForward& header, const Frame& frame) {
  const NodeIndex source = header.source();
  if (std::max(source, header.destination()) >= get_node_table().get_node_count() ||
      source == get_self() || is_dead(source)) {
    return;
  }
  if (header.destination() != get_self()) {
    forward_frame(header.destination(), frame);
    return;
  }
  const auto inner_frame = decode_frame(frame.payload);
  Session& session = get_session(source, Channel::kForwarded);
  if (inner_frame && !session.handle_unnumbered_frame({.relay = source}, *inner_frame)) {
    deliver_frame(session, {.relay = source}, *inner_frame, header.sequence());
  }
}

void ReliableMesh::forward_frame(NodeIndex destination, Frame frame) {
  if (is_dead(destination)) return;
  send_frame(select_next_hop(get_self(), destination, get_view().dead_nodes), Channel::kBulk,
             std::move(frame));
}

// Installing a view, which a handler may also do, can destroy `session`.
void ReliableMesh::deliver_frame(Session& session, MeshRoute route, const Frame& frame,
                                 uint64_t sequence) {
  const auto message = unpack_header<wire::MeshViewT>(frame);
  if (!message) {
    const Sender sender = session.sender;
    if (session.accept_frame(route, frame, sequence)) {
      get_dispatcher().dispatch_frame(sender, frame);
    }
    return;
  }
  const View view = decode_view(*message);
  if (is_excluded_from(view)) {
    is_fenced_out_ = true;
    report_fenced_out();
  } else if (session.accept_frame(route, frame, sequence)) {
    session.sender = {session.get_peer(), view.epoch, view.dead_nodes.size()};
    install_view(view);
  }
}

LinkId ReliableMesh::open_link(MeshSession& session) {
  const NodeEntry peer = get_entry(session.get_peer());
  const LinkId link = transport_.open_link(peer.endpoint, peer.incarnation);
  links_.emplace(link, Link{&get_session(session.get_peer(), session.get_channel())});
  const wire::MeshHelloT hello{.node = get_self(),
                               .incarnation = get_entry(get_self()).incarnation,
                               .channel = static_cast<uint8_t>(session.get_channel())};
  // A successor's link can arrive before the heartbeat that names it.
  const bool is_successor = is_root() && get_view().get_term() != 0;
  transport_.send_frame(link,
                        make_frame(hello, is_successor ? encode_frame(view_frame_) : Bytes()));
  return link;
}

void ReliableMesh::close_link(LinkId link) {
  links_.erase(link);
  transport_.close_link(link);
}

void ReliableMesh::abort_link(LinkId link) {
  links_.erase(link);
  transport_.abort_link(link);
}

void ReliableMesh::send_on_route(const MeshSession& session, MeshRoute route, Frame frame,
                                 uint64_t sequence) {
  if (route.is_direct()) {
    transport_.send_frame(route.link, std::move(frame));
    return;
  }
  if (session.get_channel() == Channel::kForwarded) {
    const wire::MeshForwardT header{
        .source = get_self(), .destination = session.get_peer(), .sequence = sequence};
    forward_frame(session.get_peer(), make_frame(header, encode_frame(frame)));
    return;
  }
  send_direct(route.relay, session.get_channel(), wrap_frame(session.get_peer(), frame, sequence));
}

void ReliableMesh::send_direct(NodeIndex peer, Channel channel, Frame frame) {
  if (!is_peer(peer) || is_dead(peer)) return;
  if (const LinkId link = get_session(peer, channel).ensure_link()) {
    transport_.send_frame(link, std::move(frame));
  }
}

Frame ReliableMesh::wrap_frame(NodeIndex destination, const Frame& frame, uint64_t sequence) const {
  return make_frame(wire::MeshRelayT{.source = get_self(),
                                     .destination = destination,
                                     .sequence = sequence,
                                     .term = get_view().get_term()},
                    encode_frame(frame));
}

std::optional<NodeIndex> ReliableMesh::find_known_relay(NodeIndex peer) const {
  for (const NodeIndex node : {peer, get_self()}) {
    const auto entry = known_relays_.find(node);
    if (entry != known_relays_.end() && entry->second != peer) return entry->second;
  }
  return std::nullopt;
}

bool ReliableMesh::has_root_relayed() const {
  return root_relay_time_ && get_scheduler().get_time() - *root_relay_time_ < kRootRelayLifetime;
}

// Steps around the ring of all nodes and the root.
std::optional<NodeIndex> ReliableMesh::select_relay(NodeIndex peer, uint32_t& cursor) const {
  const uint32_t root_position = get_node_table().get_node_count();
  const uint32_t ring_size = root_position + 1;
  const uint32_t stride = get_ring_stride(ring_size);
  for (uint32_t count = 0; count < ring_size; ++count) {
    cursor = (cursor + stride) % ring_size;
    const uint32_t position = (std::min(get_self(), root_position) + cursor) % ring_size;
    const NodeIndex node = position == root_position ? kRootNode : position;
    if (node != peer && is_peer(node) && !is_dead(node)) return node;
  }
  return std::nullopt;
}

}  // namespace banyan
