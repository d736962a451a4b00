#include "core/stream/stream_layout.hpp"

#include <gmock/gmock.h>

namespace banyan::test {
namespace {

NodeTable make_table(uint32_t node_count, uint32_t nodes_per_machine, bool is_round_robin) {
  std::vector<NodeEntry> entries(node_count);
  for (NodeIndex node = 0; node < node_count; ++node) {
    entries[node].machine_index =
        is_round_robin ? node % (1 + node_count / nodes_per_machine) : node / nodes_per_machine;
  }
  return {2, NodeEntry{}, entries};
}

TEST(StreamLayoutTest, PossibleOwnersIncludeEveryOwnerOfAHolder) {
  for (const uint32_t node_count : {19, 24, 33, 64, 100, 130, 145, 300}) {
    for (const uint32_t nodes_per_machine : {1, 2, 3, 8, 9, 17, 1000}) {
      for (const bool is_round_robin : {false, true}) {
        const NodeTable table = make_table(node_count, nodes_per_machine, is_round_robin);
        const IndexSet nodes = IndexSet({0, node_count}) - IndexSet::from_indexes({0, 11});
        const HolderRing ring(table, nodes);
        for (const NodeIndex owner : nodes.to_vector()) {
          for (const NodeIndex holder : ring.select_holders(owner)) {
            ASSERT_TRUE(std::ranges::binary_search(ring.list_possible_owners(holder), owner))
                << node_count << " nodes, " << nodes_per_machine << " per machine, owner " << owner;
          }
        }
      }
    }
  }
}

TEST(StreamLayoutTest, LargeJobExaminesOnlyTheOwnersOfItsCopies) {
  const NodeTable table = make_table(16'000, 16, /*is_round_robin=*/false);
  const StreamLayout layout(table, IndexSet({0, 16'000}), /*self=*/7'777);
  EXPECT_EQ(layout.ring.list_possible_owners(7'777).size(), kHolderCount);
  EXPECT_EQ(layout.copies.size(), kHolderCount - 1);
}

}  // namespace
}  // namespace banyan::test
