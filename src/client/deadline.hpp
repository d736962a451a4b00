#pragma once

#include <algorithm>
#include <cstdint>
#include <ctime>

namespace banyan::client {

// A point on CLOCK_MONOTONIC, or none.
class Deadline {
 public:
  static constexpr int64_t kNanosecondsPerMillisecond = 1'000'000;

  Deadline() = default;
  // A negative timeout_ms means no deadline.
  explicit Deadline(int timeout_ms) {
    if (timeout_ms >= 0) time_ns_ = get_time_ns() + timeout_ms * kNanosecondsPerMillisecond;
  }

  bool has_passed() const { return time_ns_ != kNone && get_time_ns() >= time_ns_; }

  Deadline get_earlier(Deadline other) const { return time_ns_ < other.time_ns_ ? *this : other; }

  // The timeout argument of poll, rounded up.
  int get_remaining_ms() const {
    if (time_ns_ == kNone) return -1;
    const int64_t remaining_ns = std::max<int64_t>(time_ns_ - get_time_ns(), 0);
    return static_cast<int>((remaining_ns + kNanosecondsPerMillisecond - 1) /
                            kNanosecondsPerMillisecond);
  }

  timespec to_timespec() const {
    return {time_ns_ / kNanosecondsPerSecond, time_ns_ % kNanosecondsPerSecond};
  }

  static int64_t get_time_ns() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
  }

 private:
  static constexpr int64_t kNone = INT64_MAX;
  static constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

  int64_t time_ns_ = kNone;
};

}  // namespace banyan::client
