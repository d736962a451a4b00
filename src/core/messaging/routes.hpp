// The routes of one lane, as a pure function of the node count, the radix and the dead nodes.
//
// Node indexes are read as numbers in one base. A hop replaces the lowest digit that differs from
// the destination's, so every node relays equally much. If that node is dead or does not exist, the
// next one with the same low digits substitutes for it. Adjacent nodes are always one hop apart.
//
// The lowest digit in which a link's ends differ rises along every route, whichever views its
// relays have. Links therefore never wait for each other's credit in a cycle.
//
// The other multi-hop routes lack that order, and these lack what they need: the control Tree
// merges votes towards one root, Channel::kForwarded reuses the links that a fence has opened, and
// FetchRoutes leads to any of several holders through one gateway per machine.
#pragma once

#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/messaging_generated.h"

namespace banyan::messaging {

using wire::Lane;

class Routes {
 public:
  // `node_count` is that of the launch, and the routes also reach the nodes that join later.
  // `radix` is that of the control tree. One below the default also makes routes longer.
  Routes(uint32_t node_count, uint32_t radix, Lane lane);

  // `destination` is a live node other than `node`. The result changes only when that hop dies.
  NodeIndex choose_next_hop(NodeIndex node, NodeIndex destination,
                            const IndexSet& dead_nodes = {}) const;
  // The nodes after `source`.
  std::vector<NodeIndex> get_route(NodeIndex source, NodeIndex destination,
                                   const IndexSet& dead_nodes = {}) const;
  // The most links on which one node forwards the packets of others.
  uint32_t get_relay_link_count() const { return (digit_count_ - 1) * (base_ - 1); }

 private:
  uint32_t node_count_;
  uint32_t base_;
  uint32_t digit_count_ = 1;
};

}  // namespace banyan::messaging
