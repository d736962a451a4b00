// How a job ends, as far as every layer must agree on it.
#pragma once

#include <chrono>

namespace banyan {

inline constexpr int kUsageErrorStatus = 2;
inline constexpr int kTimeLimitStatus = 124;
inline constexpr int kLaunchFailureStatus = 125;  // also a lost node
inline constexpr int kNotExecutableStatus = 126;
inline constexpr int kNotFoundStatus = 127;
inline constexpr int kSignalStatusBase = 128;

// From EndJob's signal to SIGKILL.
inline constexpr std::chrono::seconds kTerminationGracePeriod{5};

}  // namespace banyan
