// The types and limits of a rank's operations.
#pragma once

#include <cstddef>
#include <cstdint>

namespace banyan {

using Rank = uint32_t;

inline constexpr size_t kMaxKeySize = 255;
inline constexpr size_t kMaxValueSize = size_t{16} << 20;
inline constexpr size_t kMaxMessageSize = size_t{16} << 20;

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
