// How much stdin a run has consumed if all of its ranks read it: what the fastest rank has taken,
// as far as every live node has room for it.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

class InputProgress {
 public:
  explicit InputProgress(const IndexSet& nodes) {
    for (const NodeIndex node : nodes.to_vector()) {
      accepted_bytes_.emplace(node, 0);
      nodes_by_accepted_bytes_.emplace(0, node);
    }
  }

  // Returns false for a report that repeats the node's previous one.
  bool add_report(NodeIndex node, uint64_t accepted_bytes, uint64_t consumed_bytes) {
    const auto entry = accepted_bytes_.find(node);
    if (entry == accepted_bytes_.end()) return true;
    const bool is_new = accepted_bytes > entry->second || consumed_bytes > consumed_bytes_;
    nodes_by_accepted_bytes_.erase({entry->second, node});
    entry->second = std::max(entry->second, accepted_bytes);
    nodes_by_accepted_bytes_.emplace(entry->second, node);
    consumed_bytes_ = std::max(consumed_bytes_, consumed_bytes);
    return is_new;
  }

  uint64_t get_total_bytes(const IndexSet& dead_nodes) const {
    for (const auto& [size_bytes, node] : nodes_by_accepted_bytes_) {
      if (!dead_nodes.contains(node)) return std::min(size_bytes, consumed_bytes_);
    }
    return 0;
  }

 private:
  std::map<NodeIndex, uint64_t> accepted_bytes_;
  std::set<std::pair<uint64_t, NodeIndex>> nodes_by_accepted_bytes_;
  uint64_t consumed_bytes_ = 0;
};

}  // namespace banyan
