#pragma once

#include <algorithm>
#include <vector>

#include "core/mesh/mesh.hpp"

namespace banyan {

// Bounds the links that one job's transfers open on a node. Each set of participating nodes has its
// own neighbours, so fences over many sets would connect every pair of nodes. Only the whole job
// and the first few sets therefore get direct links. The nodes of a transfer need not agree.
class ChannelSelector {
 public:
  explicit ChannelSelector(IndexSet job_nodes = {}) : direct_sets_{std::move(job_nodes)} {}

  // Sets that differ only in dead nodes count as one, so survivors keep their direct links.
  Channel select_channel(const IndexSet& nodes, const IndexSet& dead_nodes) {
    const auto is_same_set = [&, live_nodes = nodes - dead_nodes](const IndexSet& direct_set) {
      return direct_set - dead_nodes == live_nodes;
    };
    if (direct_sets_.front().size() <= kMaxFullyConnectedNodeCount ||
        std::ranges::any_of(direct_sets_, is_same_set)) {
      return Channel::kBulk;
    }
    if (direct_sets_.size() > kMaxDirectSubsetCount) return Channel::kForwarded;
    direct_sets_.push_back(nodes);
    return Channel::kBulk;
  }

 private:
  static constexpr uint32_t kMaxFullyConnectedNodeCount = 16;
  static constexpr size_t kMaxDirectSubsetCount = 4;

  std::vector<IndexSet> direct_sets_;  // the first is the job's
};

}  // namespace banyan
