// How a job ends, as far as every layer must agree on it.
#pragma once

#include <chrono>
#include <utility>

namespace banyan {

inline constexpr int kUsageErrorStatus = 2;
inline constexpr int kTimeLimitStatus = 124;
inline constexpr int kLaunchFailureStatus = 125;  // also a lost node
inline constexpr int kNotExecutableStatus = 126;
inline constexpr int kNotFoundStatus = 127;
inline constexpr int kSignalStatusBase = 128;

// The default of JobSpec.kill_timeout_ms, and its limit for a failed launch.
inline constexpr std::chrono::seconds kTerminationGracePeriod{5};

// A scheduler suspends all processes of a job at once, so no lease can be renewed meanwhile. Each
// process that enforces a lease therefore defers the expiry after it has been suspended itself.
class SuspensionGrace {
 public:
  using Time = std::chrono::time_point<std::chrono::steady_clock, std::chrono::microseconds>;

  static constexpr std::chrono::microseconds kUpdateInterval = std::chrono::seconds(1);
  // A shorter gap between updates is a pause, which the lease itself covers.
  static constexpr std::chrono::milliseconds kMinGap{4500};
  static constexpr std::chrono::seconds kDuration{8};

  explicit SuspensionGrace(Time now) : update_time_(now), end_time_(now) {}

  // Returns the time before which no lease may end this process. Call it at least once per
  // kUpdateInterval.
  Time update_end_time(Time now) {
    if (now - std::exchange(update_time_, now) > kMinGap) end_time_ = now + kDuration;
    return end_time_;
  }

 private:
  Time update_time_;
  Time end_time_;
};

}  // namespace banyan
