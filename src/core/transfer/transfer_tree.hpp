#pragma once

#include <vector>

#include "core/base/index_set.hpp"
#include "core/topology/node_table.hpp"

namespace banyan {

struct TransferNeighbour {
  NodeIndex node = 0;
  uint32_t node_count = 0;  // on the neighbour's side of the link
};

// The neighbours of `self` in a spanning tree of `nodes`. A run is a maximal sequence of
// consecutive members with one machine_index. Each run is a binary tree below its first node, and
// the first nodes form a binary tree with contiguous subtrees, so a block enters a run once.
std::vector<TransferNeighbour> get_transfer_neighbours(const NodeTable& table,
                                                       const IndexSet& nodes, NodeIndex self);

}  // namespace banyan
