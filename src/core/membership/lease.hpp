// A node's permission to answer its ranks, and to let them run.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "core/heartbeat/timing.hpp"
#include "wire/job_end.hpp"

namespace banyan::membership {

// On the node's clock.
struct Lease {
  // No root declares the node dead for its silence before that time.
  TimePoint valid_until;
  // No rank of the node may run from then on.
  TimePoint expiry_time;
};

// Ends a process that learns of no commit. Overload delays commits without any fault, so the time
// for which this thread or the root has waited for a CPU since the last one does not count, nor
// does a suspension. The watchdog keeps the ranks stopped from the lease's expiry_time on.
class ExpiryTimer {
 public:
  struct Callbacks {
    // A total, which does not decrease.
    std::function<Duration()> get_cpu_wait_time;
    // By how much that wait defers the expiry. The timer runs again before that time.
    std::function<void(Duration)> on_deferred = [](Duration) {};
    // `warning_lead_time` ahead, since a watchdog may kill the process before it has logged why.
    std::function<void()> on_expiring;
    std::function<void()> on_expired;
  };

  ExpiryTimer(Scheduler& scheduler, Duration duration, Duration warning_lead_time,
              Callbacks callbacks);

  bool has_expired() const;
  // Does nothing after the expiry.
  void set_deadline(TimePoint deadline);
  // Reads the wait time now, since the process may pause before the timer runs again.
  void update_deferral() { start_timer(); }

 private:
  static_assert(SuspensionGrace::kDuration == kLeaseDuration);
  static_assert(SuspensionGrace::kMinGap > SuspensionGrace::kUpdateInterval + kMaxOutage);

  struct WaitSample {
    TimePoint time;
    Duration cpu_wait_time;
  };

  Duration get_remaining_time(Duration deferral) const;
  Duration get_deferral(Duration cpu_wait_time) const;
  void start_timer();

  Scheduler& scheduler_;
  Duration warning_lead_time_;
  Callbacks callbacks_;
  TimePoint deadline_;
  std::optional<TimePoint> warned_deadline_;
  // One per run of the timer. The first is the last one before the lease began.
  std::vector<WaitSample> wait_samples_{{TimePoint::min(), Duration()}};
  mutable SuspensionGrace grace_;
  Timer timer_;
};

// The lease as a daemon's main thread and watchdog obey it. Only renew_lease belongs to the thread
// of the Membership.
class LeaseGuard {
 public:
  // `set_kill_time` sets the watchdog's deadline, from either thread.
  explicit LeaseGuard(std::function<void(TimePoint)> set_kill_time)
      : set_kill_time_(std::move(set_kill_time)) {}

  // Silence counts against a node only from the round of its commit, which is not before `now`.
  void renew_before_commit(TimePoint now) {
    set_kill_time_(now + kFirstLeaseDuration);
    valid_until_ = now + kFailureTimeout - 2 * kHeartbeatInterval;
  }
  // For a node that joins a running tree, whose silence has counted since its admission.
  void revoke_first_lease() { valid_until_ = TimePoint::min(); }
  // Before ranks start. Returns false if the lease of renew_before_commit was already replaced.
  bool shorten_first_lease(TimePoint now) {
    if (!is_first_lease_.exchange(false)) return false;
    set_kill_time_(now + kLeaseDuration);
    return true;
  }
  void renew_lease(const Lease& lease) {
    is_first_lease_ = false;
    set_kill_time_(lease.expiry_time);
    valid_until_ = std::max(valid_until_.load(), lease.valid_until);
    valid_until_.notify_all();
  }

  // If not, the root may have declared this node dead, so no rank may be given a success.
  bool is_valid(TimePoint now) const { return now < valid_until_.load(); }
  // Blocks until is_valid. If the node is dead, the process ends during the call.
  void wait_until_valid(const Scheduler& clock) const {
    for (TimePoint time = valid_until_; !is_valid(clock.get_time()); time = valid_until_) {
      valid_until_.wait(time);
    }
  }

 private:
  std::function<void(TimePoint)> set_kill_time_;
  std::atomic<bool> is_first_lease_ = true;
  std::atomic<TimePoint> valid_until_;
};

}  // namespace banyan::membership
