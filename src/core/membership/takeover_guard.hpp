// Tells the nodes of a resident tree how long they must wait for their root after each round.
//
// Nodes cannot tell a paused root from a lost one. An early takeover leaves more of a detection's
// 10 s for further faults, but ends the volatile jobs: those that only this root can continue,
// because they are attached, queued or not yet started. The other jobs are durable.
#pragma once

#include <algorithm>

#include "core/membership/timing.hpp"

namespace banyan {

// Which outages of at most 3 s may replace the root while a verdict is due.
enum class TakeoverPolicy : uint8_t {
  kNoOutage,        // there is no durable job, which alone would gain from it
  kRepeatedOutage,  // there are both kinds: the deadline has room for one outage
  kAnyOutage,       // there is no volatile job
};

constexpr TakeoverPolicy select_takeover_policy(bool has_durable_job, bool has_volatile_job) {
  if (!has_durable_job) return TakeoverPolicy::kNoOutage;
  return has_volatile_job ? TakeoverPolicy::kRepeatedOutage : TakeoverPolicy::kAnyOutage;
}

namespace membership {

class TakeoverGuard {
 public:
  explicit TakeoverGuard(bool is_first_root) : is_tree_starting_(is_first_root) {}

  void set_policy(TakeoverPolicy policy) { policy_ = policy; }
  Duration get_heartbeat_interval() const {
    return policy_ == TakeoverPolicy::kRepeatedOutage ? kShortHeartbeatInterval
                                                      : kHeartbeatInterval;
  }
  // Whether the deadline of a durable job has no room for kIndirectTakeoverDelay.
  bool needs_direct_peers() const {
    return is_root_protected_ && policy_ == TakeoverPolicy::kRepeatedOutage;
  }
  // The root has just been stalled, or reaches no node.
  void record_outage(TimePoint now) {
    if (!is_tree_starting_) outage_time_ = now;
  }

  // Whether a round that starts now would protect the root from an outage that follows it.
  bool can_protect_root(TimePoint now) const {
    if (policy_ == TakeoverPolicy::kNoOutage) return is_tree_starting_ || !has_lost_quorum(now);
    return policy_ == TakeoverPolicy::kRepeatedOutage && !has_recent_outage(now);
  }
  bool is_root_protected() const { return is_root_protected_; }

  // Returns RoundStatus::takeover_delay for a round that the next one follows after `interval`.
  Duration start_round(TimePoint now, Duration interval, bool has_quorum) {
    if (has_quorum) {
      quorum_time_ = now;
      is_tree_starting_ = false;
    }
    if (has_lost_quorum(now)) record_outage(now);
    is_root_protected_ = can_protect_root(now);
    if (is_root_protected_) protection_end_time_ = now + interval + kToleratedRootSilence;
    return std::max(protection_end_time_ - now,
                    has_recent_outage(now) ? kRepeatedOutageTakeoverDelay : kEarlyTakeoverDelay);
  }

 private:
  // Silent nodes that hide half of the tree are bypassed sooner.
  bool has_lost_quorum(TimePoint now) const { return now - kRoundTimeout > quorum_time_; }
  // An outage can delay the verdict on any node that failed before its end.
  bool has_recent_outage(TimePoint now) const { return now - kVerdictDelay <= outage_time_; }

  bool is_tree_starting_;  // the first root has had no quorum yet
  // A candidate does not know the jobs yet.
  TakeoverPolicy policy_ = TakeoverPolicy::kAnyOutage;
  TimePoint outage_time_ = TimePoint::min();
  TimePoint quorum_time_ = TimePoint::min();
  TimePoint protection_end_time_;
  bool is_root_protected_ = false;
};

}  // namespace membership
}  // namespace banyan
