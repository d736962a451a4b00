#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "core/membership/timing.hpp"

namespace banyan::membership {

// A node's permission to run. Once it has expired, nothing extends it.
class Lease {
 public:
  // `on_expired` may destroy the Lease.
  Lease(Scheduler& scheduler, Duration first_lease, std::function<void()> on_expired)
      : scheduler_(scheduler),
        on_expired_(std::move(on_expired)),
        deadline_(scheduler.get_time() + first_lease),
        timer_(scheduler) {
    start_timer();
  }

  bool has_expired() const { return scheduler_.get_time() >= deadline_; }

  // Empty during the first lease, which does not come from the root and is not passed on.
  std::optional<TimePoint> get_granted_deadline() const {
    return is_granted_ ? std::optional(deadline_) : std::nullopt;
  }

  // Returns whether the deadline has changed. The first grant replaces the first lease.
  bool accept_grant(TimePoint deadline) {
    const TimePoint min_deadline =
        is_granted_ ? deadline_ : std::min(deadline_, scheduler_.get_time() + kMinFirstGrant);
    if (has_expired() || deadline <= min_deadline) return false;
    deadline_ = deadline;
    if (!std::exchange(is_granted_, true)) start_timer();
    return true;
  }

  // Limits the first lease to kLeaseDuration from now.
  void shorten_first_lease() {
    if (is_granted_ || has_expired()) return;
    deadline_ = std::min(deadline_, scheduler_.get_time() + kLeaseDuration);
    start_timer();
  }

 private:
  // A grant that was delayed on its way must not cut the first lease short.
  static constexpr Duration kMinFirstGrant = kLeaseDuration / 2;

  // The timer is not restarted for each extension, which would cost a system call per round.
  void start_timer() {
    timer_.start(deadline_ - scheduler_.get_time(), [this, on_expired = on_expired_] {
      has_expired() ? on_expired() : start_timer();
    });
  }

  Scheduler& scheduler_;
  std::function<void()> on_expired_;
  TimePoint deadline_;
  bool is_granted_ = false;
  Timer timer_;
};

}  // namespace banyan::membership
