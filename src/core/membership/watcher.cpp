#include "core/membership/watcher.hpp"

#include <algorithm>

#include "core/membership/timing.hpp"

namespace banyan::membership {
namespace {

// A node that was cut off from the rounds must not vouch for its children with older reports.
constexpr Duration kMaxReportAge = kHeartbeatInterval + kReportTimeout;
// A new link is not redialed sooner: its peer may just not have learned of the commit yet.
constexpr Duration kFirstReportTimeout = milliseconds(2000);

void append_ranges(std::vector<IndexRange>& ranges, const IndexSet& nodes) {
  ranges.insert(ranges.end(), nodes.get_ranges().begin(), nodes.get_ranges().end());
}

}  // namespace

Watcher::Watcher(const Context& context, std::function<void()> on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      dialer_(context),
      check_timer_(context.scheduler) {}

void Watcher::update_peers() {
  IndexSet children;
  for (const NodeIndex child : context_.tree.get_children(context_.self)) children.insert(child);
  if (!probe_targets_.empty()) probe_targets_ = probe_targets_ & context_.get_live_nodes();
  update_lease_relay_targets();
  const IndexSet nodes = children | probe_targets_ | lease_relay_targets_;
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    const NodeIndex node = (entry++)->first;
    if (nodes.contains(node)) continue;
    if (const auto link = dialer_.find_link(node);
        link && context_.view.dead_nodes.contains(node)) {
      context_.transport.send_frame(*link, make_frame(wire::MembershipDeclaredDeadT{}));
    }
    dialer_.remove_peer(node);
    peers_.erase(node);
  }
  for (const NodeIndex node : nodes.to_vector()) {
    const auto [entry, is_new] = peers_.try_emplace(node);
    entry->second.is_child = children.contains(node);
    if (is_new) dialer_.dial_peer(node);
  }
  record_change();
}

bool Watcher::update_lease_relay_targets() {
  IndexSet targets;
  Duration next_delay = Duration::max();
  for (const auto& [node, peer] : peers_) {
    if (!peer.has_timed_out || context_.view.dead_nodes.contains(node) ||
        context_.tree.get_parent(node) != context_.self) {
      continue;
    }
    const Duration delay = peer.report_arrival_time + kLeaseRelayDelay - context_.get_time();
    if (delay > Duration::zero()) {
      next_delay = std::min(next_delay, delay);
    } else {
      for (const NodeIndex child : context_.tree.get_children(node)) targets.insert(child);
    }
  }
  if (next_delay != Duration::max()) schedule_lease_relay_update(next_delay);
  return std::exchange(lease_relay_targets_, targets) != targets;
}

void Watcher::schedule_lease_relay_update(Duration delay) {
  lease_relay_timer_.start(delay, [this] {
    if (update_lease_relay_targets()) update_peers();
  });
}

void Watcher::set_timed_out(Peer& peer, bool has_timed_out) {
  // The root uses probers instead, and a peer that has never reported is still starting.
  if (context_.self == kRootNode || peer.report_arrival_time == TimePoint()) return;
  if (std::exchange(peer.has_timed_out, has_timed_out) != has_timed_out && peer.is_child) {
    schedule_lease_relay_update({});
  }
}

void Watcher::set_probe_targets(IndexSet targets) {
  if (targets == probe_targets_) return;
  probe_targets_ = std::move(targets);
  update_peers();
}

void Watcher::start_round(uint64_t round, std::optional<TimePoint> lease_deadline) {
  round_ = round;
  lease_deadline_ = lease_deadline;
  for (auto& [node, peer] : peers_) {
    update_lag(peer);
    send_heartbeat(node, peer);
  }
}

void Watcher::update_lag(Peer& peer) {
  // One more round is allowed, because the current round's answers may be in flight.
  const bool is_lagging = peer.confirmed_round + kMaxRoundLag + 1 < round_;
  if (std::exchange(peer.is_lagging, is_lagging) != is_lagging && peer.is_responsive) {
    record_change();
  }
}

uint64_t Watcher::get_confirmed_round() const {
  uint64_t round = round_;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_child && peer.is_responsive && !peer.is_lagging) {
      round = std::min(round, peer.confirmed_round);
    }
  }
  return round;
}

void Watcher::poll_probers(const std::map<NodeIndex, IndexSet>& targets_by_prober) {
  for (auto& [node, peer] : peers_) {
    const auto entry = targets_by_prober.find(node);
    if (entry == targets_by_prober.end() && peer.probe_targets.empty()) continue;
    peer.probe_targets = entry == targets_by_prober.end() ? IndexSet() : entry->second;
    send_heartbeat(node, peer);
  }
}

void Watcher::broadcast_frame(const Frame& frame) {
  for (const auto& [node, peer] : peers_) {
    if (const auto link = dialer_.find_link(node)) context_.transport.send_frame(*link, frame);
  }
}

bool Watcher::open_ballot(const Proposal& proposal) {
  if (proposal.ballot <= tally_.ballot) return false;
  proposal_ = proposal;
  tally_ = {.ballot = proposal.ballot};
  return true;
}

void Watcher::add_votes(const Tally& tally) {
  if (tally_.merge_tally(tally)) on_change_();
}

void Watcher::send_heartbeat(NodeIndex node, Peer& peer) {
  const auto link = dialer_.find_link(node);
  if (!link) return;
  wire::MembershipHeartbeatT heartbeat;
  heartbeat.watcher = context_.self;
  heartbeat.round = round_;
  heartbeat.term = context_.view.get_term();
  heartbeat.has_fast_rounds = round_status_.has_fast_rounds;
  heartbeat.is_urgent = round_status_.is_urgent;
  heartbeat.has_pre_vote = round_status_.has_pre_vote;
  heartbeat.takeover_delay_us = static_cast<uint32_t>(round_status_.takeover_delay.count());
  if (round_status_.evidence) heartbeat.evidence = round_status_.evidence->to_wire();
  if (proposal_) heartbeat.proposal = proposal_->to_wire();
  heartbeat.probe_targets = peer.probe_targets.to_wire();
  grant_lease(peer, heartbeat);
  if (std::exchange(peer.sent_epoch, context_.view.epoch) != context_.view.epoch) {
    heartbeat.view =
        std::make_unique<wire::MembershipViewT>(encode_view<wire::MembershipViewT>(context_.view));
  }
  context_.transport.send_frame(*link, make_frame(heartbeat));
  expect_report(peer);
}

// The peer sent its report before the report arrived, so its lease ends before granted_deadline
// however long this heartbeat is delayed.
void Watcher::grant_lease(Peer& peer, wire::MembershipHeartbeatT& heartbeat) const {
  if (!lease_deadline_ || !peer.report_time_us) return;
  const Duration lease =
      std::clamp(*lease_deadline_ - peer.report_arrival_time, Duration::zero(), kMaxLeaseGrant);
  heartbeat.unreached_nodes = unreached_nodes_.to_wire();
  heartbeat.report_time_us = *peer.report_time_us;
  heartbeat.lease_us = static_cast<uint32_t>(lease.count());
  peer.granted_deadline = peer.report_arrival_time + lease;
}

void Watcher::handle_connected(NodeIndex node, LinkId link) {
  dialer_.handle_connected(link);
  Peer& peer = peers_.at(node);
  if (std::exchange(peer.is_refusing, false)) record_change();
  peer.report_deadline.reset();
  peer.report_time_us.reset();
  peer.sent_epoch = 0;
  peer.granted_deadline = {};
  send_heartbeat(node, peer);
}

void Watcher::handle_report(NodeIndex node, const wire::MembershipReportT& report) {
  dialer_.confirm_link(node);
  Peer& peer = peers_.at(node);
  peer.report_arrival_time = context_.get_time();
  peer.report_time_us = report.time_us;
  peer.report_deadline.reset();
  set_timed_out(peer, false);
  peer.confirmed_round = report.confirmed_round;
  update_lag(peer);
  if (report.is_view_outdated) mark_view_outdated();
  if (report.tally) add_votes(Tally::from_wire(*report.tally));
  Reachability reachability = Reachability::from_wire(report);
  if (!peer.is_responsive || reachability != peer.report) {
    peer.is_responsive = true;
    peer.is_refusing = false;
    peer.report = std::move(reachability);
    record_change();
  }
  if (lease_deadline_ >= peer.granted_deadline + kUrgentLeaseExtension) send_heartbeat(node, peer);
}

void Watcher::handle_closed(NodeIndex node, LinkId link, CloseReason reason) {
  dialer_.handle_closed(link, reason);
  Peer& peer = peers_.at(node);
  if (reason == CloseReason::kRefused && !peer.is_refusing) {
    peer.is_refusing = true;
    peer.is_responsive = false;
    record_change();
  }
  if (peer.is_responsive) expect_report(peer);
}

void Watcher::expect_report(Peer& peer) {
  if (!peer.report_deadline) {
    peer.report_deadline =
        context_.get_time() + (peer.report_time_us ? kReportTimeout : kFirstReportTimeout);
  }
  expire_report(peer);
  schedule_check(peer);
}

void Watcher::expire_reports() {
  for (auto& [node, peer] : peers_) expire_report(peer);
}

void Watcher::expire_report(Peer& peer) {
  const TimePoint now = context_.get_time();
  if (peer.is_responsive && (now >= peer.report_deadline.value_or(TimePoint::max()) ||
                             now >= peer.report_arrival_time + kMaxReportAge)) {
    peer.is_responsive = false;
    record_change();
  }
}

void Watcher::schedule_check(const Peer& peer) {
  if (!peer.report_deadline) return;
  TimePoint time = *peer.report_deadline;
  if (peer.is_responsive) time = std::min(time, peer.report_arrival_time + kMaxReportAge);
  if (check_timer_.is_pending() && check_time_ <= time) return;
  check_time_ = time;
  check_timer_.start(std::max(time - context_.get_time(), Duration::zero()), [this] {
    // Reports that are already in the sockets are handled first.
    check_timer_.start({}, [this] { check_deadlines(); });
  });
}

void Watcher::check_deadlines() {
  for (auto& [node, peer] : peers_) {
    if (!peer.report_deadline) continue;
    const bool is_overdue = context_.get_time() >= peer.report_deadline;
    expire_report(peer);
    if (is_overdue) {
      peer.report_deadline.reset();
      set_timed_out(peer, true);
      dialer_.dial_peer(node);
    }
    schedule_check(peer);
  }
}

void Watcher::record_change() {
  cached_reachability_.reset();
  on_change_();
}

const Reachability& Watcher::get_reachability() {
  if (!cached_reachability_) cached_reachability_ = compute_reachability();
  return *cached_reachability_;
}

Reachability Watcher::compute_reachability() const {
  Reachability result;
  std::vector<IndexRange> descendants;
  std::vector<IndexRange> target_descendants;
  std::vector<IndexRange> refusing_nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_refusing) {
      refusing_nodes.push_back({node, node + 1});
      if (probe_targets_.contains(node)) result.refusing_targets.insert(node);
    }
    if (!peer.is_responsive) continue;
    append_ranges(refusing_nodes, peer.report.refusing_nodes);
    // The report may be from an earlier view, in which the peer had another subtree.
    const IndexSet reached =
        peer.is_lagging ? IndexSet()
                        : peer.report.descendants & IndexSet(context_.tree.get_subtree(node));
    if (peer.is_child) {
      descendants.push_back({node, node + 1});
      append_ranges(descendants, reached);
    }
    if (probe_targets_.contains(node)) {
      result.responsive_targets.insert(node);
      append_ranges(target_descendants, reached);
    }
  }
  result.descendants = IndexSet::from_ranges(std::move(descendants));
  result.refusing_nodes = IndexSet::from_ranges(std::move(refusing_nodes));
  result.target_descendants = IndexSet::from_ranges(std::move(target_descendants));
  result.silent_targets = probe_targets_ - result.responsive_targets;
  return result;
}

IndexSet Watcher::find_unconfirmed_peers() const {
  IndexSet nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_responsive && peer.is_lagging) nodes.insert(node);
  }
  for (const auto& [node, peer] : peers_) {
    if (nodes.empty()) break;
    if (!peer.is_responsive || peer.is_lagging) continue;
    const Reachability& report = peer.report;
    nodes = nodes - (report.descendants | report.responsive_targets | report.target_descendants);
  }
  return nodes;
}

std::vector<NodeIndex> Watcher::get_responsive_peers() const {
  std::vector<NodeIndex> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_responsive) nodes.push_back(node);
  }
  std::ranges::stable_partition(nodes, [this](NodeIndex node) { return peers_.at(node).is_child; });
  return nodes;
}

const Reachability* Watcher::find_report(NodeIndex node, TimePoint min_time) const {
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) return nullptr;
  const Peer& peer = entry->second;
  return peer.is_responsive && peer.report_arrival_time >= min_time ? &peer.report : nullptr;
}

}  // namespace banyan::membership
