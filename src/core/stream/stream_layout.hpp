// What one node derives from a stream's participating nodes alone, and so before the fence.
//
// Consecutive nodes of one machine form a group, one of which is its gateway. Only gateways
// have links to other machines, and only they hold copies, so the first node that a request meets
// on the holder's machine answers it. With one node per machine, every node is a gateway. A single
// node between such groups, as a spare is, joins the preceding one. A gateway on the backup's
// machine holds only its own group, because that machine's CPUs and link limit the fence.
#pragma once

#include "core/stream/fetch_routes.hpp"
#include "core/stream/holder_ring.hpp"

namespace banyan {

// The gateway, and one node to which its whole group fails over.
inline constexpr size_t kLocalRelayCount = 2;

struct StreamLayout {
  struct Copy {
    NodeIndex owner;
    NodeIndex source;
  };

  // `nodes` contains `self` and has more than kHolderCount members. ranks_per_node is a mean.
  StreamLayout(const NodeTable& table, const IndexSet& nodes, uint32_t ranks_per_node,
               NodeIndex self, const Endpoint& backup_endpoint = {});

  // The first is the gateway of `owner`. All nodes of a group have the same holders.
  std::vector<NodeIndex> select_holders(NodeIndex owner) const {
    return ring.select_holders(routes.find_gateway(owner));
  }

  // Whether the group of `self` has other members.
  bool is_gateway_shared() const { return group.size() != 1; }

  // The nodes through which `self` sends its requests, by preference: the first kLocalRelayCount
  // live members of its group, counted from the gateway, as far as they precede `self`.
  std::vector<NodeIndex> list_local_relays(NodeIndex self, const IndexSet& dead_nodes) const;

  IndexSet nodes;
  uint32_t ranks_per_node;
  IndexSet gateways;
  IndexSet backup_gateways;  // on the backup's machine
  HolderRing ring;           // of the other gateways
  FetchRoutes routes;
  IndexSet group;            // of this node; empty unless it is a gateway
  std::vector<Copy> copies;  // the other nodes' contributions of which this node is a holder
  IndexSet copy_peers;       // the sources and receivers of copies

 private:
  StreamLayout(const NodeTable& table, const IndexSet& nodes, uint32_t ranks_per_node,
               NodeIndex self, const Endpoint& backup_endpoint,
               const std::vector<NodeGroup>& groups);
};

}  // namespace banyan
