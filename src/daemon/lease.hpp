#pragma once

#include <atomic>

#include "core/base/scheduler.hpp"
#include "os/watchdog.hpp"

namespace banyan {

// A daemon's lease, which the monitor thread extends and the main thread and watchdog obey.
class Lease {
 public:
  explicit Lease(os::Watchdog& watchdog) : watchdog_(watchdog) {}

  void renew_before_commit(TimePoint now, Duration duration);
  void extend_until(TimePoint deadline) { watchdog_.extend_lease(deadline); }
  void set_earliest_verdict_time(TimePoint time);
  // Blocks while the lease is so old that the root may have declared this node dead. If it has, the
  // process ends during the call, so buffered frames cannot give a rank a success after a verdict.
  void wait_until_fresh() const;

 private:
  os::Watchdog& watchdog_;
  std::atomic<TimePoint> earliest_verdict_time_;
};

}  // namespace banyan
