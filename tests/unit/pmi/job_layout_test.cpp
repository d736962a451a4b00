#include "pmi/job_layout.hpp"

#include <gmock/gmock.h>

namespace banyan::pmi {
namespace {

JobMap make_map(const std::vector<wire::MapBlock>& blocks) { return *JobMap::from_blocks(blocks); }

TEST(JobLayoutTest, NumbersTheJobsNodesFromZeroWithoutGaps) {
  const JobMap map = make_map({{5, 2, 3}, {9, 1, 1}});
  EXPECT_EQ(format_process_mapping(map), "(vector,(0,2,3),(2,1,1))");
  EXPECT_THAT(get_node_leaders(map), testing::ElementsAre(0, 3, 6));
}

TEST(JobLayoutTest, WritesACyclicMapInFull) {
  const JobMap map = make_map({{4, 2, 1}, {4, 2, 1}, {3, 2, 1}});
  EXPECT_EQ(format_process_mapping(map), "(vector,(1,2,1),(1,2,1),(0,2,1))");
  EXPECT_THAT(get_node_leaders(map), testing::ElementsAre(0, 1, 4));
}

TEST(JobLayoutTest, OmitsAMappingThatMpichCannotHold) {
  std::vector<wire::MapBlock> blocks(83, {0, 2, 1});
  blocks[0] = {0, 10, 1};
  EXPECT_EQ(format_process_mapping(make_map(blocks)).value_or("").size(), 673);
  blocks[1] = {0, 10, 1};
  EXPECT_EQ(format_process_mapping(make_map(blocks)), std::nullopt);
}

TEST(JobLayoutTest, WritesOneRoundOfAPeriodicMap) {
  std::vector<wire::MapBlock> blocks(128, {4, 2000, 1});
  EXPECT_EQ(format_periodic_process_mapping(make_map(blocks)), "(vector,(0,2000,1))");
  blocks.front() = {7, 1997, 1};
  blocks.back() = {4, 3, 1};
  EXPECT_EQ(format_periodic_process_mapping(make_map(blocks)), "(vector,(3,1997,1),(0,2000,1))");
}

TEST(JobLayoutTest, GapInTheNodesDoesNotSplitARound) {
  const JobMap map = make_map({{0, 2, 1}, {3, 1, 1}, {0, 2, 1}, {3, 1, 1}, {0, 1, 1}});
  EXPECT_EQ(format_process_mapping(map), "(vector,(0,3,1),(0,3,1),(0,1,1))");
  EXPECT_EQ(format_periodic_process_mapping(map), "(vector,(0,3,1))");
}

TEST(JobLayoutTest, MapWithUnequalRoundsIsNotPeriodic) {
  EXPECT_FALSE(format_periodic_process_mapping(make_map({{0, 3, 1}, {0, 2, 1}, {0, 2, 1}})));
  EXPECT_FALSE(format_periodic_process_mapping(make_map({{0, 3, 1}, {1, 2, 1}})));
  EXPECT_FALSE(format_periodic_process_mapping(make_map({{0, 3, 1}, {0, 1, 2}})));
  EXPECT_FALSE(format_periodic_process_mapping(make_map({{0, 2, 1}, {0, 3, 1}})));
}

}  // namespace
}  // namespace banyan::pmi
