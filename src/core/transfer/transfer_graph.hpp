// The links along which one node offers contributions.
//
// The machines form a circle in which each is adjacent to those at distances of 4^k, and so do the
// nodes of each machine. A contribution's lane is its owner's index within the owner's machine. On
// a machine with n nodes only the gateway, node lane % n, exchanges it with other machines, so it
// enters each machine once and the nodes share that work.
#pragma once

#include <vector>

#include "core/base/index_set.hpp"
#include "core/topology/node_table.hpp"

namespace banyan {

class TransferGraph {
 public:
  // `nodes` contains `self`.
  TransferGraph(const NodeTable& table, const IndexSet& nodes, NodeIndex self);

  // The relation is symmetric.
  const std::vector<NodeIndex>& get_neighbours() const { return neighbours_; }
  // The neighbours to which this node offers the contribution of `owner`. Unless
  // starts_at_owner, the offers lead from any holder to every node, also to the owner's machine.
  std::vector<NodeIndex> get_receivers(NodeIndex owner, bool starts_at_owner) const;

 private:
  struct Position {
    uint32_t machine = 0;
    uint32_t lane = 0;
  };
  struct Machine {
    uint32_t index = 0;
    std::vector<NodeIndex> nodes;

    NodeIndex get_gateway(uint32_t lane) const { return nodes[lane % nodes.size()]; }
  };

  NodeIndex self_;
  std::vector<Position> positions_;  // by node
  Machine own_machine_;
  std::vector<Machine> adjacent_machines_;
  std::vector<NodeIndex> local_neighbours_;
  std::vector<NodeIndex> neighbours_;
};

}  // namespace banyan
