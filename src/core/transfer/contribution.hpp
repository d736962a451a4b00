#pragma once

#include "core/store/job_store.hpp"

namespace banyan {

// Stands for the job's backup (core/backup) as the source of a reply.
inline constexpr NodeIndex kBackupNode = kRootNode - 1;

// The sequence of slices that one node, its owner, adds to a fence.
struct Contribution {
  std::vector<StoredSlice> slices;    // the prefix that this node holds
  uint32_t slice_count = UINT32_MAX;  // until it is known
  uint32_t mean_slice_size = 0;

  bool is_complete() const { return slices.size() == slice_count; }
  bool can_be_offered() const { return !slices.empty() || is_complete(); }
  wire::ContributionPrefix get_prefix(NodeIndex owner, size_t held_count) const {
    return {owner, static_cast<uint32_t>(held_count), slice_count, mean_slice_size};
  }
};

}  // namespace banyan
