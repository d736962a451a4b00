// The routes of messages, as a pure function of the dead nodes.
//
// A node has links to the nodes whose distance in index has one non-zero digit in base kRouteBase,
// and each hop clears one digit of the remaining distance. No hop passes the destination, so the
// indexes along a route only ascend or only descend, whichever views its relays have. Links
// therefore never wait for each other's credit in a cycle.
#pragma once

#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan::messaging {

inline constexpr uint32_t kRouteBase = 4;

// `destination` is a live node other than `node`. The result changes only when that hop dies.
NodeIndex choose_next_hop(NodeIndex node, NodeIndex destination, const IndexSet& dead_nodes);
// The nodes after `source`. Without deaths, the opposite route crosses the same relays.
std::vector<NodeIndex> get_route(NodeIndex source, NodeIndex destination,
                                 const IndexSet& dead_nodes);
// An upper bound for any node, before deaths add at most two links.
uint32_t get_max_link_count(uint32_t node_count);

}  // namespace banyan::messaging
