// A node's permission to answer its ranks, and to let them run.
#pragma once

#include <atomic>
#include <functional>

#include "core/heartbeat/timing.hpp"
#include "wire/job_end.hpp"

namespace banyan::membership {

// On the node's clock.
struct Lease {
  // No root declares the node dead for its silence before that time.
  TimePoint valid_until;
  // The node must have killed its ranks by then.
  TimePoint expiry_time;
};

// A deadline that nothing extends once it has passed. on_expiring runs `warning_lead_time` before
// it, since at the deadline a watchdog may kill the process before it has logged why. A suspension
// of this process defers the expiry; the watchdog keeps the ranks stopped meanwhile.
class ExpiryTimer {
 public:
  ExpiryTimer(Scheduler& scheduler, Duration duration, Duration warning_lead_time,
              std::function<void()> on_expiring, std::function<void()> on_expired)
      : scheduler_(scheduler),
        warning_lead_time_(warning_lead_time),
        on_expiring_(std::move(on_expiring)),
        on_expired_(std::move(on_expired)),
        deadline_(scheduler.get_time() + duration),
        grace_(scheduler.get_time()),
        timer_(scheduler) {
    start_timer();
  }

  bool has_expired() const { return get_remaining_time() <= Duration(); }
  void set_deadline(TimePoint deadline) {
    if (!has_expired() && deadline < std::exchange(deadline_, deadline)) start_timer();
  }

 private:
  static_assert(SuspensionGrace::kDuration == kLeaseDuration);
  static_assert(SuspensionGrace::kMinGap > SuspensionGrace::kUpdateInterval + kMaxOutage);

  Duration get_remaining_time() const {
    const TimePoint now = scheduler_.get_time();
    return std::max(deadline_, grace_.update_end_time(now)) - now;
  }

  // The timer is not restarted for each extension, which would cost a system call per round.
  void start_timer() {
    const Duration remaining = get_remaining_time();
    const bool is_expiring = remaining <= warning_lead_time_;
    if (is_expiring) on_expiring_();
    timer_.start(is_expiring
                     ? remaining
                     : std::min(remaining - warning_lead_time_, SuspensionGrace::kUpdateInterval),
                 [this] { has_expired() ? on_expired_() : start_timer(); });
  }

  Scheduler& scheduler_;
  Duration warning_lead_time_;
  std::function<void()> on_expiring_;
  std::function<void()> on_expired_;
  TimePoint deadline_;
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
