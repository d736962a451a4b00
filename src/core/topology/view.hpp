#pragma once

#include <cstdint>
#include <map>

#include "core/base/index_set.hpp"
#include "core/topology/node_set.hpp"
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

// Counts the daemons that have held a node index before the current one.
using Generation = uint32_t;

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
  // An index and its generation name one daemon. The daemons of the launch have generation 0, and
  // are not listed. The sets are disjoint.
  std::map<Generation, IndexSet> generations;

  Generation get_generation(NodeIndex node) const {
    for (const auto& [generation, nodes] : generations) {
      if (nodes.contains(node)) return generation;
    }
    return 0;
  }
  Term get_term() const { return get_epoch_term(epoch); }
  bool operator==(const View& other) const {
    return epoch == other.epoch && dead_nodes == other.dead_nodes &&
           bypassed_nodes == other.bypassed_nodes && generations == other.generations;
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
  message.dead_nodes = encode_node_set(view.dead_nodes);
  message.bypassed_nodes = encode_node_set(view.bypassed_nodes);
  for (const auto& [generation, nodes] : view.generations) {
    message.generations.push_back(std::make_unique<wire::GenerationGroupT>());
    message.generations.back()->generation = generation;
    message.generations.back()->nodes = encode_node_set(nodes);
  }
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
  for (const auto& group : message.generations) {
    view.generations[group->generation] = decode_node_set(group->nodes);
  }
  if (const auto& root = message.root) {
    view.root = std::make_shared<NodeEntry>(
        NodeEntry{*root->endpoint, root->incarnation, root->machine_index});
  }
  return view;
}

}  // namespace banyan
