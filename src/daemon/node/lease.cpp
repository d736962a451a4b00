#include "daemon/node/lease.hpp"

#include "core/membership/timing.hpp"

namespace banyan {

// Silence counts against a node only after its commit, which is no earlier than `now`.
void Lease::renew_before_commit(TimePoint now, Duration duration) {
  watchdog_.extend_lease(now + duration);
  earliest_verdict_time_ = now + membership::kVerdictDelay;
}

bool Lease::shorten_first_lease(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_first_lease_, false)) return false;
  watchdog_.extend_lease(now + membership::kLeaseDuration);
  return true;
}

void Lease::extend_until(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  is_first_lease_ = false;
  watchdog_.extend_lease(deadline);
}

void Lease::set_earliest_verdict_time(TimePoint time) {
  earliest_verdict_time_ = time;
  earliest_verdict_time_.notify_all();
}

void Lease::wait_until_fresh() const {
  for (TimePoint time = earliest_verdict_time_; time <= std::chrono::steady_clock::now();
       time = earliest_verdict_time_) {
    earliest_verdict_time_.wait(time);
  }
}

}  // namespace banyan
