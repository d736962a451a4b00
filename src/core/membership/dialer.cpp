#include "core/membership/dialer.hpp"

#include <algorithm>

#include "core/membership/timing.hpp"

namespace banyan::membership {
namespace {

struct AttemptPolicy {
  Duration interval;
  size_t max_open_attempts;
};

constexpr AttemptPolicy kDefaultPolicy{milliseconds(500), 3};
// For a child in a resident tree. The sixth attempt comes 3.1 s after the unanswered heartbeat:
// after a blackout of 3 s, and within kToleratedRootSilence.
constexpr AttemptPolicy kResidentChildPolicy{(milliseconds(3100) - kReportTimeout) / 5, 3};
// Bounds the sockets of a process that has more than kManyPeers peers.
constexpr AttemptPolicy kManyPeersPolicy{milliseconds(1250), 2};
constexpr size_t kManyPeers = 256;
// A peer that is still alive after kBlackholeAttemptCount attempts is reached by another watcher.
constexpr AttemptPolicy kBlackholePolicy{milliseconds(4000), 1};
constexpr uint32_t kBlackholeAttemptCount = 20;
// Above kMaxUnslottedPeers, kManyPeersPolicy would open more sockets than one time slot does.
constexpr uint32_t kNodesPerTimeSlot = 4096;
constexpr size_t kMaxUnslottedPeers = kNodesPerTimeSlot / kManyPeersPolicy.max_open_attempts;

constexpr Duration kRedialBackoffUnit = milliseconds(10);
constexpr uint32_t kMaxRedialExponent = 6;

}  // namespace

Dialer::~Dialer() {
  while (!peers_.empty()) remove_peer(peers_.begin()->first);
}

void Dialer::dial_peer(NodeIndex node) {
  const auto [entry, is_new] = peers_.try_emplace(node, context_.scheduler);
  if (is_new && peers_.size() == kMaxUnslottedPeers + 1) {
    // Moves the running attempts to their time slots.
    for (const auto& [other_node, peer] : peers_) {
      if (!peer.attempts.empty()) start_attempt(other_node);
    }
  }
  if (!entry->second.attempt_timer.is_pending()) start_attempt(node);
}

void Dialer::confirm_link(NodeIndex node) {
  Peer& peer = peers_.at(node);
  cancel_attempts(peer);
  peer.attempt_count = 0;
  peer.close_count = 0;
}

void Dialer::remove_peer(NodeIndex node) {
  const auto entry = peers_.extract(node);
  if (!entry) return;
  cancel_attempts(entry.mapped());
  if (const auto link = entry.mapped().link) close_link(*link);
}

std::optional<LinkId> Dialer::find_link(NodeIndex node) const {
  const auto entry = peers_.find(node);
  return entry == peers_.end() ? std::nullopt : entry->second.link;
}

std::optional<NodeIndex> Dialer::find_peer(LinkId link) const {
  const auto entry = link_peers_.find(link);
  return entry == link_peers_.end() ? std::nullopt : std::optional(entry->second);
}

void Dialer::handle_connected(LinkId link) {
  Peer& peer = peers_.at(link_peers_.at(link));
  std::erase(peer.attempts, link);
  cancel_attempts(peer);
  if (const auto old_link = std::exchange(peer.link, link)) close_link(*old_link);
}

void Dialer::handle_closed(LinkId link, CloseReason reason) {
  const NodeIndex node = link_peers_.extract(link).mapped();
  Peer& peer = peers_.at(node);
  std::erase(peer.attempts, link);
  if (peer.link == link) {
    peer.link.reset();
  } else if (reason != CloseReason::kReset) {
    return;
  }
  // An exiting process resets connections just before its port refuses them, so redial promptly.
  const uint32_t exponent = std::min(peer.close_count++, kMaxRedialExponent);
  peer.attempt_timer.start(kRedialBackoffUnit * ((1U << exponent) - 1),
                           [this, node] { start_attempt(node); });
}

void Dialer::start_attempt(NodeIndex node) {
  Peer& peer = peers_.at(node);
  const bool is_resident = context_.table->is_resident();
  // A node that has a link from a resident root counts the root's silence as a child does.
  const bool is_child = context_.tree.get_parent(node) == context_.self ||
                        (is_resident && context_.self == kRootNode && peer.link);
  // Children need no time slot: after a blackout, their answers account for all other nodes.
  if (peers_.size() > kMaxUnslottedPeers && !is_child) {
    wait_for_time_slot(node);
    return;
  }
  AttemptPolicy policy = peers_.size() > kManyPeers ? kManyPeersPolicy : kDefaultPolicy;
  if (is_child && is_resident) policy = kResidentChildPolicy;
  if (++peer.attempt_count > kBlackholeAttemptCount) policy = kBlackholePolicy;
  while (peer.attempts.size() >= policy.max_open_attempts) {
    const auto abandoned = peer.attempts.begin() + (peer.attempts.size() > 1 ? 1 : 0);
    close_link(*abandoned);
    peer.attempts.erase(abandoned);
  }
  open_attempt(node);
  peer.attempt_timer.start(policy.interval, [this, node] { start_attempt(node); });
}

void Dialer::wait_for_time_slot(NodeIndex node) {
  const Duration period = kManyPeersPolicy.interval;
  const Duration slot_duration =
      period / ((context_.table->get_node_count() - 1) / kNodesPerTimeSlot + 1);
  const Duration slot_offset = slot_duration * (node / kNodesPerTimeSlot);
  const Duration phase = context_.get_time().time_since_epoch() % period;
  Peer& peer = peers_.at(node);
  cancel_attempts(peer);
  peer.attempt_timer.start((period + slot_offset - phase) % period, [=, this, &peer] {
    open_attempt(node);
    // Ends early, so that the socket is closed before the next slot's are opened.
    peer.attempt_timer.start(slot_duration * 9 / 10, [this, node] { start_attempt(node); });
  });
}

void Dialer::open_attempt(NodeIndex node) {
  Peer& peer = peers_.at(node);
  const NodeEntry entry = context_.table->get_entry(node);
  peer.attempts.push_back(context_.transport.open_link(entry.endpoint, entry.incarnation));
  link_peers_.emplace(peer.attempts.back(), node);
}

void Dialer::cancel_attempts(Peer& peer) {
  peer.attempt_timer.cancel();
  for (const LinkId link : std::exchange(peer.attempts, {})) close_link(link);
}

void Dialer::close_link(LinkId link) {
  context_.transport.close_link(link);
  link_peers_.erase(link);
}

}  // namespace banyan::membership
