#include "core/base/index_set.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <bit>

#include "core/topology/job_map.hpp"

namespace banyan {
namespace {

IndexSet make_set(uint64_t bits) {
  IndexSet set;
  for (uint32_t step = 0; step < 64; ++step) {
    const uint32_t index = step * 37 % 64;
    if ((bits >> index & 1) != 0) set.insert(index);
  }
  return set;
}

TEST(IndexSet, AgreesWithABitMask) {
  EXPECT_TRUE(rc::check([](uint64_t left, uint64_t right) {
    return (make_set(left) | make_set(right)) == make_set(left | right) &&
           (make_set(left) |= make_set(right)) == make_set(left | right) &&
           (make_set(left) & make_set(right)) == make_set(left & right) &&
           make_set(left) - make_set(right) == make_set(left & ~right) &&
           make_set(left).size() == static_cast<uint32_t>(std::popcount(left)) &&
           IndexSet::from_wire(make_set(left).to_wire()) == make_set(left);
  }));
}

TEST(IndexSet, NormalizesWireRanges) {
  const std::vector<wire::IndexRange> ranges{{7, 1}, {UINT32_MAX - 1, 9}, {2, 2}, {5, 0}, {0, 3}};
  EXPECT_EQ(IndexSet::from_wire(ranges).to_string(), "0-3,7,4294967294");
}

TEST(JobMap, MapsRanksOfNodesThatAppearInSeveralBlocks) {
  const std::vector<wire::MapBlock> blocks{{0, 3, 2}, {1, 2, 1}, {7, 1, 3}};
  const JobMap map = JobMap::from_blocks(blocks).value();
  EXPECT_EQ(map.get_rank_count(), 11);
  EXPECT_EQ(map.get_all_nodes().to_string(), "0-2,7");
  EXPECT_EQ(map.get_ranks(1).to_string(), "2-3,6");
  EXPECT_EQ(map.get_node(7), 2);
  EXPECT_EQ(map.get_nodes(IndexSet({5, 9})).to_string(), "1-2,7");
}

TEST(JobMap, RefusesBlocksPastTheLimits) {
  for (const wire::MapBlock block :
       {wire::MapBlock(0, 0, 1), wire::MapBlock(0, 1, 0), wire::MapBlock(kNodeIndexLimit, 1, 1),
        wire::MapBlock(0, 1, kMaxRanksPerNode + 1)}) {
    EXPECT_FALSE(JobMap::from_blocks({&block, 1}));
  }
}

TEST(IndexSet, ShortStringCountsTheIndexesBeyondEightRanges) {
  IndexSet set;
  for (uint32_t index = 0; index < 100000; index += 2) set.insert(index);
  EXPECT_EQ(set.to_short_string(), "0,2,4,6,8,10,12,14 and 49992 more");
  EXPECT_EQ(IndexSet({0, 100000}).to_short_string(), "0-99999");
}

}  // namespace
}  // namespace banyan
