// Identifiers and limits that all protocols share.
#pragma once

#include <cstddef>
#include <cstdint>

#include "rank_abi/rank_types.hpp"
#include "wire/job_end.hpp"

namespace banyan {

using NodeIndex = uint32_t;
using JobId = uint64_t;

// Compute nodes are numbered from 0. The root is not one of them.
inline constexpr NodeIndex kRootNode = UINT32_MAX - 1;

inline constexpr uint32_t kMaxNodeCount = 16384;  // live ones
// Every node index is below it. A resident tree never reuses that of a dead node.
inline constexpr uint32_t kNodeIndexLimit = 65536;
inline constexpr uint32_t kMaxRanksPerNode = 1024;

}  // namespace banyan
