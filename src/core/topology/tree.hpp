// The daemon tree as a pure function of node count, radix, dead nodes and bypassed nodes.
//
// Without faults the root splits all nodes into `radix` contiguous groups. A group's first node is
// its head, and the rest of the group is split again. Groups never change. A group's head is its
// first node that is neither dead nor bypassed, or else its first live node, and a node's parent is
// the head of the smallest enclosing group that has a head other than the node itself. So whatever
// is dead or bypassed, the root has one child per group, and a node at most radix + 1 per level.
// Only `leaf_nodes` never head a group.
//
// Nodes that join later change no link: each doubling of the launch's node count is one more group
// of the root, in which the unused indexes count as dead.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

class NodeTable;

class Tree {
 public:
  // radix must be at least 2.
  Tree(uint32_t node_count, uint32_t radix, IndexSet dead_nodes = {},
       const IndexSet& bypassed_nodes = {}, const IndexSet& leaf_nodes = {});
  explicit Tree(const NodeTable& table, const IndexSet& dead_nodes = {},
                const IndexSet& bypassed_nodes = {}, const IndexSet& leaf_nodes = {});

  // In these functions `node` is a live node or, except in get_parent, kRootNode.
  NodeIndex get_parent(NodeIndex node) const;
  // In ascending order.
  std::vector<NodeIndex> get_children(NodeIndex node) const;
  // The range whose live nodes are `node` and its descendants.
  IndexRange get_subtree(NodeIndex node) const;
  // The neighbour of `node` on the path to `destination`, another live node or kRootNode.
  NodeIndex get_next_hop(NodeIndex node, NodeIndex destination) const;

 private:
  struct Position {
    NodeIndex parent;
    IndexRange subtree;
  };

  IndexRange find_root_group(NodeIndex node) const;
  Position find_position(NodeIndex node) const;
  std::optional<NodeIndex> find_head(IndexRange group) const;
  void append_children(NodeIndex node, IndexRange group, std::vector<NodeIndex>& children) const;

  uint32_t node_count_;
  uint32_t launch_node_count_;
  uint32_t radix_;
  IndexSet dead_nodes_;
  IndexSet ineligible_heads_;
  IndexSet avoided_heads_;  // includes ineligible_heads_
};

}  // namespace banyan
