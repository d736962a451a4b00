// The nodes that a resident tree has gained since its launch (core/join/join_coordinator.hpp).
//
// Each gets a new index, so the dead set still only grows, and nothing that an earlier daemon of
// its host has sent can be taken for its own. The indexes form three ranges:
//
//   the launch's nodes | promoted nodes | joining nodes
//
// The live nodes of the first two are the voters: only they count for a quorum or a majority, host
// a root or run ranks.
#pragma once

#include "core/topology/node_table.hpp"

namespace banyan {

struct Joins {
  // `message` may be null.
  static Joins from_wire(const wire::JoinsT* message);
  // Null in a tree that has gained no node.
  std::unique_ptr<wire::JoinsT> to_wire() const;

  // `table` is any one of the tree.
  NodeIndex get_voter_end(const NodeTable& table) const {
    return table.get_launch_node_count() + promoted_count;
  }
  uint32_t get_node_count(const NodeTable& table) const {
    return get_voter_end(table) + static_cast<uint32_t>(joining_nodes.size());
  }
  // False if `table` lacks a promoted node. No node is promoted before every live one has its
  // entry.
  bool can_extend_table(const NodeTable& table) const;
  // Adds the joining nodes that `table` lacks.
  NodeTable extend_table(const NodeTable& table) const;
  Joins promote_nodes() const {
    return {promoted_count + static_cast<uint32_t>(joining_nodes.size()), {}};
  }

  // The values of one tree are totally ordered, and a later one is greater.
  std::strong_ordering operator<=>(const Joins& other) const {
    return std::pair(promoted_count, joining_nodes.size()) <=>
           std::pair(other.promoted_count, other.joining_nodes.size());
  }
  bool operator==(const Joins& other) const { return std::is_eq(*this <=> other); }

  uint32_t promoted_count = 0;
  std::vector<NodeEntry> joining_nodes;
  // The dead nodes whose entries leave the table when joining_nodes enter it.
  IndexSet omitted_nodes;
};

}  // namespace banyan
