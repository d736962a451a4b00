// Derives a node's leases from the heartbeats that it receives, without a common clock.
//
// If a heartbeat of round r shows the node's answer to one of round j, the root sent the first
// after the node received the second. No root declares the node dead before round j + T / H, and n
// rounds take at least (n - 1.5) H from any moment. A successor knows of that answer only if the
// heartbeat is committed, so the lease waits for that.
#pragma once

#include "core/heartbeat/heartbeat.hpp"
#include "core/membership/lease.hpp"

namespace banyan::membership {

class LeaseTracker {
 public:
  LeaseTracker(NodeIndex self, Duration failure_timeout)
      : self_(self), failure_timeout_(failure_timeout) {}

  bool has_lease() const { return start_time_.has_value(); }
  // Until when `heartbeat`, the last one added, keeps the node from exiting: kLeaseDuration from
  // the last round that was committed, or that it shows the node's answer to.
  TimePoint get_exit_time(const Heartbeat& heartbeat) const {
    const Sequence sequence =
        std::min(heartbeat.committed_sequence, heartbeat.answers.find_sequence(self_).value_or(0));
    const Round round_count = get_round(heartbeat.sequence) - get_round(sequence);
    return send_time_ - round_count * kHeartbeatInterval + kLeaseDuration;
  }

  // For each new heartbeat of an elected root. Returns a lease if it is longer than the last one.
  std::optional<Lease> add_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
    if (std::exchange(ballot_, heartbeat.get_ballot()) != heartbeat.get_ballot()) {
      receive_times_.clear();
      uncommitted_start_times_.clear();
    }
    const Sequence answered_sequence = heartbeat.answers.find_sequence(self_).value_or(0);
    for (auto* times : {&receive_times_, &uncommitted_start_times_}) {
      times->erase(times->begin(), times->lower_bound(heartbeat.get_cutoff(kLeaseDuration)));
    }
    receive_times_.erase(receive_times_.begin(), receive_times_.lower_bound(answered_sequence));
    const auto answered = receive_times_.find(answered_sequence);
    if (answered != receive_times_.end() && !heartbeat.proposed_dead_nodes.contains(self_)) {
      const Round round_count = get_round(heartbeat.sequence) - get_round(answered->first);
      uncommitted_start_times_[heartbeat.sequence] =
          answered->second - (2 * round_count + 3) * kHeartbeatInterval / 2;
    }
    const Round round = get_round(heartbeat.sequence);
    send_time_ =
        round_ ? send_time_ + std::max<Round>(round - *round_, 0) * kHeartbeatInterval : now;
    if (answered != receive_times_.end()) send_time_ = std::max(send_time_, answered->second);
    send_time_ = std::min(send_time_, now);
    round_ = round;
    receive_times_[heartbeat.sequence] = now;
    return commit_leases(heartbeat.committed_sequence, now);
  }

 private:
  std::optional<Lease> commit_leases(Sequence committed_sequence, TimePoint now) {
    std::optional<Lease> lease;
    while (!uncommitted_start_times_.empty() &&
           uncommitted_start_times_.begin()->first <= committed_sequence) {
      const TimePoint time =
          uncommitted_start_times_.extract(uncommitted_start_times_.begin()).mapped();
      // A lease that was delayed on its way must not cut the first one short.
      if (time <= start_time_.value_or(now - failure_timeout_)) continue;
      start_time_ = time;
      lease = {.valid_until = time + failure_timeout_, .expiry_time = time + kLeaseDuration};
    }
    return lease;
  }

  NodeIndex self_;
  Duration failure_timeout_;
  Ballot ballot_ = 0;
  // Both are of the last heartbeat.
  std::optional<Round> round_;
  TimePoint send_time_;  // a lower bound, since it may have waited for this node's pause to end
  std::map<Sequence, TimePoint> receive_times_;
  std::map<Sequence, TimePoint> uncommitted_start_times_;
  std::optional<TimePoint> start_time_;  // of the longest lease
};

}  // namespace banyan::membership
