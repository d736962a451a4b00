#pragma once

#include <cstddef>
#include <cstdint>

namespace banyan {

// The memory that the stores of all jobs on one node share.
struct StoreBudget {
  size_t limit_bytes = SIZE_MAX;
  // Can exceed limit_bytes through a job whose own limit is higher.
  size_t reserved_bytes = 0;
  // Allocated on an estimate, and not part of reserved_bytes.
  size_t speculative_bytes = 0;
  // The used headroom of all stores, which is not part of reserved_bytes either.
  size_t headroom_bytes = 0;
  // The stores for which JobStore::mark_share_lent has had an effect.
  uint32_t lender_count = 0;
};

}  // namespace banyan
