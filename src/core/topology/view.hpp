#pragma once

#include <cstdint>

#include "core/base/index_set.hpp"
#include "core/topology/node_table.hpp"

namespace banyan {

// Names one root process. The first root has term 0. A later term consists of an election number
// and the node that hosts the root, so that two candidates never share one.
using Term = uint32_t;

// Greater than `term`. In one election, the lowest host_node has the greatest term.
constexpr Term get_next_term(Term term, NodeIndex host_node) {
  return (term / kMaxNodeCount + 2) * kMaxNodeCount - 1 - host_node;
}
constexpr NodeIndex get_host_node(Term term) { return kMaxNodeCount - 1 - term % kMaxNodeCount; }
// A term is the upper half of its views' epochs.
constexpr Term get_epoch_term(uint64_t epoch) { return static_cast<Term>(epoch >> 32); }
constexpr uint64_t get_first_epoch(Term term) { return uint64_t{term} << 32; }

// The membership of the daemon tree. Only the root creates views; equal epochs mean equal sets.
// A daemon may skip epochs.
struct View {
  uint64_t epoch = 0;
  // Only grows.
  IndexSet dead_nodes;
  // Live nodes that are or were unresponsive. They are leaves of the control tree, so that control
  // traffic does not wait for their declaration. Routes of data ignore this set.
  IndexSet bypassed_nodes;
  // Null in term 0, whose root is in the node table.
  std::shared_ptr<const NodeEntry> root;

  Term get_term() const { return get_epoch_term(epoch); }
  bool operator==(const View& other) const {
    return epoch == other.epoch && dead_nodes == other.dead_nodes &&
           bypassed_nodes == other.bypassed_nodes;
  }
};

// Compares the number of live nodes in `nodes` with the number of the other live nodes.
inline std::strong_ordering compare_sides(const IndexSet& nodes, uint32_t node_count,
                                          const IndexSet& dead_nodes) {
  return 2 * (nodes - dead_nodes).size() <=> node_count - dead_nodes.size();
}

// Message is wire::MeshViewT or wire::MembershipViewT.
template <typename Message>
Message encode_view(const View& view) {
  Message message;
  message.epoch = view.epoch;
  message.dead_nodes = view.dead_nodes.to_wire();
  message.bypassed_nodes = view.bypassed_nodes.to_wire();
  if (!view.root) return message;
  message.root = std::make_unique<wire::RootEntryT>();
  message.root->endpoint = std::make_unique<Endpoint>(view.root->endpoint);
  message.root->incarnation = view.root->incarnation;
  message.root->machine_index = view.root->machine_index;
  return message;
}

template <typename Message>
View decode_view(const Message& message) {
  View view{message.epoch, IndexSet::from_wire(message.dead_nodes),
            IndexSet::from_wire(message.bypassed_nodes)};
  if (const auto& root = message.root) {
    view.root = std::make_shared<NodeEntry>(
        NodeEntry{*root->endpoint, root->incarnation, root->machine_index});
  }
  return view;
}

}  // namespace banyan
