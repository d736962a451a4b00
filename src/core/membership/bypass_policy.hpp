// Decides View::bypassed_nodes. A silent node is bypassed only if a reached node lies behind it,
// and is restored later, so that the tree does not flatten over a long job.
#pragma once

#include "core/membership/context.hpp"

namespace banyan::membership {

// The silent nodes that have a reached node below them.
IndexSet find_blocking_nodes(const Tree& tree, const IndexSet& silent_nodes,
                             const IndexSet& reached_nodes);

class BypassPolicy {
 public:
  explicit BypassPolicy(const Context& context) : context_(context) {}

  // Returns the set for the next view. `silent_nodes` are the unreached nodes whose probes fail.
  IndexSet choose_bypassed_nodes(const IndexSet& silent_nodes, const IndexSet& reached_nodes);
  bool is_restore_due() const;

 private:
  const Context& context_;
  TimePoint next_bypass_time_;
  TimePoint next_restore_time_;
  // Bypassed and not silent since the start of the current restore interval.
  IndexSet restorable_nodes_;
};

}  // namespace banyan::membership
