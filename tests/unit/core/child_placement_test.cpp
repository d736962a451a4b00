#include "core/children/child_placement.hpp"

#include <gmock/gmock.h>

namespace banyan {
namespace {

using enum SlotKind;
using testing::ElementsAre;

// The node of each rank; empty if the ranks do not fit.
std::vector<NodeIndex> list_rank_nodes(const std::vector<RankDemand>& demands,
                                       std::vector<FreeSlots> slots) {
  const auto blocks = place_child_ranks(demands, std::move(slots));
  if (!blocks) return {};
  const JobMap map = JobMap::from_blocks(*blocks).value_or(JobMap{});
  std::vector<NodeIndex> nodes(map.get_rank_count());
  for (Rank rank = 0; rank < nodes.size(); ++rank) nodes[rank] = map.get_node(rank);
  return nodes;
}

TEST(ChildPlacementTest, UsesTheKindsOfSlotsInOrder) {
  const std::vector<FreeSlots> slots{
      {kSilentNode, 0, 1}, {kSpareNode, 1, 1}, {kOtherNode, 2, 2}, {kOwnNode, 3, 1}, {kHeld, 4, 1}};
  EXPECT_THAT(list_rank_nodes({{1}}, slots), ElementsAre(4));
  EXPECT_THAT(list_rank_nodes({{3}}, slots), ElementsAre(2, 3, 4));
  EXPECT_THAT(list_rank_nodes({{5}}, slots), ElementsAre(1, 2, 2, 3, 4));
  EXPECT_THAT(list_rank_nodes({{6}}, slots), ElementsAre(0, 1, 2, 2, 3, 4));
  EXPECT_THAT(list_rank_nodes({{7}}, slots), ElementsAre());
}

TEST(ChildPlacementTest, EvensOutTheLoadOfUnlimitedNodes) {
  const std::vector<FreeSlots> slots{{kUnlimited, 0, 1000, 3}, {kUnlimited, 1, 1000, 1}};
  EXPECT_THAT(list_rank_nodes({{2}, {2}}, slots), ElementsAre(1, 1, 0, 1));
}

TEST(ChildPlacementTest, LeavesNamedNodesToTheProgramThatNamesThem) {
  const std::vector<FreeSlots> slots{{kHeld, 0, 1}, {kOwnNode, 0, 1}, {kOtherNode, 1, 2}};
  const IndexSet first_node = IndexSet::from_indexes({0});
  EXPECT_THAT(list_rank_nodes({{2}, {2, first_node}}, slots), ElementsAre(1, 1, 0, 0));
  EXPECT_THAT(list_rank_nodes({{2, IndexSet({0, 2})}}, slots), ElementsAre(0, 1));
  EXPECT_THAT(list_rank_nodes({{3, first_node}}, slots), ElementsAre());
}

}  // namespace
}  // namespace banyan
