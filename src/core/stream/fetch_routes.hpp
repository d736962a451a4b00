// The links along which one node's requests for records travel towards a holder.
//
// A packet costs more than a record in it, so the routes have few hops and few links, on which many
// requests share a packet. A request goes to the gateway of its node's group (stream_layout.hpp).
// The gateways form a ring, on which each hop removes the highest signed digit of the distance to
// the holder.
#pragma once

#include <functional>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

// The nodes from first_node up to the next group's.
struct NodeGroup {
  NodeIndex first_node;
  NodeIndex gateway;
};

class FetchRoutes {
 public:
  // `groups` is ascending. The nearest holder is at most max_distance groups away.
  FetchRoutes(const std::vector<NodeGroup>& groups, NodeIndex self, uint32_t max_distance);

  // In groups. Every hop between two gateways reduces it, so requests for the nearest holder never
  // form a cycle.
  uint32_t get_distance(NodeIndex target) const;
  // The first node on the route to `target` that is not to be avoided, or else `target` itself.
  // A neighbour replaces a gateway that is to be avoided, so that the request needs no new link.
  NodeIndex select_next_hop(NodeIndex target,
                            const std::function<bool(NodeIndex)>& is_avoided) const;
  // The most hops between gateways of a route that passes this node: 1 unless it is a gateway.
  uint32_t count_hops() const;
  NodeIndex find_gateway(NodeIndex node) const { return get_group_at(get_group(node)).gateway; }
  // The range that has the members of the group of `node`, and no other participant.
  IndexRange find_group_range(NodeIndex node) const;
  // The adjacent gateways of a gateway, or the gateway of any other node. Without deaths and moved
  // holders, requests use only these links.
  IndexSet get_neighbours() const;

 private:
  // Groups whose first nodes and gateways both count up by 1, as with one node per machine.
  struct GroupRun {
    uint32_t first_index;
    NodeGroup first_group;
  };

  NodeGroup get_group_at(int64_t index) const;
  int64_t get_group(NodeIndex node) const;
  int64_t get_signed_distance(NodeIndex target) const;
  NodeIndex get_gateway(int64_t signed_distance) const;

  NodeIndex self_;
  std::vector<GroupRun> runs_;
  int64_t group_count_;
  int64_t own_group_ = 0;
  uint32_t max_distance_;
  uint32_t radix_;
};

}  // namespace banyan
