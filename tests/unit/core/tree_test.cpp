#include "core/topology/tree.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/topology/node_table.hpp"

namespace banyan {
namespace {

// Checks the subtree of `node` and returns its members.
IndexSet check_subtree(const Tree& tree, const IndexSet& dead_nodes, const IndexSet& bypassed_nodes,
                       NodeIndex node) {
  IndexSet members;
  if (node != kRootNode) members.insert(node);
  for (const NodeIndex child : tree.get_children(node)) {
    EXPECT_EQ(tree.get_parent(child), node);
    const IndexSet descendants = check_subtree(tree, dead_nodes, bypassed_nodes, child);
    EXPECT_TRUE((members & descendants).empty());
    if (bypassed_nodes.contains(node)) {
      EXPECT_TRUE(bypassed_nodes.contains(descendants));
    }
    for (const NodeIndex descendant : descendants.to_vector()) {
      EXPECT_EQ(tree.get_next_hop(node, descendant), child);
    }
    for (const IndexRange range : members.get_ranges()) {
      EXPECT_EQ(tree.get_next_hop(child, range.end - 1), node);
    }
    members |= descendants;
  }
  EXPECT_EQ(members, IndexSet(tree.get_subtree(node)) - dead_nodes);
  return members;
}

TEST(Tree, SpansTheLiveNodesForEveryDeadAndBypassedSet) {
  for (uint32_t node_count = 1, case_count = 3; node_count <= 10; ++node_count, case_count *= 3) {
    for (uint32_t code = 0; code < case_count && !HasFailure(); ++code) {
      IndexSet dead_nodes;
      IndexSet bypassed_nodes;
      for (uint32_t node = 0, digits = code; node < node_count; ++node, digits /= 3) {
        if (digits % 3 != 0) (digits % 3 == 1 ? dead_nodes : bypassed_nodes).insert(node);
      }
      for (const uint32_t radix : {2, 3, 4}) {
        check_subtree(Tree(node_count, radix, dead_nodes, bypassed_nodes), dead_nodes,
                      bypassed_nodes, kRootNode);
      }
    }
  }
}

TEST(Tree, JoinsMoveNoLinkAndTheTreeSpansTheLiveNodes) {
  std::mt19937 random(1);
  for (const uint32_t launch_node_count : {1, 2, 7, 20}) {
    NodeTable table(/*radix=*/3, {}, std::vector<NodeEntry>(launch_node_count), true);
    IndexSet dead_nodes;
    while (table.get_node_count() < 120) {
      const Tree before(table, dead_nodes);
      const IndexSet old_nodes = IndexSet({0, table.get_node_count()}) - dead_nodes;
      table = table.append_nodes(std::vector<NodeEntry>(1 + random() % 4));
      const Tree after(table, dead_nodes);
      for (const NodeIndex node : old_nodes.to_vector()) {
        ASSERT_EQ(before.get_parent(node), after.get_parent(node));
      }
      const IndexSet bypassed_nodes =
          IndexSet::from_indexes({static_cast<NodeIndex>(random() % table.get_node_count())}) -
          dead_nodes;
      check_subtree(Tree(table, dead_nodes, bypassed_nodes), dead_nodes, bypassed_nodes, kRootNode);
      dead_nodes.insert(random() % table.get_node_count());
    }
  }
}

TEST(Tree, OneDeathMovesAtMostRadixLinks) {
  constexpr uint32_t kNodeCount = 600;
  for (const uint32_t radix : {2, 5, 16}) {
    const Tree before(kNodeCount, radix);
    for (NodeIndex dead_node = 0; dead_node < kNodeCount; ++dead_node) {
      const Tree after(kNodeCount, radix, IndexSet::from_indexes({dead_node}));
      uint32_t moved_count = 0;
      for (NodeIndex node = 0; node < kNodeCount; ++node) {
        if (node != dead_node && before.get_parent(node) != after.get_parent(node)) ++moved_count;
      }
      ASSERT_LE(moved_count, radix);
    }
  }
}

TEST(Tree, LeafNodesHaveNoChildren) {
  constexpr uint32_t kNodeCount = 100;
  const Tree flat_tree(kNodeCount, /*radix=*/3, {}, {}, IndexSet({0, kNodeCount}));
  EXPECT_EQ(flat_tree.get_children(kRootNode).size(), kNodeCount);
  const Tree tree(kNodeCount, /*radix=*/3, {}, IndexSet({0, 60}), IndexSet({50, kNodeCount}));
  EXPECT_EQ(check_subtree(tree, {}, {}, kRootNode).size(), kNodeCount);
  for (NodeIndex node = 50; node < kNodeCount; ++node) EXPECT_TRUE(tree.get_children(node).empty());
}

TEST(Tree, DegreesStayBoundedWhenWholeMachinesAreBypassed) {
  constexpr uint32_t kRadix = 8;
  constexpr uint32_t kDepth = 5;
  constexpr uint32_t kMachineSize = 64;
  std::mt19937 random(1);
  IndexSet bypassed_nodes;
  for (const uint32_t percent : {50, 95, 100}) {
    while (bypassed_nodes.size() < kMaxNodeCount * percent / 100) {
      const NodeIndex first = random() % (kMaxNodeCount / kMachineSize) * kMachineSize;
      bypassed_nodes.insert({first, first + kMachineSize});
    }
    const Tree tree(kMaxNodeCount, kRadix, {}, bypassed_nodes);
    EXPECT_EQ(tree.get_children(kRootNode).size(), kRadix);
    for (NodeIndex node = 0; node < kMaxNodeCount; ++node) {
      ASSERT_LE(tree.get_children(node).size(), (kRadix + 1) * kDepth);
    }
  }
}

TEST(Tree, DegreesStayBoundedWhenHalfOfTheLargestTreeDies) {
  constexpr uint32_t kRadix = 16;
  constexpr uint32_t kDepth = 4;
  std::mt19937 random(1);
  IndexSet dead_nodes;
  while (dead_nodes.size() < kMaxNodeCount / 2) dead_nodes.insert(random() % kMaxNodeCount);
  const Tree tree(kMaxNodeCount, kRadix, dead_nodes);
  EXPECT_LE(tree.get_children(kRootNode).size(), kRadix);
  for (const NodeIndex node : check_subtree(tree, dead_nodes, {}, kRootNode).to_vector()) {
    ASSERT_LE(tree.get_children(node).size(), kRadix * kDepth);
  }
}

}  // namespace
}  // namespace banyan
