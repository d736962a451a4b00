#pragma once

#include <cstdint>
#include <map>

#include "core/base/index_set.hpp"
#include "core/topology/joins.hpp"
#include "core/topology/node_set.hpp"
#include "core/topology/node_table.hpp"
#include "core/topology/tree.hpp"

namespace banyan {

// Names one root process. The first root has term 0. A later term consists of an election number
// and the node that hosts the root, so that two candidates never share one.
using Term = uint32_t;

// Greater than `term`. In one election, the lowest host_node has the greatest term.
constexpr Term get_next_term(Term term, NodeIndex host_node) {
  return (term / kNodeIndexLimit + 2) * kNodeIndexLimit - 1 - host_node;
}
constexpr NodeIndex get_host_node(Term term) {
  return kNodeIndexLimit - 1 - term % kNodeIndexLimit;
}
// A term is the upper half of its views' epochs.
constexpr Term get_epoch_term(uint64_t epoch) { return static_cast<Term>(epoch >> 32); }
constexpr uint64_t get_first_epoch(Term term) { return uint64_t{term} << 32; }

// The membership of the daemon tree. Only the root creates views; equal epochs mean equal sets.
// A daemon may skip epochs.
struct View {
  uint64_t epoch = 0;
  // Only grows.
  IndexSet dead_nodes;
  // Live nodes that are or were unresponsive. In the control tree only other such nodes descend
  // from them, so that control traffic does not wait for their declaration. Routes of data ignore
  // this set.
  IndexSet bypassed_nodes;
  // Null in term 0, whose root is in the node table.
  std::shared_ptr<const NodeEntry> root;
  Joins joins;
  // Every node is a child of the root in the control tree.
  bool is_flat = false;

  // Of the control tree. A joining node may not be running yet.
  IndexSet get_leaf_nodes(const NodeTable& table) const {
    return IndexSet({is_flat ? 0 : joins.get_voter_end(table), table.get_node_count()});
  }
  Tree make_control_tree(const NodeTable& table) const {
    return Tree(table, dead_nodes, bypassed_nodes, get_leaf_nodes(table));
  }
  Term get_term() const { return get_epoch_term(epoch); }
  bool operator==(const View& other) const {
    return epoch == other.epoch && dead_nodes == other.dead_nodes &&
           bypassed_nodes == other.bypassed_nodes && joins == other.joins &&
           is_flat == other.is_flat;
  }
};

// Of the live nodes below `voter_end`, compares the number in `nodes` with that of the others.
inline std::strong_ordering compare_sides(const IndexSet& nodes, NodeIndex voter_end,
                                          const IndexSet& dead_nodes) {
  const IndexSet voters = IndexSet({0, voter_end}) - dead_nodes;
  const uint32_t other_count = (voters - nodes).size();
  return voters.size() - other_count <=> other_count;
}

// Message is wire::MeshViewT or wire::MembershipViewT.
template <typename Message>
Message encode_view(const View& view) {
  Message message;
  message.epoch = view.epoch;
  message.dead_nodes = encode_node_set(view.dead_nodes);
  message.bypassed_nodes = encode_node_set(view.bypassed_nodes);
  message.joins = view.joins.to_wire();
  message.is_flat = view.is_flat;
  if (!view.root) return message;
  message.root = std::make_unique<wire::RootEntryT>();
  message.root->endpoint = std::make_unique<Endpoint>(view.root->endpoint);
  message.root->incarnation = view.root->incarnation;
  message.root->machine_index = view.root->machine_index;
  return message;
}

template <typename Message>
View decode_view(const Message& message) {
  View view{message.epoch, decode_node_set(message.dead_nodes),
            decode_node_set(message.bypassed_nodes)};
  view.joins = Joins::from_wire(message.joins.get());
  view.is_flat = message.is_flat;
  if (const auto& root = message.root) {
    view.root = std::make_shared<NodeEntry>(
        NodeEntry{*root->endpoint, root->incarnation, root->machine_index});
  }
  return view;
}

}  // namespace banyan
