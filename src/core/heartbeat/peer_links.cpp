#include "core/heartbeat/peer_links.hpp"

#include <algorithm>

#include "core/heartbeat/timing.hpp"
#include "wire/membership_generated.h"

namespace banyan::membership {
namespace {

// An exiting process resets connections just before its port refuses them.
constexpr uint32_t kMaxImmediateRedialCount = 3;

Frame make_view_frame(const View& view) {
  return make_frame(encode_view<wire::MembershipViewT>(view));
}

}  // namespace

PeerLinks::PeerLinks(const Context& context, Callbacks callbacks)
    : context_(context), callbacks_(std::move(callbacks)) {
  context.transport.set_handler(this);
}

PeerLinks::~PeerLinks() {
  while (!peers_.empty()) close_peer(peers_.begin()->first);
  for (const auto& [link, time] : incoming_links_) context_.transport.close_link(link);
  if (offered_link_ != 0) context_.transport.close_link(offered_link_);
  context_.transport.set_handler(nullptr);
}

void PeerLinks::send_frame(NodeIndex node, const Frame& frame) {
  Transport& transport = context_.transport;
  const TimePoint now = context_.get_time();
  Peer& peer = peers_[node];
  peer.newest_frames[frame.type] = frame;
  peer.send_time = now;
  peer.reset_count = 0;
  if (std::exchange(peer.has_sent, true) && peer.link != 0 && !peer.has_stalled) {
    peer.has_stalled = transport.is_link_stalled(peer.link);
  }
  if (peer.link != 0 && !peer.has_stalled) {
    transport.send_frame(peer.link, frame);
    return;
  }
  // A handshake whose reply is lost does not stall on this side.
  const bool is_waiting =
      !peer.attempts.empty() && !transport.is_link_stalled(peer.attempts.back());
  if (peer.dial_time <= now - (is_waiting ? kRootTimeout : kHeartbeatInterval / 2)) {
    dial_window_.request_dial(node);
  }
}

LinkId PeerLinks::open_deferred_attempt(NodeIndex node) {
  const auto entry = peers_.find(node);
  if (entry == peers_.end() || (entry->second.link != 0 && !entry->second.has_stalled)) return 0;
  open_attempt(node, entry->second);
  return entry->second.attempts.back();
}

void PeerLinks::offer_link(NodeIndex node, const Frame& frame) {
  Transport& transport = context_.transport;
  if (offered_link_ != 0) {
    if (!transport.is_link_stalled(offered_link_)) return;
    transport.close_link(offered_link_);
  }
  const NodeEntry entry = context_.table->get_entry(node);
  offered_link_ = transport.open_link(entry.endpoint, entry.incarnation);
  transport.send_frame(offered_link_, frame);
}

void PeerLinks::adopt_link(LinkId link, NodeIndex node) {
  if (incoming_links_.erase(link) == 0) return;
  const auto entry = peers_.find(node);
  if (entry == peers_.end() || (entry->second.link != 0 && !entry->second.has_stalled)) {
    context_.transport.close_link(link);
    return;
  }
  outgoing_links_.emplace(link, node);
  on_link_connected(link);
}

bool PeerLinks::has_path(NodeIndex node) const {
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) return false;
  const Peer& peer = entry->second;
  return (peer.link != 0 && !peer.has_stalled) ||
         std::ranges::any_of(
             peer.attempts, [&](LinkId link) { return !context_.transport.is_link_stalled(link); });
}

void PeerLinks::open_attempt(NodeIndex node, Peer& peer) {
  if (peer.attempts.size() > 1) {
    close_outgoing_link(peer.attempts.back());
    peer.attempts.pop_back();
  }
  const NodeEntry entry = context_.table->get_entry(node);
  peer.attempts.push_back(context_.transport.open_link(entry.endpoint, entry.incarnation));
  outgoing_links_.emplace(peer.attempts.back(), node);
  peer.dial_time = context_.get_time();
}

void PeerLinks::resume_sending(Peer& peer) {
  for (const LinkId link : std::exchange(peer.attempts, {})) close_outgoing_link(link);
  peer.has_stalled = false;
  for (const auto& [type, frame] : peer.newest_frames) {
    context_.transport.send_frame(peer.link, frame);
  }
}

void PeerLinks::broadcast_frame(const Frame& frame) {
  for (const auto& [node, peer] : peers_) context_.transport.send_frame(peer.link, frame);
  for (const auto& [link, time] : incoming_links_) context_.transport.send_frame(link, frame);
}

void PeerLinks::close_dead_peers() {
  std::vector<NodeIndex> dead_peers;
  for (const auto& [node, peer] : peers_) {
    if (reject_dead_sender(peer.link, node)) dead_peers.push_back(node);
  }
  for (const NodeIndex node : dead_peers) close_peer(node);
}

bool PeerLinks::reject_dead_sender(LinkId link, NodeIndex node) const {
  if (!context_.view.dead_nodes.contains(node)) return false;
  context_.transport.send_frame(link, make_view_frame(context_.view));
  return true;
}

void PeerLinks::close_peer(NodeIndex node) {
  const auto entry = peers_.extract(node);
  if (!entry) return;
  for (const LinkId link : entry.mapped().attempts) close_outgoing_link(link);
  close_outgoing_link(entry.mapped().link);
}

void PeerLinks::close_outgoing_link(LinkId link) {
  if (outgoing_links_.erase(link) != 0) context_.transport.close_link(link);
}

void PeerLinks::close_idle_links(const std::vector<NodeIndex>& kept_peers) {
  const TimePoint now = context_.get_time();
  std::vector<NodeIndex> idle_peers;
  for (const auto& [node, peer] : peers_) {
    // Under overload the same peers are suspected again and again, and must cost one handshake.
    const Duration timeout = peer.link != 0 && !peer.has_sent ? kFailureTimeout : kSuspicionTimeout;
    if (peer.send_time < now - timeout && !std::ranges::binary_search(kept_peers, node)) {
      idle_peers.push_back(node);
    }
  }
  for (const NodeIndex node : idle_peers) close_peer(node);
  // The other end closes a link that it no longer needs, unless it has failed silently.
  std::erase_if(incoming_links_, [&](const auto& entry) {
    if (entry.second >= now - kLeaseDuration) return false;
    context_.transport.close_link(entry.first);
    return true;
  });
}

void PeerLinks::on_link_connected(LinkId link) {
  if (link == offered_link_) return;
  Peer& peer = peers_.at(outgoing_links_.at(link));
  std::erase(peer.attempts, link);
  close_outgoing_link(std::exchange(peer.link, link));
  resume_sending(peer);
}

void PeerLinks::on_frame(LinkId link, const Frame& frame) {
  std::optional<NodeIndex> node;
  if (const auto entry = outgoing_links_.find(link); entry != outgoing_links_.end()) {
    node = entry->second;
    Peer& peer = peers_.at(*node);
    peer.has_sent = false;
    if (peer.has_stalled) resume_sending(peer);
  } else {
    if (link == offered_link_) offered_link_ = 0;
    incoming_links_[link] = context_.get_time();
  }
  callbacks_.on_frame(link, node, frame);
}

void PeerLinks::on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) {
  if (link == offered_link_) offered_link_ = 0;
  const auto entry = outgoing_links_.extract(link);
  if (!entry) {
    if (incoming_links_.erase(link) != 0) callbacks_.on_incoming_link_closed(link);
    return;
  }
  const NodeIndex node = entry.mapped();
  Peer& peer = peers_.at(node);
  std::erase(peer.attempts, link);
  if (peer.link == link) peer.link = 0;
  if (reason == CloseReason::kRefused) {
    callbacks_.on_refused(node);
  } else if (reason == CloseReason::kReset && peer.reset_count++ < kMaxImmediateRedialCount) {
    open_attempt(node, peer);
  }
}

}  // namespace banyan::membership
