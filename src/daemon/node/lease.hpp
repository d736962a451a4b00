#pragma once

#include <atomic>
#include <mutex>

#include "core/base/scheduler.hpp"
#include "os/process/watchdog.hpp"

namespace banyan {

// A daemon's lease, which the monitor thread extends and the main thread and watchdog obey.
class Lease {
 public:
  explicit Lease(os::Watchdog& watchdog) : watchdog_(watchdog) {}

  void renew_before_commit(TimePoint now, Duration duration);
  // Limits the lease of renew_before_commit to a normal one. Returns false if it was replaced.
  bool shorten_first_lease(TimePoint now);
  void extend_until(TimePoint deadline);
  void set_earliest_verdict_time(TimePoint time);
  // Blocks while the lease is so old that the root may have declared this node dead. If it has, the
  // process ends during the call, so buffered frames cannot give a rank a success after a verdict.
  void wait_until_fresh() const;

 private:
  os::Watchdog& watchdog_;
  std::mutex mutex_;  // guards is_first_lease_, and orders the changes of the watchdog's deadline
  bool is_first_lease_ = true;
  std::atomic<TimePoint> earliest_verdict_time_;
};

}  // namespace banyan
