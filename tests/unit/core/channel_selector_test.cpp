#include "core/store/channel_selector.hpp"

#include <gtest/gtest.h>

namespace banyan {
namespace {

TEST(ChannelSelectorTest, ForwardsOnlyTheSetsAfterTheFirstFour) {
  const IndexSet job_nodes({0, 17});
  ChannelSelector selector(job_nodes);
  for (uint32_t node_count = 2; node_count < 17; ++node_count) {
    EXPECT_EQ(selector.select_channel(IndexSet({0, node_count}), {}),
              node_count < 6 ? Channel::kBulk : Channel::kForwarded);
  }
  const IndexSet dead_nodes({1, 2});
  EXPECT_EQ(selector.select_channel(job_nodes, {}), Channel::kBulk);
  EXPECT_EQ(selector.select_channel(job_nodes - dead_nodes, dead_nodes), Channel::kBulk);
  EXPECT_EQ(selector.select_channel(IndexSet({0, 5}) - dead_nodes, dead_nodes), Channel::kBulk);
}

TEST(ChannelSelectorTest, SmallJobForwardsNothing) {
  ChannelSelector selector(IndexSet({0, 16}));
  for (uint32_t node_count = 2; node_count < 16; ++node_count) {
    EXPECT_EQ(selector.select_channel(IndexSet({0, node_count}), {}), Channel::kBulk);
  }
}

}  // namespace
}  // namespace banyan
