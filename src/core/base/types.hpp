// Identifiers and limits that all protocols share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace banyan {

using NodeIndex = uint32_t;
using Rank = uint32_t;
using JobId = uint64_t;

// Compute nodes are numbered from 0. The root is not one of them.
inline constexpr NodeIndex kRootNode = UINT32_MAX - 1;

inline constexpr uint32_t kMaxNodeCount = 16384;
inline constexpr uint32_t kMaxRanksPerNode = 1024;
inline constexpr size_t kMaxKeySize = 255;
inline constexpr size_t kMaxValueSize = size_t{16} << 20;
inline constexpr size_t kMaxMessageSize = size_t{16} << 20;

inline constexpr int kUsageErrorStatus = 2;
inline constexpr int kTimeLimitStatus = 124;
inline constexpr int kLaunchFailureStatus = 125;  // also a lost node
inline constexpr int kNotExecutableStatus = 126;
inline constexpr int kNotFoundStatus = 127;
inline constexpr int kSignalStatusBase = 128;

// The outcome of a rank's operation. The values are those of banyan_status_t.
enum class Status : uint8_t {
  kOk,
  kRanksLost,
  kNotFound,
  kTimeout,
  kDisconnected,
  kInvalidArgument,
  kLimitExceeded,
};

}  // namespace banyan
