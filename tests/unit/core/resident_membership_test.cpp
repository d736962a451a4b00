#include <gtest/gtest.h>

#include "support/membership_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

void expect_no_death(MembershipCluster& cluster) {
  EXPECT_EQ(cluster.get_view().dead_nodes.size(), 0);
  EXPECT_EQ(cluster.get_fenced_nodes().size(), 0);
  EXPECT_TRUE(cluster.get_process(kRootNode).is_alive());
  EXPECT_EQ(cluster.get_violations(), std::vector<std::string>());
}

// Each of `nodes`, which may include kRootNode, waits up to `max_wait_time` for a CPU, and then
// runs for 1 ms.
void run_with_overload(MembershipCluster& cluster, const std::vector<NodeIndex>& nodes,
                       Duration max_wait_time, Duration duration) {
  for (const TimePoint end_time = cluster.get_time() + duration; cluster.get_time() < end_time;) {
    std::vector<NodeIndex> running_nodes = nodes;
    std::erase_if(running_nodes,
                  [&](NodeIndex node) { return cluster.get_process(node).is_paused(); });
    cluster.run_for(1ms);
    for (const NodeIndex node : running_nodes) {
      const Duration wait_time = cluster.get_network().draw_duration(max_wait_time);
      cluster.get_process(node).pause_for(wait_time);
      cluster.get_member(node).cpu_wait_time += wait_time;
    }
  }
}

class ResidentMembershipTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ResidentMembershipTest, OverloadStartsFewCandidates) {
  constexpr uint32_t kNodeCount = 200;
  MembershipCluster cluster(kNodeCount, 8, GetParam(), /*is_resident=*/true);
  cluster.start_all();
  cluster.get_process(kRootNode).pause_for(2s);
  run_with_overload(cluster, cluster.get_all_nodes().to_vector(), 500ms, 2s);
  cluster.run_for(2s);
  uint32_t candidate_count = 0;
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    candidate_count += cluster.get_member(node).candidate_count;
  }
  EXPECT_LE(candidate_count, 8);
  EXPECT_LE(cluster.sum_counter(&ProcessCounters::links_opened), 8 * kNodeCount);
  expect_no_death(cluster);
}

// TCP retransmits the first pings of the outage just after its end, between two rounds.
TEST_P(ResidentMembershipTest, OutageInTheSearchStartsOneCandidate) {
  constexpr uint32_t kNodeCount = 20;
  for (Duration delay = 300ms; delay < 700ms; delay += 20ms) {
    for (const Duration duration : {2900ms, 2950ms, 3000ms}) {
      SCOPED_TRACE(testing::Message() << delay / 1ms << " ms, " << duration / 1ms << " ms");
      MembershipCluster cluster(kNodeCount, 2, GetParam(), /*is_resident=*/true);
      cluster.start_all();
      for (const NodeIndex node : {kRootNode, 0U, 1U}) cluster.get_process(node).pause();
      cluster.run_for(delay);
      cluster.get_network().block_all();
      cluster.run_for(duration);
      cluster.get_network().heal_partitions();
      cluster.run_for(2 * membership::kHeartbeatInterval + 2 * membership::kMaxExchangeDelay);
      EXPECT_GE(cluster.get_member(2).candidate_count, 1);
      uint32_t other_count = 0;
      for (NodeIndex node = 4; node < kNodeCount; ++node) {
        other_count += cluster.get_member(node).candidate_count;
      }
      EXPECT_EQ(other_count, 0);
    }
  }
}

// In each round the next 50 nodes below `end_node` pause for 2 s.
void pause_nodes_in_turn(MembershipCluster& cluster, NodeIndex end_node, Duration duration) {
  NodeIndex node = 0;
  for (Duration delay{}; delay < duration; delay += membership::kHeartbeatInterval) {
    for (int count = 0; count < 50; ++count, node = (node + 1) % end_node) {
      cluster.get_network().get_scheduler().schedule_task(
          delay, [&cluster, node] { cluster.get_process(node).pause_for(2s); });
    }
  }
}

TEST_P(ResidentMembershipTest, OverloadCausesFewViewsAndProlongsTheFailureTimeout) {
  for (const bool is_resident : {false, true}) {
    constexpr NodeIndex kLastNode = 1200;
    MembershipCluster cluster(kLastNode + 1, 8, GetParam(), is_resident);
    cluster.start_all();
    pause_nodes_in_turn(cluster, kLastNode, 12s);
    cluster.get_process(kLastNode).pause_for(6s);
    cluster.run_for(7s);
    EXPECT_LE(cluster.get_view().epoch, 5);
    expect_no_death(cluster);
    cluster.get_process(kLastNode).lose_machine();
    cluster.run_for(8s);
    EXPECT_EQ(cluster.get_view().dead_nodes, IndexSet::from_indexes({kLastNode}));
    EXPECT_EQ(cluster.get_violations(), std::vector<std::string>());
  }
}

TEST(OverloadedTreeTest, GetsViewsOnlyUntilTheDeadlineOfARankFailure) {
  constexpr NodeIndex kLastNode = 1200;
  MembershipCluster cluster(kLastNode + 1, 8, /*seed=*/0);
  cluster.start_all();
  pause_nodes_in_turn(cluster, kLastNode, 20s);
  cluster.run_for(6s);
  const uint64_t first_epoch = cluster.get_view().epoch;
  cluster.get_member(kLastNode).membership->record_rank_failure();
  cluster.run_for(membership::kDeliveryDeadline + 1s);
  const uint64_t last_epoch = cluster.get_view().epoch;
  EXPECT_GE(last_epoch - first_epoch, 5);
  EXPECT_LE(last_epoch - first_epoch, 9);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_view().epoch, last_epoch);
  expect_no_death(cluster);
}

// The delegates pause too.
TEST_P(ResidentMembershipTest, RepeatedPausesOfAllNodesCauseNoTimeout) {
  constexpr uint32_t kNodeCount = 200;
  constexpr Duration kPeriod = 3100ms;
  MembershipCluster cluster(kNodeCount, 8, GetParam());
  cluster.start_all();
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    for (Duration delay = cluster.get_network().draw_duration(kPeriod); delay < 20s;
         delay += kPeriod) {
      cluster.get_network().get_scheduler().schedule_task(
          delay, [&cluster, node] { cluster.get_process(node).pause_for(2800ms); });
    }
  }
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_view().dead_nodes.to_string(), "");
  EXPECT_EQ(cluster.get_fenced_nodes().to_string(), "");
  // An overload counts as a wait for a CPU, which the cluster does not know of.
  for (const std::string& violation : cluster.get_violations()) {
    EXPECT_TRUE(violation.ends_with("its lease was extended after it had expired")) << violation;
  }
}

// Each of 200 nodes runs for 0.2 s between pauses of 2.9 s. Returns those that have ended.
IndexSet run_with_short_gaps(uint64_t seed) {
  constexpr uint32_t kNodeCount = 200;
  constexpr Duration kPeriod = 3100ms;
  MembershipCluster cluster(kNodeCount, 8, seed);
  cluster.start_all();
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    for (Duration delay = cluster.get_network().draw_duration(kPeriod); delay < 10s;
         delay += kPeriod) {
      cluster.get_network().get_scheduler().schedule_task(
          delay, [&cluster, node] { cluster.get_process(node).pause_for(2900ms); });
    }
  }
  cluster.run_for(16s);
  return cluster.get_fenced_nodes();
}

// With these seeds a node ends unless the root probes it before its pause is over.
TEST(OverloadedTreeTest, NodeFindsAHeartbeatInAShortGap) {
  for (const uint64_t seed : {44, 90, 94, 135}) {
    EXPECT_EQ(run_with_short_gaps(seed).to_string(), "") << "seed " << seed;
  }
}

TEST(OverloadedTreeTest, ExpectedFailureShortGapsEndNoNode) {
  const IndexSet nodes = run_with_short_gaps(/*seed=*/3);
  ASSERT_FALSE(nodes.empty()) << "the known issue is fixed, so make this a regression test";
  GTEST_SKIP() << "known issue (docs/known-issues.md): nodes " << nodes.to_string() << " ended";
}

TEST_P(ResidentMembershipTest, OverloadOfAllProcessesCausesNoDeath) {
  for (const bool is_resident : {false, true}) {
    for (const Duration max_wait_time : {300ms, 1000ms, 2000ms, 4000ms}) {
      SCOPED_TRACE(max_wait_time / 1ms);
      MembershipCluster cluster(100, 8, GetParam(), is_resident);
      cluster.start_all();
      std::vector<NodeIndex> nodes = cluster.get_all_nodes().to_vector();
      nodes.push_back(kRootNode);
      run_with_overload(cluster, nodes, max_wait_time, 40s);
      cluster.run_for(15s);
      expect_no_death(cluster);
    }
  }
}

// The kernel makes a process wait in proportion to the CPU time that it has used.
TEST_P(ResidentMembershipTest, OverloadOfTheRootAloneCausesNoDeath) {
  for (const bool is_resident : {false, true}) {
    MembershipCluster cluster(100, 8, GetParam(), is_resident);
    cluster.start_all();
    run_with_overload(cluster, {kRootNode}, 6s, 40s);
    cluster.run_for(15s);
    expect_no_death(cluster);
  }
}

TEST_P(ResidentMembershipTest, OverloadedNodeWithoutARootEndsOnceItHasHadTheCpuForALease) {
  MembershipCluster cluster(4, 8, GetParam());
  cluster.start_all();
  cluster.get_process(kRootNode).lose_machine();
  run_with_overload(cluster, {0}, 1s, 5s);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_fenced_nodes(), IndexSet({1, 4}));
  cluster.run_for(cluster.get_member(0).cpu_wait_time);
  EXPECT_EQ(cluster.get_fenced_nodes(), cluster.get_all_nodes());
}

TEST_P(ResidentMembershipTest, TwoNodesThatRejectEachOtherOutlastAPauseOfTheRoot) {
  MembershipCluster cluster(2, 8, GetParam(), /*is_resident=*/true);
  cluster.get_network().reject_pair(0, 1);
  cluster.start_all();
  cluster.get_process(kRootNode).pause_for(600ms);
  cluster.run_for(10s);
  expect_no_death(cluster);
}

TEST_P(ResidentMembershipTest, NodeThatAdmitsOnePeerIsDeadOnlyAfterItsCrash) {
  for (const bool is_resident : {false, true}) {
    MembershipCluster cluster(8, 2, GetParam(), is_resident);
    cluster.start_all();
    for (const NodeIndex peer : {kRootNode, 0U, 2U, 3U, 4U, 5U, 6U}) {
      cluster.get_network().reject_pair(cluster.get_index(peer), 1);
    }
    cluster.run_for(2s);
    for (const NodeIndex paused_node : {1, 7}) {
      cluster.get_process(paused_node).pause_for(3s);
      cluster.run_for(10s);
      expect_no_death(cluster);
    }
    cluster.get_process(1).crash();
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_view().dead_nodes, IndexSet::from_indexes({1}));
  }
}

void reject_all_peers_but_one(MembershipCluster& cluster) {
  for (const NodeIndex peer : {kRootNode, 0U, 2U, 3U, 4U, 5U, 6U}) {
    cluster.get_network().reject_pair(cluster.get_index(peer), 1);
  }
}

TEST_P(ResidentMembershipTest, NodeThatAdmitsOnePeerMayBePausedWhenItsFirewallAppears) {
  MembershipCluster cluster(8, 2, GetParam(), /*is_resident=*/true);
  cluster.start_all();
  cluster.get_process(1).pause_for(3s);
  reject_all_peers_but_one(cluster);
  cluster.run_for(10s);
  expect_no_death(cluster);
}

TEST_P(ResidentMembershipTest, NodeThatOneOfManyReachesSurvives) {
  constexpr uint32_t kNodeCount = 200;
  MembershipCluster cluster(kNodeCount, 8, GetParam(), /*is_resident=*/true);
  cluster.start_all();
  const auto nodes = IndexSet::from_indexes({kNodeCount - 1});
  const auto relay = cluster.draw_nodes(1) - nodes;
  cluster.get_network().partition(nodes, IndexSet({0, kNodeCount + 1}) - nodes - relay);
  cluster.run_for(10s);
  expect_no_death(cluster);
}

// The pauses begin in different rounds, so the root considers the tree overloaded.
TEST_P(ResidentMembershipTest, NodeThatOneOfManyReachesSurvivesPausesOfOthers) {
  constexpr uint32_t kNodeCount = 200;
  constexpr NodeIndex kRelayNode = 143;
  for (const bool is_resident : {false, true}) {
    MembershipCluster cluster(kNodeCount, 8, GetParam(), is_resident);
    cluster.start_all();
    const auto nodes = IndexSet::from_indexes({kNodeCount - 1});
    for (uint32_t round = 0; round < 80; ++round) {
      if (round == 30) {
        cluster.get_network().partition(
            nodes, IndexSet({0, kNodeCount + 1}) - nodes - IndexSet::from_indexes({kRelayNode}));
      }
      cluster.get_process(7 * round % 32).pause_for(1800ms);
      cluster.run_for(membership::kHeartbeatInterval);
    }
    expect_no_death(cluster);
  }
}

TEST_P(ResidentMembershipTest, RelayedNodeSurvivesWhileOtherNodesAreDelegated) {
  constexpr uint32_t kNodeCount = 400;
  constexpr NodeIndex kRelayNode = 301;
  for (const bool is_resident : {false, true}) {
    MembershipCluster cluster(kNodeCount, 8, GetParam(), is_resident);
    cluster.start_all();
    const auto nodes = IndexSet::from_indexes({kNodeCount - 1});
    cluster.get_network().partition(
        nodes, IndexSet({0, kNodeCount + 1}) - nodes - IndexSet::from_indexes({kRelayNode}));
    cluster.run_for(5s);
    const IndexSet frozen_nodes =
        cluster.draw_nodes(150) - nodes - IndexSet::from_indexes({kRelayNode});
    for (const NodeIndex node : frozen_nodes.to_vector()) cluster.get_process(node).pause();
    cluster.run_for(10s);
    EXPECT_EQ(cluster.get_view().dead_nodes.to_string(), frozen_nodes.to_string());
    EXPECT_EQ(cluster.get_fenced_nodes().to_string(), "");
    EXPECT_EQ(cluster.get_violations(), std::vector<std::string>());
  }
}

// The failure timeout covers an outage only if that finds them probed.
TEST_P(ResidentMembershipTest, HiddenNodesAnswerBeforeTheyCountAsSilent) {
  MembershipCluster cluster(100, 2, GetParam(), /*is_resident=*/true);
  cluster.start_all();
  const IndexSet lost_nodes({50, 54});  // four generations
  for (const NodeIndex node : lost_nodes.to_vector()) cluster.get_process(node).lose_machine();
  for (Duration delay{}; delay < 2s; delay += 10ms) {
    cluster.run_for(10ms);
    ASSERT_EQ((cluster.get_root().get_silent_nodes() - lost_nodes).to_string(), "");
  }
}

TEST_P(ResidentMembershipTest, CrashCheckEndsWithTheLastRefusal) {
  MembershipCluster cluster(8, 2, GetParam(), /*is_resident=*/true);
  cluster.start_all();
  cluster.get_process(3).crash();
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_view().dead_nodes, IndexSet::from_indexes({3}));
}

TEST_P(ResidentMembershipTest, FewRoundTripsBetweenPausesRenewTheLeases) {
  for (const bool is_resident : {false, true}) {
    MembershipCluster cluster(4, 8, GetParam(), is_resident);
    cluster.start_all();
    for (int pause_index = 0; pause_index < 6; ++pause_index) {
      for (const NodeIndex node : {1, 2, 3}) cluster.get_process(node).pause_for(2800ms);
      cluster.run_for(2806ms);
    }
    cluster.run_for(10s);
    expect_no_death(cluster);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResidentMembershipTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace banyan::test
