#pragma once

#include <cstdint>

#include "core/base/index_set.hpp"

namespace banyan {

// The membership of the daemon tree. Only the root creates views; equal epochs mean equal sets.
// A daemon may skip epochs.
struct View {
  uint64_t epoch = 0;
  // Only grows.
  IndexSet dead_nodes;
  // Live nodes that are or were unresponsive. They are leaves of the control tree, so that control
  // traffic does not wait for their verdict. Routes of data ignore this set.
  IndexSet bypassed_nodes;

  bool operator==(const View&) const = default;
};

}  // namespace banyan
