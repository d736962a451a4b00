#include "core/membership/lease.hpp"

namespace banyan::membership {

ExpiryTimer::ExpiryTimer(Scheduler& scheduler, Duration duration, Duration warning_lead_time,
                         Callbacks callbacks)
    : scheduler_(scheduler),
      warning_lead_time_(warning_lead_time),
      callbacks_(std::move(callbacks)),
      deadline_(scheduler.get_time() + duration),
      grace_(scheduler.get_time()),
      timer_(scheduler) {
  timer_.start(SuspensionGrace::kUpdateInterval, [this] { start_timer(); });
}

// The wait time is read only after the deadline, because every frame causes this call.
bool ExpiryTimer::has_expired() const {
  return get_remaining_time({}) <= Duration() &&
         get_remaining_time(get_deferral(callbacks_.get_cpu_wait_time())) <= Duration();
}

void ExpiryTimer::set_deadline(TimePoint deadline) {
  if (has_expired()) return;
  const TimePoint start_time = std::min(deadline - kLeaseDuration, scheduler_.get_time());
  while (wait_samples_.size() > 1 && wait_samples_[1].time <= start_time) {
    wait_samples_.erase(wait_samples_.begin());
  }
  // The timer is not restarted for each extension, which would cost a system call per round.
  if (deadline < std::exchange(deadline_, deadline)) start_timer();
}

Duration ExpiryTimer::get_remaining_time(Duration deferral) const {
  const TimePoint now = scheduler_.get_time();
  return std::max(deadline_ + deferral, grace_.update_end_time(now)) - now;
}

Duration ExpiryTimer::get_deferral(Duration cpu_wait_time) const {
  return cpu_wait_time - wait_samples_.front().cpu_wait_time;
}

void ExpiryTimer::start_timer() {
  // A read that fails for lack of descriptors yields zero.
  const Duration cpu_wait_time =
      std::max(callbacks_.get_cpu_wait_time(), wait_samples_.back().cpu_wait_time);
  wait_samples_.push_back({scheduler_.get_time(), cpu_wait_time});
  callbacks_.on_deferred(get_deferral(cpu_wait_time));
  const Duration remaining_time = get_remaining_time(get_deferral(cpu_wait_time));
  const bool is_expiring = remaining_time <= warning_lead_time_;
  if (is_expiring && std::exchange(warned_deadline_, deadline_) != deadline_) {
    callbacks_.on_expiring();
  }
  timer_.start(
      is_expiring ? remaining_time
                  : std::min(remaining_time - warning_lead_time_, SuspensionGrace::kUpdateInterval),
      [this] { has_expired() ? callbacks_.on_expired() : start_timer(); });
}

}  // namespace banyan::membership
