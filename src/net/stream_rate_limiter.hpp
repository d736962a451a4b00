// Limits the pacing rate of a socket that carries a bulk stream while the stream delays other
// traffic: by a queue on its path, or by exhausting the CPU quota of this host.
//
// Each epoch in which the round trip or a timer's lateness exceeds a threshold lowers the limit
// below the achieved rate, and every other epoch raises it.
#pragma once

#include <cstdint>

#include "core/base/scheduler.hpp"

namespace banyan::net {

class StreamRateLimiter {
 public:
  explicit StreamRateLimiter(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `descriptor` must stay open until stop_sampling.
  void record_fragment(int descriptor, size_t byte_count);
  void stop_sampling() { sample_timer_.cancel(); }

 private:
  void schedule_sample();
  void sample_delay();
  void adjust_limit(double rate);

  Scheduler& scheduler_;
  int descriptor_ = -1;
  TimePoint sample_due_time_;
  TimePoint epoch_start_time_;
  uint64_t epoch_bytes_ = 0;
  Duration max_delay_{};  // of this epoch
  // In bytes per second. A limit of zero is no limit.
  double rate_limit_ = 0;
  double peak_rate_ = 0;
  Timer sample_timer_{scheduler_};
};

}  // namespace banyan::net
