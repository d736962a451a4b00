#include "core/control/control_tree.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulated_mesh.hpp"
#include "wire/launcher_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// Any table serves as a test message; `rank` carries the value.
using Value = wire::RankOutputT;

constexpr uint32_t kNodeCount = 24;
constexpr uint32_t kStepCount = 300;
// Of a cold tree; as many seeds of a resident tree follow.
constexpr uint32_t kSeedCount = 60;

Bytes make_random_bytes(size_t size) {
  std::vector<uint8_t> bytes(size);
  std::ranges::generate(bytes, std::minstd_rand(size));
  return Bytes::move_from(std::move(bytes));
}

class ControlTreeTest : public testing::TestWithParam<uint32_t> {
 public:
  ControlTreeTest() {
    for (NodeIndex node = 0; node < kNodeCount; ++node) nodes.emplace_back(cluster.get_mesh(node));
  }

  IndexSet draw_nodes(uint32_t count) {
    IndexSet set;
    while (count-- > 0) set.insert(random() % kNodeCount);
    return set;
  }

  // Runs `step` repeatedly, between deaths, bypasses and pauses, and returns the live nodes.
  IndexSet run_with_faults(const std::function<void(uint32_t)>& step) {
    for (uint32_t index = 0; index < kStepCount; ++index) {
      step(index);
      const NodeIndex node = random() % kNodeCount;
      if (random() % 50 == 0) {
        if (random() % 2 == 0) cluster.silence_node(node);
        cluster.get_scheduler().schedule_task(
            5ms, [this, node] { cluster.declare_dead(IndexSet::from_indexes({node})); });
      }
      if (random() % 30 == 0) cluster.set_bypassed_nodes(draw_nodes(4));
      if (random() % 30 == 0) cluster.pause_node(node, 20ms);
      cluster.get_scheduler().run_for(1ms);
    }
    cluster.get_scheduler().run_for(1s);
    return root.mesh.get_all_nodes() - root.mesh.get_view().dead_nodes;
  }

  std::mt19937 random{GetParam()};
  test::SimulatedMeshCluster cluster{{.node_count = kNodeCount,
                                      .radix = 2 + GetParam() % 3,
                                      .seed = GetParam(),
                                      .is_resident = GetParam() >= kSeedCount}};
  ControlTree root{cluster.get_mesh(kRootNode)};
  std::deque<ControlTree> nodes;
  std::map<NodeIndex, std::vector<uint32_t>> expected;
  std::map<NodeIndex, std::vector<uint32_t>> received;
};

TEST_P(ControlTreeTest, AnnouncementsArriveOnceInOrderAndAreTrimmed) {
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    nodes[node].announcer.get_dispatcher().add_handler<Value>(
        [this, node](const Value& value) { received[node].push_back(value.rank); });
  }
  const IndexSet live_nodes = run_with_faults([&](uint32_t index) {
    const IndexSet recipients = draw_nodes(8);
    for (const NodeIndex node : recipients.to_vector()) expected[node].push_back(index);
    root.announcer.announce_frame(recipients,
                                  make_frame(Value{.rank = index}, make_random_bytes(4096)),
                                  index % 3 == 0 ? Durability::kDurable : Durability::kTransient);
  });
  for (const NodeIndex node : live_nodes.to_vector()) EXPECT_EQ(received[node], expected[node]);
  EXPECT_LE(root.announcer.get_pending_count(), 4);
  EXPECT_LE(root.records.get_records().size(), root.announcer.get_pending_count());
}

// Any node may get any earlier batch, at any time. Some announcements are too large for one.
TEST_P(ControlTreeTest, BatchesKeepTheOrderOfAnnouncements) {
  std::vector<Frame> batches;
  root.mesh.set_batch_sender([&](const AnnouncementBatch& batch) {
    EXPECT_LE(batch.envelopes.size(), 1024 + kNodeCount / 2);
    batches.push_back(batch.to_frame(/*term=*/0));
  });
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    nodes[node].announcer.get_dispatcher().add_handler<Value>(
        [this, node](const Value& value) { received[node].push_back(value.rank); });
  }
  size_t batched_count = 0;
  const IndexSet live_nodes = run_with_faults([&](uint32_t index) {
    const IndexSet recipients = draw_nodes(8);
    for (const NodeIndex node : recipients.to_vector()) expected[node].push_back(index);
    const size_t size = random() % 10 == 0 ? 20'000 : random() % 100;
    root.announcer.announce_frame(recipients,
                                  make_frame(Value{.rank = index}, make_random_bytes(size)),
                                  index % 3 == 0 ? Durability::kDurable : Durability::kTransient);
    if (random() % 3 == 0) root.announcer.expedite_last_announcement();
    if (batches.empty()) return;
    for (const NodeIndex node : draw_nodes(12).to_vector()) {
      const size_t previous_count = received[node].size();
      nodes[node].mesh.deliver_batch(random() % 2 == 0 ? batches.back()
                                                       : batches[random() % batches.size()]);
      batched_count += received[node].size() - previous_count;
    }
  });
  for (const NodeIndex node : live_nodes.to_vector()) EXPECT_EQ(received[node], expected[node]);
  EXPECT_GT(batched_count, 0);
}

TEST_P(ControlTreeTest, ReportsArriveOnceInOrder) {
  const Lane lane = GetParam() % 2 == 0 ? Lane::kEvents : Lane::kOutput;
  root.reporter.get_dispatcher().add_handler<Value>([&](NodeIndex origin, const Value& value) {
    EXPECT_FALSE(root.mesh.get_view().dead_nodes.contains(origin));
    received[origin].push_back(value.rank);
  });
  const IndexSet live_nodes = run_with_faults([&](uint32_t index) {
    for (const NodeIndex node : draw_nodes(5).to_vector()) {
      expected[node].push_back(index);
      nodes[node].reporter.send_report(make_frame(Value{.rank = index}), lane);
    }
  });
  for (const NodeIndex node : live_nodes.to_vector()) {
    EXPECT_EQ(received[node], expected[node]);
    EXPECT_EQ(nodes[node].reporter.get_unacknowledged_bytes(lane), 0);
  }
}

TEST_P(ControlTreeTest, BallotsCountEachLiveVoterOnce) {
  const auto add_values = [](Value& total, const Value& vote) { total.rank += vote.rank; };
  root.reducer.set_merge_function<Value>(add_values);
  for (ControlTree& node : nodes) node.reducer.set_merge_function<Value>(add_values);
  std::vector<IndexSet> voters;
  IndexSet completed_ballots;
  root.reducer.get_dispatcher().add_handler<Value>([&](const VoteKey& key, const Value& total) {
    uint32_t expected_total = 0;
    for (const NodeIndex node :
         (voters[key.sequence] - root.mesh.get_view().dead_nodes).to_vector()) {
      expected_total += 1U << node;
    }
    EXPECT_EQ(total.rank, expected_total);
    completed_ballots.insert(key.sequence);
    for (ControlTree& node : nodes) node.reducer.retire_votes(key);
  });
  const IndexSet live_nodes = run_with_faults([&](uint32_t index) {
    voters.push_back(draw_nodes(6));
    for (const NodeIndex node : voters.back().to_vector()) {
      nodes[node].reducer.cast_vote({.job_id = 1, .sequence = index}, voters.back(),
                                    make_frame(Value{.rank = 1U << node}));
    }
  });
  for (uint32_t index = 0; index < kStepCount; ++index) {
    EXPECT_TRUE(completed_ballots.contains(index) || (voters[index] & live_nodes).empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ControlTreeTest, testing::Range(0U, 2 * kSeedCount));

class AnnouncerTest : public testing::TestWithParam<bool> {
 public:
  AnnouncerTest() {
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      nodes.emplace_back(cluster.get_mesh(node));
      nodes.back().announcer.get_dispatcher().add_handler<Value>(
          [this](const Value&) { ++handled_count; });
    }
  }

  test::SimulatedMeshCluster cluster{
      {.node_count = kNodeCount, .radix = 4, .is_resident = GetParam()}};
  ControlTree root{cluster.get_mesh(kRootNode)};
  std::deque<ControlTree> nodes;
  uint32_t handled_count = 0;
};

TEST_P(AnnouncerTest, ASilentNodeHoldsOnlyItsOwnAnnouncements) {
  constexpr NodeIndex kSilentNode = kNodeCount - 1;
  constexpr size_t kPayloadBytes = size_t{64} << 10;
  const Frame frame = make_frame(Value{}, make_random_bytes(kPayloadBytes));
  cluster.silence_node(kSilentNode);
  root.announcer.announce_frame(root.mesh.get_all_nodes(), frame);
  for (uint32_t index = 0; index < kStepCount; ++index) {
    root.announcer.announce_frame(IndexSet::from_indexes({index % kSilentNode}), frame);
  }
  cluster.get_scheduler().run_for(2s);
  EXPECT_EQ(handled_count, kStepCount + kNodeCount - 1);
  EXPECT_EQ(root.announcer.get_pending_count(), 1);

  const uint64_t byte_count = cluster.get_sent_traffic(kRootNode).byte_count;
  cluster.set_bypassed_nodes(IndexSet({0, 1}));
  cluster.get_scheduler().run_for(1s);
  EXPECT_LT(cluster.get_sent_traffic(kRootNode).byte_count - byte_count, 2 * kPayloadBytes);

  cluster.declare_dead(IndexSet::from_indexes({kSilentNode}));
  EXPECT_EQ(root.announcer.get_pending_count(), 0);
  EXPECT_THAT(root.records.get_records(), testing::IsEmpty());
}

TEST_P(AnnouncerTest, AnEventIsAcknowledgedOnlyOnceItsRecordIsCommitted) {
  root.reporter.get_dispatcher().add_handler<Value>([this](NodeIndex, const Value& value) {
    root.records.set_record("event", make_frame(value));
  });
  for (NodeIndex node = 1; node < kNodeCount; ++node) cluster.pause_node(node, 1s);
  nodes[0].reporter.send_report(make_frame(Value{}));
  cluster.get_scheduler().run_for(500ms);
  EXPECT_EQ(nodes[0].reporter.get_acknowledged_sequence(Lane::kEvents), GetParam() ? 0 : 1);
  cluster.get_scheduler().run_for(1s);
  EXPECT_EQ(nodes[0].reporter.get_acknowledged_sequence(Lane::kEvents), 1);
}

INSTANTIATE_TEST_SUITE_P(ColdAndResident, AnnouncerTest, testing::Bool());

}  // namespace
}  // namespace banyan
