#include "core/heartbeat/sequence_table.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/heartbeat/heartbeat.hpp"

namespace banyan::membership {
namespace {

constexpr uint32_t kNodeCount = 200;

IndexSet draw_nodes(std::mt19937& random) {
  IndexSet nodes;
  for (uint32_t count = random() % 40; count > 0; --count) {
    const NodeIndex first = random() % kNodeCount;
    nodes.insert({first, std::min<NodeIndex>(first + 1 + random() % 6, kNodeCount)});
  }
  return nodes;
}

TEST(SequenceTableTest, MatchesOneNumberPerNodeAlsoAfterEncoding) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Heartbeat heartbeat;
    heartbeat.view.epoch = 1;  // Epoch 0 is the empty view, which is not decoded.
    heartbeat.view.dead_nodes = draw_nodes(random);
    std::vector<std::optional<Sequence>> expected(kNodeCount);
    for (int step = 0; step < 10; ++step) {
      const IndexSet nodes = draw_nodes(random);
      const auto sequence = static_cast<Sequence>(random() % 5);
      IndexSet raised_nodes;
      for (const NodeIndex node : nodes.to_vector()) {
        if (expected[node] < sequence) raised_nodes.insert(node);
        expected[node] = std::max(expected[node], std::optional(sequence));
      }
      ASSERT_EQ(heartbeat.answers.raise_nodes(nodes, sequence), raised_nodes);
    }
    const auto decoded = Heartbeat::from_frame(heartbeat.to_frame(), {0, kNodeCount}).value();
    ASSERT_EQ(decoded.view, heartbeat.view);
    const IndexSet selected_nodes = draw_nodes(random);
    const SequenceTable slice = heartbeat.answers.select_nodes(selected_nodes);
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      ASSERT_EQ(heartbeat.answers.find_sequence(node), expected[node]);
      ASSERT_EQ(slice.find_sequence(node),
                selected_nodes.contains(node) ? expected[node] : std::nullopt);
      if (heartbeat.view.dead_nodes.contains(node)) continue;
      ASSERT_EQ(decoded.answers.find_sequence(node), expected[node]);
    }
  }
}

TEST(HeartbeatTest, ScatteredDeathsCostOneBitPerNode) {
  Heartbeat heartbeat;
  for (NodeIndex node = 0; node < kMaxNodeCount; node += 2) heartbeat.view.dead_nodes.insert(node);
  heartbeat.answers.raise_nodes(IndexSet({0, kMaxNodeCount}), 1);
  heartbeat.answers.raise_nodes(IndexSet({0, kMaxNodeCount}) - heartbeat.view.dead_nodes, 2);
  EXPECT_LE(get_encoded_size(heartbeat.to_frame()), kMaxNodeCount / 8 + 256);
}

TEST(HeartbeatTest, CarriesJoinsAndTheirProposal) {
  Heartbeat heartbeat;
  heartbeat.view.epoch = 1;
  heartbeat.view.joins = {.promoted_count = 3, .joining_nodes = {{.incarnation = 7}}};
  heartbeat.proposed_joins = heartbeat.view.joins.promote_nodes();
  const Heartbeat copy = Heartbeat::from_frame(heartbeat.to_frame(), {}).value();
  EXPECT_EQ(copy.view.joins.promoted_count, 3);
  EXPECT_EQ(copy.view.joins.joining_nodes.at(0).incarnation, 7);
  EXPECT_EQ(copy.proposed_joins, Joins{.promoted_count = 4});
}

}  // namespace
}  // namespace banyan::membership
