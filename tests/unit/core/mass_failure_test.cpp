// Failure detection in large trees, with the CPU time and bandwidth of CostModel.
#include <gmock/gmock.h>

#include "support/membership_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRadix = 8;

enum class Fault : uint8_t { kFreeze, kCrash, kLoss };
enum class Pattern : uint8_t { kRandom, kContiguous, kTopmost };

struct Shape {
  uint32_t node_count;
  bool is_resident;
  uint32_t failed_percent;
  int cost_factor;  // multiplies the CPU time of packets and handshakes
};

IndexSet select_nodes(MembershipCluster& cluster, Pattern pattern, uint32_t count) {
  if (pattern == Pattern::kRandom) return cluster.draw_nodes(count);
  if (pattern == Pattern::kContiguous) return IndexSet({0, count});
  const Tree tree = cluster.get_tree();
  std::vector<NodeIndex> nodes = tree.get_children(kRootNode);
  for (size_t index = 0; nodes.size() < count; ++index) {
    std::ranges::copy(tree.get_children(nodes[index]), std::back_inserter(nodes));
  }
  IndexSet topmost_nodes;
  for (size_t index = 0; index < count; ++index) topmost_nodes.insert(nodes[index]);
  return topmost_nodes;
}

void inject_fault(MembershipCluster& cluster, Fault fault, const IndexSet& nodes) {
  for (const NodeIndex node : nodes.to_vector()) {
    SimulatedProcess& process = cluster.get_process(node);
    if (fault == Fault::kFreeze) process.pause();
    if (fault == Fault::kCrash) process.crash();
    if (fault == Fault::kLoss) process.lose_machine();
  }
}

void expect_only_deaths(MembershipCluster& cluster, const IndexSet& nodes) {
  EXPECT_EQ((cluster.get_view().dead_nodes - nodes).size(), 0);
  EXPECT_EQ((nodes - cluster.get_view().dead_nodes).size(), 0);
  EXPECT_EQ((cluster.get_fenced_nodes() - nodes).size(), 0);
  EXPECT_THAT(cluster.get_violations(), testing::IsEmpty());
}

using MassFailureTest = testing::TestWithParam<std::tuple<Shape, Fault, Pattern>>;

TEST_P(MassFailureTest, OnlyFailedNodesDie) {
  const auto [shape, fault, pattern] = GetParam();
  MembershipCluster cluster(shape.node_count, kRadix, /*seed=*/1, shape.is_resident);
  cluster.start_all();
  CostModel& costs = cluster.get_network().get_conditions().costs.emplace();
  costs.packet_time *= shape.cost_factor;
  costs.connection_time *= shape.cost_factor;
  const IndexSet nodes =
      select_nodes(cluster, pattern, shape.node_count * shape.failed_percent / 100);
  const TimePoint failure_time = cluster.get_time();
  inject_fault(cluster, fault, nodes);
  cluster.run_for(6s);
  const ProcessCounters root_counters = cluster.get_process(kRootNode).get_counters();
  const Duration latency = cluster.get_detection_time(nodes) - failure_time;
  RecordProperty("detection_ms", static_cast<int>(latency / 1ms));
  RecordProperty("root_cpu_ms", static_cast<int>(root_counters.cpu_time / 1ms));
  RecordProperty("root_link_count", static_cast<int>(root_counters.links_opened));
  EXPECT_LT(latency / 1ms, 6000);
  // Per round, whatever the node count. A refused dial costs no handshake.
  EXPECT_LE(root_counters.links_opened / 30, fault == Fault::kCrash ? 512 : 128);
  cluster.run_for(7s);
  expect_only_deaths(cluster, nodes);
}

auto combine_with_faults(const std::vector<Shape>& shapes) {
  return testing::Combine(
      testing::ValuesIn(shapes), testing::Values(Fault::kFreeze, Fault::kCrash, Fault::kLoss),
      testing::Values(Pattern::kRandom, Pattern::kContiguous, Pattern::kTopmost));
}

INSTANTIATE_TEST_SUITE_P(Small, MassFailureTest, combine_with_faults({{400, false, 75, 3}}));
INSTANTIATE_TEST_SUITE_P(Large, MassFailureTest,
                         combine_with_faults({{2000, false, 90, 3}, {2000, true, 49, 2}}));

INSTANTIATE_TEST_SUITE_P(
    LargestTree, MassFailureTest,
    testing::Values(std::tuple{Shape{16000, false, 90, 1}, Fault::kFreeze, Pattern::kTopmost},
                    std::tuple{Shape{16000, false, 90, 1}, Fault::kCrash, Pattern::kContiguous}));

// The first failures start a search, and the later ones take all of its delegates.
void expect_single_survivor(Fault fault) {
  constexpr uint32_t kNodeCount = 2000;
  constexpr uint32_t kStepCount = 40;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    MembershipCluster cluster(kNodeCount, kRadix, seed);
    cluster.start_all();
    const IndexSet nodes = cluster.draw_nodes(kNodeCount - 1);
    std::vector<IndexSet> nodes_by_step(kStepCount);
    for (const NodeIndex node : nodes.to_vector()) nodes_by_step[node % kStepCount].insert(node);
    for (const IndexSet& step_nodes : nodes_by_step) {
      inject_fault(cluster, fault, step_nodes);
      cluster.run_for(15ms);
    }
    cluster.run_for(10s);
    expect_only_deaths(cluster, nodes);
  }
}

TEST(GradualMassFailureTest, SurvivorOfFreezesIsFound) { expect_single_survivor(Fault::kFreeze); }

TEST(GradualMassFailureTest, SurvivorOfCrashesIsFound) { expect_single_survivor(Fault::kCrash); }

// The loss of all delegates' machines looks like an outage.
TEST(GradualMassFailureTest, SurvivorOfLostMachinesIsFound) {
  expect_single_survivor(Fault::kLoss);
}

// The survivors are hidden among more silent nodes than the root probes itself.
TEST(ResidentMassFailureTest, SurvivorsOutlastABlackoutAtAnyMoment) {
  for (Duration delay = 100ms; delay < 1500ms; delay += 130ms) {
    MembershipCluster cluster(/*node_count=*/1000, kRadix, /*seed=*/1, /*is_resident=*/true);
    cluster.start_all();
    const IndexSet nodes = select_nodes(cluster, Pattern::kTopmost, 400);
    inject_fault(cluster, Fault::kLoss, nodes);
    cluster.run_for(delay);
    cluster.get_network().block_all();
    cluster.run_for(3s);
    cluster.get_network().heal_partitions();
    cluster.run_for(4s);
    SCOPED_TRACE(delay / 1ms);
    expect_only_deaths(cluster, nodes);
  }
}

// The delay is that of a first contact with about 120 new peers on the test VMs.
TEST(SlowMassFailureTest, SurvivorsOutlastABlackoutAtAnyMomentOfTheSearch) {
  for (const auto& [is_resident, failed_count] : {std::pair{false, 900U}, std::pair{true, 490U}}) {
    for (Duration delay = 100ms; delay < 2500ms; delay += 400ms) {
      SCOPED_TRACE(testing::Message() << failed_count << " nodes, " << delay / 1ms << " ms");
      MembershipCluster cluster(/*node_count=*/1000, kRadix, /*seed=*/1, is_resident);
      cluster.start_all();
      cluster.get_network().get_conditions().connect_delay = 550ms;
      const IndexSet nodes = select_nodes(cluster, Pattern::kRandom, failed_count);
      const TimePoint failure_time = cluster.get_time();
      inject_fault(cluster, Fault::kFreeze, nodes);
      cluster.run_for(delay);
      cluster.get_network().block_all();
      cluster.run_for(3s);
      cluster.get_network().heal_partitions();
      cluster.run_for(9s - delay);
      expect_only_deaths(cluster, nodes);
      EXPECT_LT((cluster.get_detection_time(nodes) - failure_time) / 1ms, 9000);
    }
  }
}

using PathSearchTest = testing::TestWithParam<uint32_t>;

TEST_P(PathSearchTest, NodeThatOneOtherReachesSurvives) {
  const uint32_t node_count = GetParam();
  MembershipCluster cluster(node_count, kRadix, /*seed=*/1, /*is_resident=*/true);
  cluster.start_all();
  cluster.get_network().get_conditions().costs.emplace();
  // Each has another relay, and those have all turns.
  for (NodeIndex index = 0; index < 12; ++index) {
    const auto nodes = IndexSet::from_indexes({node_count - 1 - index * (node_count / 40)});
    const auto relay = IndexSet::from_indexes({node_count / 2 + index});
    cluster.get_network().partition(nodes, IndexSet({0, node_count + 1}) - nodes - relay);
  }
  cluster.run_for(9s);
  expect_only_deaths(cluster, {});
}

TEST_P(PathSearchTest, NodeThatReturnsFromTheLongestOutageMeetsFewHandshakes) {
  MembershipCluster cluster(GetParam(), kRadix, /*seed=*/1, /*is_resident=*/true);
  cluster.start_all();
  cluster.get_network().get_conditions().costs.emplace();
  const NodeIndex node = GetParam() - 1;
  cluster.get_network().isolate_process(node);
  cluster.run_for(membership::kMaxOutage + membership::kArpInterval);
  cluster.get_network().heal_partitions();
  cluster.run_for(2s);
  expect_only_deaths(cluster, {});
  const uint64_t link_count = cluster.get_process(node).get_counters().links_accepted;
  RecordProperty("accepted_link_count", static_cast<int>(link_count));
  EXPECT_LE(link_count, 256);
}

INSTANTIATE_TEST_SUITE_P(Large, PathSearchTest, testing::Values(2000));
INSTANTIATE_TEST_SUITE_P(LargestTree, PathSearchTest, testing::Values(16000));

TEST(ResidentMassFailureTest, PauseOfTheRootMakesFewNodesDial) {
  constexpr uint32_t kNodeCount = 2000;
  MembershipCluster cluster(kNodeCount, kRadix, /*seed=*/1, /*is_resident=*/true);
  cluster.start_all();
  cluster.get_process(kRootNode).pause_for(6s);
  cluster.run_for(7s);
  EXPECT_LE(cluster.sum_counter(&ProcessCounters::links_opened) - kNodeCount, 256);
  expect_only_deaths(cluster, {});
}

TEST(ResidentMassFailureTest, CandidateStartsAlthoughAllFirstHostsAreLost) {
  constexpr uint32_t kNodeCount = 1000;
  // The nodes that dial during a short pause of the root include those hosts.
  MembershipCluster cluster(kNodeCount, kRadix, /*seed=*/1, /*is_resident=*/true);
  cluster.start_all();
  cluster.get_process(kRootNode).pause_for(700ms);
  cluster.run_for(5s);
  IndexSet nodes({0, 16});
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (cluster.get_process(node).get_counters().links_opened >
        cluster.get_tree().get_children(node).size()) {
      nodes.insert(node);
    }
  }
  inject_fault(cluster, Fault::kLoss, nodes);
  cluster.get_process(kRootNode).lose_machine();
  const auto count_candidates = [&] {
    uint32_t count = 0;
    for (const NodeIndex node : (cluster.get_all_nodes() - nodes).to_vector()) {
      count += cluster.get_member(node).candidate_count;
    }
    return count;
  };
  cluster.run_for(3s);
  ASSERT_EQ(count_candidates(), 0);
  cluster.run_for(2s);
  EXPECT_GT(count_candidates(), 0);
}

}  // namespace
}  // namespace banyan::test
