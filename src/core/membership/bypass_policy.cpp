#include "core/membership/bypass_policy.hpp"

#include <algorithm>

#include "core/membership/timing.hpp"

namespace banyan::membership {

IndexSet BypassPolicy::choose_bypassed_nodes(const IndexSet& silent_nodes,
                                             const IndexSet& reached_nodes) {
  const TimePoint now = context_.get_time();
  IndexSet bypassed_nodes = context_.view.bypassed_nodes;
  restorable_nodes_ = restorable_nodes_ - silent_nodes;
  if (now >= next_restore_time_) {
    bypassed_nodes = bypassed_nodes - (restorable_nodes_ & reached_nodes);
    restorable_nodes_ = bypassed_nodes;
    next_restore_time_ = now + kRestoreInterval;
  }
  if (now < next_bypass_time_) return bypassed_nodes;
  const IndexSet blocking_nodes = find_blocking_nodes(context_.tree, silent_nodes, reached_nodes);
  if (!blocking_nodes.empty()) next_bypass_time_ = now + kMinBypassInterval;
  return bypassed_nodes | blocking_nodes;
}

bool BypassPolicy::is_restore_due() const {
  return !context_.view.bypassed_nodes.empty() && context_.get_time() >= next_restore_time_;
}

// Includes the unreached successors of a silent head, so that the new head is a reached node.
IndexSet find_blocking_nodes(const Tree& tree, const IndexSet& silent_nodes,
                             const IndexSet& reached_nodes) {
  std::vector<IndexRange> ranges;
  for (const NodeIndex node : silent_nodes.to_vector()) {
    const IndexRange subtree = tree.get_subtree(node);
    if (!reached_nodes.intersects(subtree)) continue;
    ranges.push_back(
        {node, std::min(reached_nodes.find_next(node).value_or(subtree.end), subtree.end)});
  }
  return IndexSet::from_ranges(std::move(ranges));
}

}  // namespace banyan::membership
