// Scripted fault scenarios. Times are virtual, so the deadlines do not depend on the machine.
#include <gmock/gmock.h>

#include "support/membership_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

struct Shape {
  uint32_t node_count;
  uint32_t radix;
};

class MembershipTest : public testing::TestWithParam<std::tuple<Shape, int>>,
                       public MembershipCluster {
 protected:
  MembershipTest()
      : MembershipCluster(get_shape().node_count, get_shape().radix, std::get<int>(GetParam())) {}

  void SetUp() override { start_all(); }
  void TearDown() override { EXPECT_THAT(get_violations(), testing::IsEmpty()); }

  static Shape get_shape() { return std::get<Shape>(GetParam()); }
  NodeIndex get_leaf() const { return get_node_count() - 1; }
  IndexSet get_rack() const { return IndexSet({0, get_node_count() / 5}); }
  IndexSet get_other_processes(const IndexSet& nodes) const {
    return IndexSet({0, get_node_count() + 1}) - nodes;
  }
  IndexSet get_suspects() { return get_root().get_suspects(); }
  uint64_t count_opened_links() { return sum_counter(&ProcessCounters::links_opened); }

  void crash_nodes(const IndexSet& nodes) {
    for (const NodeIndex node : nodes.to_vector()) get_process(node).crash();
  }
  void lose_machines(const IndexSet& nodes) {
    for (const NodeIndex node : nodes.to_vector()) get_process(node).lose_machine();
  }

  // Expects that exactly `nodes`, which have just failed, become known as dead within `timeout`.
  void expect_deaths(const IndexSet& nodes, Duration timeout) {
    const TimePoint failure_time = get_time();
    const IndexSet expected = get_view().dead_nodes | nodes;
    run_for(timeout);
    const Duration latency = get_detection_time(nodes) - failure_time;
    EXPECT_LT(latency.count(), timeout.count());
    RecordProperty("detection_ms", static_cast<int>(latency / 1ms));
    RecordProperty("view_count", static_cast<int>(get_view().epoch));
    expect_final_dead_nodes(expected);
    for (const NodeIndex node : (get_all_nodes() - expected).to_vector()) {
      ASSERT_GT(get_member(node).lease_valid_until, get_time()) << "node " << node;
    }
  }

  void expect_final_dead_nodes(const IndexSet& expected) {
    run_for(9s);
    EXPECT_EQ(get_view().dead_nodes.to_string(), expected.to_string());
    EXPECT_EQ((get_fenced_nodes() - expected).to_string(), "");
    EXPECT_EQ(get_member(kRootNode).membership ? get_suspects().to_string() : "", "");
  }

  void expect_crashes_detected(const IndexSet& nodes, Duration timeout) {
    crash_nodes(nodes);
    expect_deaths(nodes, timeout);
  }

  void expect_losses_detected(const IndexSet& nodes) {
    lose_machines(nodes);
    expect_deaths(nodes, 7s);
  }

  void expect_fenced_out(const IndexSet& nodes, FencingReason reason) {
    for (const NodeIndex node : nodes.to_vector()) {
      ASSERT_EQ(get_member(node).fencing_reason, reason) << "node " << node;
    }
  }

  void pause_repeatedly(const IndexSet& nodes) {
    for (const Duration running_time : {2000ms, 700ms, 100ms, 100ms, 100ms}) {
      for (const NodeIndex node : nodes.to_vector()) get_process(node).pause_for(3s);
      run_for(3s + running_time);
    }
  }
};

// These scenarios also run at 2,000 and 16,000 nodes.
using MembershipScaleTest = MembershipTest;

class MembershipStartupTest : public MembershipTest {
  void SetUp() override {}
};

TEST_P(MembershipTest, LastAnswerTimeShortlyPrecedesALoss) {
  const IndexSet nodes = IndexSet::from_indexes({get_leaf()});
  run_for(1s);
  const TimePoint failure_time = get_process(kRootNode).get_time();
  lose_machines(nodes);
  run_for(6s);
  ASSERT_TRUE(get_view().dead_nodes.contains(nodes));
  const TimePoint time = get_root().find_last_answer_time(nodes).value_or(TimePoint::max());
  EXPECT_LE(time, failure_time);
  EXPECT_GT(time, failure_time - 400ms);
}

TEST_P(MembershipTest, IdleTreeSendsOneHeartbeatAndOneAnswerPerLinkAndRound) {
  run_for(3s);
  const uint64_t frame_count = sum_counter(&ProcessCounters::frames_sent);
  run_for(20s);
  EXPECT_EQ(sum_counter(&ProcessCounters::frames_sent) - frame_count, 100 * 2 * get_node_count());
  EXPECT_EQ(count_opened_links(), get_node_count());
  EXPECT_EQ(get_process(kRootNode).get_open_link_count(), get_shape().radix);
  EXPECT_EQ(get_view().epoch, 0);
}

TEST_P(MembershipTest, LeafCrashes) {
  expect_crashes_detected(IndexSet::from_indexes({get_leaf()}), 150ms);
}

TEST_P(MembershipTest, InteriorNodeCrashes) {
  expect_crashes_detected(IndexSet::from_indexes({0}), 150ms);
  EXPECT_EQ(get_view().epoch, 1);
}

TEST_P(MembershipTest, RackCrashes) { expect_crashes_detected(get_rack(), 1s); }

TEST_P(MembershipTest, TenPercentCrash) {
  expect_crashes_detected(draw_nodes(get_node_count() / 10), 1s);
}

TEST_P(MembershipTest, LeafIsLost) { expect_losses_detected(IndexSet::from_indexes({get_leaf()})); }

TEST_P(MembershipTest, InteriorNodeIsLost) { expect_losses_detected(IndexSet::from_indexes({0})); }

TEST_P(MembershipTest, ThreeGenerationsAreLost) { expect_losses_detected(IndexSet({0, 3})); }

TEST_P(MembershipTest, AlternateGenerationsAreLost) {
  expect_losses_detected(IndexSet::from_indexes({0, 2, 4}));
}

TEST_P(MembershipTest, RackIsLost) { expect_losses_detected(get_rack()); }

TEST_P(MembershipScaleTest, TenPercentAreLost) {
  expect_losses_detected(draw_nodes(get_node_count() / 10));
}

TEST_P(MembershipScaleTest, AllNodesButOneAreLost) {
  expect_losses_detected(get_all_nodes() - draw_nodes(1));
}

TEST_P(MembershipTest, ChildrenOfTheRootAreLostJustBeforeADeclaration) {
  const auto first_nodes = IndexSet::from_indexes({get_leaf()});
  const TimePoint failure_time = get_time();
  lose_machines(first_nodes);
  run_for(4350ms);
  IndexSet second_nodes;
  for (const NodeIndex node : get_tree().get_children(kRootNode)) second_nodes.insert(node);
  lose_machines(second_nodes);
  expect_deaths(first_nodes | second_nodes, 7s);
  EXPECT_LT(get_detection_time(first_nodes), failure_time + 10s);
}

TEST_P(MembershipScaleTest, AncestorsAreLostInConsecutiveRounds) {
  const Tree tree = get_tree();
  NodeIndex leaf = 0;
  while (!tree.get_children(leaf).empty()) leaf = tree.get_children(leaf).front();
  const uint64_t& frame_count = get_process(leaf).get_counters().frames_sent;
  for (const uint64_t initial_count = frame_count; frame_count == initial_count;) run_for(10ms);
  // Each node is lost after it has answered a round, and before its child's answer is overdue.
  run_for(200ms);
  const TimePoint failure_time = get_time();
  IndexSet lost_nodes;
  for (NodeIndex node = leaf; node != kRootNode; node = tree.get_parent(node)) {
    get_process(node).lose_machine();
    lost_nodes.insert(node);
    run_for(1s);
  }
  expect_final_dead_nodes(lost_nodes);
  Duration max_latency{};
  TimePoint loss_time = failure_time;
  for (NodeIndex node = leaf; node != kRootNode; node = tree.get_parent(node), loss_time += 1s) {
    max_latency =
        std::max(max_latency, get_detection_time(IndexSet::from_indexes({node})) - loss_time);
  }
  RecordProperty("detection_ms", static_cast<int>(max_latency / 1ms));
  EXPECT_LT(max_latency / 1ms, 10000);
}

// Each fault comes just before the previous one would be noticed.
TEST_P(MembershipTest, ParentHidesAFailureUntilTheRootPauses) {
  const NodeIndex node = get_tree().get_children(0).back();
  const uint64_t& frame_count = get_process(get_leaf()).get_counters().frames_sent;
  for (const uint64_t initial_count = frame_count; frame_count == initial_count;) run_for(1ms);
  run_for(10ms);
  auto& scheduler = get_network().get_scheduler();
  scheduler.schedule_task(1470ms, [this] { get_process(0).lose_machine(); });
  scheduler.schedule_task(2470ms, [this] { get_process(kRootNode).pause_for(3s); });
  lose_machines(IndexSet::from_indexes({node}));
  expect_deaths(IndexSet::from_indexes({0, node}), 9600ms);
}

TEST_P(MembershipTest, RejectedLinksCauseNoDeathAndHideNoCrash) {
  for (const NodeIndex node : {NodeIndex{0}, get_leaf()}) {
    get_network().reject_pair(get_index(get_tree().get_parent(node)), node);
    expect_final_dead_nodes({});
    get_process(node).pause_for(3s);
    expect_final_dead_nodes({});
  }
  expect_crashes_detected(IndexSet::from_indexes({0, get_leaf()}), 1s);
}

TEST_P(MembershipTest, RejectedLinkToTheOnlyChildOfTheRootCausesNoDeath) {
  const IndexSet other_subtrees = get_all_nodes() - IndexSet(get_tree().get_subtree(0));
  expect_crashes_detected(other_subtrees, 1s);
  get_network().reject_pair(get_index(kRootNode), 0);
  expect_final_dead_nodes(other_subtrees);
}

TEST_P(MembershipScaleTest, BlackoutOpensABoundedNumberOfLinksAtTheRoot) {
  get_network().block_all();
  size_t max_link_count = 0;
  for (int step = 0; step < 400; ++step) {
    run_for(10ms);
    max_link_count = std::max(max_link_count, get_process(kRootNode).get_open_link_count());
  }
  RecordProperty("max_link_count", static_cast<int>(max_link_count));
  EXPECT_LE(max_link_count, 4096 + 4 * get_shape().radix);
}

// The few survivors are hidden among more silent nodes than the root probes in one round.
TEST(MembershipMassFailureTest, SurvivorsOutlastABlackoutAtAnyMoment) {
  for (const Duration delay : {0ms, 500ms, 900ms, 1100ms, 1500ms, 3000ms}) {
    MembershipCluster cluster(/*node_count=*/1000, /*radix=*/8, /*seed=*/1);
    cluster.start_all();
    const IndexSet nodes = IndexSet({0, 750}) - cluster.draw_nodes(50);
    for (const NodeIndex node : nodes.to_vector()) cluster.get_process(node).lose_machine();
    cluster.run_for(delay);
    cluster.get_network().block_all();
    cluster.run_for(3s);
    cluster.get_network().heal_partitions();
    cluster.run_for(3s);
    EXPECT_EQ((cluster.get_view().dead_nodes - nodes).to_string(), "") << delay / 1ms << " ms";
    EXPECT_TRUE(cluster.get_view().dead_nodes.contains(nodes));
    EXPECT_THAT(cluster.get_violations(), testing::IsEmpty());
  }
}

TEST_P(MembershipTest, RootPausesDuringDetection) {
  lose_machines(get_rack());
  get_network().get_scheduler().schedule_task(get_network().draw_duration(5s),
                                              [this] { get_process(kRootNode).pause_for(3s); });
  expect_deaths(get_rack(), 10s);
}

TEST_P(MembershipTest, ViewReachesTheSubtreeOfSilentNodes) {
  lose_machines(IndexSet({0, 3}));
  get_process(get_leaf()).crash();
  run_for(1500ms);
  EXPECT_LE(get_detection_time(IndexSet::from_indexes({get_leaf()})), get_time());
}

TEST_P(MembershipTest, PausedInteriorNodeIsBypassedOnceAndRestored) {
  get_process(0).pause_for(3s);
  run_for(1900ms);
  EXPECT_EQ(get_view().bypassed_nodes.to_string(), "0");
  EXPECT_EQ(get_suspects().to_string(), "0");
  run_for(2s);
  pause_repeatedly(IndexSet::from_indexes({0}));
  EXPECT_EQ(get_view().epoch, 1);
  run_for(32s);
  EXPECT_EQ(get_view(), View{.epoch = 2});
}

TEST_P(MembershipTest, PausedLeafChangesNoView) {
  pause_repeatedly(IndexSet::from_indexes({get_leaf()}));
  expect_final_dead_nodes({});
  EXPECT_EQ(get_view().epoch, 0);
  EXPECT_LT(count_opened_links() - get_node_count(), 5 * 20);
}

TEST_P(MembershipTest, FivePercentPauseRepeatedly) {
  pause_repeatedly(draw_nodes(get_node_count() / 20));
  expect_final_dead_nodes({});
}

TEST_P(MembershipTest, PausedRootCausesNoConnection) {
  pause_repeatedly(IndexSet::from_indexes({kRootNode}));
  expect_final_dead_nodes({});
  EXPECT_EQ(get_view().epoch, 0);
  EXPECT_EQ(count_opened_links(), get_node_count());
}

TEST_P(MembershipTest, AllProcessesPauseTogether) {
  pause_repeatedly(get_other_processes({}));
  expect_final_dead_nodes({});
}

TEST_P(MembershipScaleTest, BlackoutCausesNoDeath) {
  get_network().block_all();
  run_for(3s);
  get_network().heal_partitions();
  expect_final_dead_nodes({});
  EXPECT_EQ(get_process(kRootNode).get_open_link_count(), get_shape().radix);
}

TEST_P(MembershipTest, ConfirmationBetweenTwoOutagesPreventsADeath) {
  get_network().isolate_process(get_leaf());
  run_for(3s);
  get_root().record_confirmation(get_all_nodes(), get_process(kRootNode).get_time() - 10ms, [] {});
  run_for(3s);
  get_network().heal_partitions();
  expect_final_dead_nodes({});
}

TEST_P(MembershipTest, DelayedConfirmationDefersNoDeath) {
  const TimePoint request_time = get_process(kRootNode).get_time();
  const auto nodes = IndexSet::from_indexes({get_leaf()});
  get_network().get_scheduler().schedule_task(
      3s, [&] { get_root().record_confirmation(nodes, request_time, [] {}); });
  lose_machines(nodes);
  expect_deaths(nodes, 4700ms);
}

TEST_P(MembershipTest, PacketLossCausesNoDeath) {
  get_network().get_conditions().loss_probability = 0.01;
  run_for(60s);
  get_network().get_conditions().loss_probability = 0;
  expect_final_dead_nodes({});
}

TEST_P(MembershipTest, HealthySubtreeSurvivesWhenConnectingTakesSeconds) {
  get_network().get_conditions().delay = 300ms;
  run_for(10s);
  get_process(0).lose_machine();
  run_for(15s);
  get_network().get_conditions() = {};
  expect_final_dead_nodes(IndexSet::from_indexes({0}));
}

TEST_P(MembershipTest, ResetLinksChangeNoView) {
  for (NodeIndex node = 0; node < get_node_count(); ++node) get_network().reset_links(node);
  expect_final_dead_nodes({});
  EXPECT_EQ(get_view().epoch, 0);
}

TEST_P(MembershipTest, BlackholedLinksChangeNoViewAndHideNoCrash) {
  get_network().block_pair(get_index(kRootNode), 0);
  get_network().block_pair(get_tree().get_parent(get_leaf()), get_leaf());
  run_for(30s);
  expect_final_dead_nodes({});
  EXPECT_EQ(get_view().epoch, 0);
  expect_crashes_detected(IndexSet::from_indexes({2}), 150ms);
}

TEST_P(MembershipTest, NodeThatOnlyTheLastQuarterReachesSurvives) {
  const NodeIndex first_helper = get_node_count() * 3 / 4;
  get_network().block_pair(get_index(kRootNode), 1);
  for (NodeIndex node = 0; node < first_helper; ++node) {
    if (node != 1) get_network().block_pair(node, 1);
  }
  run_for(20s);
  expect_final_dead_nodes({});
}

TEST_P(MembershipTest, CrashOfTheSecondNodeDoesNotConfirmARejectedPathToTheRoot) {
  const IndexSet crashed_nodes = IndexSet({1, 3});
  crash_nodes(crashed_nodes);
  get_network().reject_pair(get_index(kRootNode), 0);
  expect_final_dead_nodes(crashed_nodes);
}

TEST_P(MembershipTest, AllLinksOfTheRootAreBlackholed) {
  for (const NodeIndex node : get_tree().get_children(kRootNode)) {
    get_network().block_pair(get_index(kRootNode), node);
  }
  run_for(45s);
  expect_final_dead_nodes({});
}

TEST_P(MembershipTest, NodeThatCannotSendEnds) {
  const auto nodes = IndexSet::from_indexes({0, get_leaf()});
  get_network().block_one_way(nodes, get_other_processes(nodes));
  expect_deaths(nodes, 7s);
  EXPECT_EQ(get_fenced_nodes(), nodes);
}

TEST_P(MembershipTest, NodeThatCannotReceiveEnds) {
  const auto nodes = IndexSet::from_indexes({0, get_leaf()});
  get_network().block_one_way(get_other_processes(nodes), nodes);
  expect_deaths(nodes, 7s);
  expect_fenced_out(nodes, FencingReason::kLeaseExpired);
}

TEST_P(MembershipTest, PartitionedSideEndsWhenItsLeaseExpires) {
  get_network().partition(get_rack(), get_other_processes(get_rack()));
  get_network().get_scheduler().schedule_task(
      8s, [this] { expect_fenced_out(get_rack(), FencingReason::kLeaseExpired); });
  expect_deaths(get_rack(), 7s);
}

TEST_P(MembershipTest, NodeThatResumesAfterItsDeclarationIsTold) {
  const auto nodes = IndexSet::from_indexes({0, get_leaf()});
  for (const NodeIndex node : nodes.to_vector()) get_process(node).pause_for(6s);
  expect_deaths(nodes, 6s);
  expect_fenced_out(nodes, FencingReason::kDeclaredDead);
}

TEST_P(MembershipTest, BufferedHeartbeatsDoNotRenewTheLease) {
  const TimePoint pause_time = get_time();
  get_process(get_leaf()).pause_for(6500ms);
  run_for(4s);
  get_network().isolate_process(get_leaf());
  run_for(5s);
  EXPECT_LE(get_member(get_leaf()).lease_deadline, pause_time + 9s);
  // The watchdog ends or stops the ranks at lease_deadline. The daemon waits for a renewal.
  run_for(pause_time + 6500ms + SuspensionGrace::kDuration + 10ms - get_time());
  EXPECT_LE(get_member(get_leaf()).lease_deadline, pause_time + 9s);
  EXPECT_EQ(get_member(get_leaf()).fencing_reason, FencingReason::kLeaseExpired);
}

TEST_P(MembershipTest, RootCrashEndsAllNodes) {
  get_process(kRootNode).crash();
  run_for(50ms);
  expect_fenced_out(get_all_nodes(), FencingReason::kRootCrashed);
}

TEST_P(MembershipTest, RootCrashEndsTheSubtreeOfACrashedNode) {
  crash_nodes(IndexSet::from_indexes({0, kRootNode}));
  run_for(600ms);
  expect_fenced_out(IndexSet({1, get_node_count()}), FencingReason::kRootCrashed);
}

TEST_P(MembershipTest, FrozenRootEndsAllNodesWithoutAConnectionStorm) {
  get_process(kRootNode).pause();
  run_for(8s);
  expect_fenced_out(get_all_nodes(), FencingReason::kLeaseExpired);
  EXPECT_EQ(get_process(kRootNode).get_counters().links_accepted, 0);
}

TEST_P(MembershipTest, ShutdownInAnyOrderCausesNoViewAndFewConnections) {
  get_member(kRootNode).membership.reset();
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    get_process(node).schedule_task(get_network().draw_duration(200ms), [this, node] {
      get_member(node).membership.reset();
      get_process(node).crash();
    });
  }
  expect_final_dead_nodes({});
  EXPECT_LE(count_opened_links(), 2 * get_node_count());
}

TEST_P(MembershipTest, ViewPassesABlackholedLink) {
  get_network().block_pair(get_index(kRootNode), 0);
  const auto nodes = IndexSet::from_indexes({get_leaf()});
  expect_crashes_detected(nodes, 700ms);
  EXPECT_LE(get_detection_time(1, nodes), get_detection_time(0, nodes) + 5ms);
}

TEST_P(MembershipTest, ViewFromTheMeshFencesOutADeadNode) {
  get_member(0).membership->install_view({1, IndexSet::from_indexes({0})});
  EXPECT_EQ(get_member(0).fencing_reason, FencingReason::kDeclaredDead);
}

TEST_P(MembershipStartupTest, LateNodesAreSlowRatherThanDead) {
  start_member(kRootNode);
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    get_process(node).schedule_task(get_network().draw_duration(20s),
                                    [this, node] { start_member(node); });
  }
  run_for(20s);
  get_member(kRootNode).membership->end_startup();
  expect_final_dead_nodes({});
  EXPECT_EQ(get_view().epoch, 0);
}

TEST_P(MembershipStartupTest, SilenceCountsOnlyAfterStartupButACrashAtOnce) {
  start_member(kRootNode);
  for (NodeIndex node = 2; node < get_node_count(); ++node) start_member(node);
  get_process(0).crash();
  get_process(1).lose_machine();
  run_for(20s);
  EXPECT_EQ(get_view().dead_nodes.to_string(), "0");
  get_member(kRootNode).membership->end_startup();
  expect_deaths(IndexSet::from_indexes({1}), 7s);
}

TEST_P(MembershipStartupTest, CrashesBeforeTheFirstHeartbeatAreKnownWithinOneSecond) {
  for (NodeIndex node = 0; node < get_node_count(); ++node) start_member(node);
  const IndexSet nodes = get_all_nodes() - IndexSet::from_indexes({3});
  crash_nodes(nodes);
  start_member(kRootNode);
  get_member(kRootNode).membership->end_startup();
  expect_deaths(nodes, 1s);
}

TEST_P(MembershipStartupTest, NodeThatNeverAnswersIsTheOnlySuspect) {
  start_member(kRootNode);
  for (NodeIndex node = 1; node < get_node_count(); ++node) start_member(node);
  run_for(500ms);
  EXPECT_EQ(get_suspects().to_string(), "0");
}

TEST_P(MembershipStartupTest, FirstLeaseExpiresWithoutARoot) {
  for (NodeIndex node = 0; node < get_node_count(); ++node) start_member(node);
  run_for(membership::kFirstLeaseDuration - 1ms);
  EXPECT_TRUE(get_fenced_nodes().empty());
  run_for(1ms);
  expect_fenced_out(get_all_nodes(), FencingReason::kLeaseExpired);
}

std::string format_parameters(const testing::TestParamInfo<std::tuple<Shape, int>>& info) {
  const auto [shape, seed] = info.param;
  return "nodes" + std::to_string(shape.node_count) + "_radix" + std::to_string(shape.radix) +
         "_seed" + std::to_string(seed);
}

auto get_small_parameters() {
  return testing::Combine(testing::Values(Shape{62, 2}, Shape{320, 16}), testing::Range(1, 5));
}

INSTANTIATE_TEST_SUITE_P(Small, MembershipTest, get_small_parameters(), format_parameters);
INSTANTIATE_TEST_SUITE_P(Small, MembershipScaleTest, get_small_parameters(), format_parameters);
INSTANTIATE_TEST_SUITE_P(Small, MembershipStartupTest, get_small_parameters(), format_parameters);
INSTANTIATE_TEST_SUITE_P(Large, MembershipTest,
                         testing::Combine(testing::Values(Shape{2000, 16}), testing::Values(1)),
                         format_parameters);
INSTANTIATE_TEST_SUITE_P(Large, MembershipScaleTest,
                         testing::Combine(testing::Values(Shape{2000, 2}, Shape{16000, 16}),
                                          testing::Values(1)),
                         format_parameters);

// The root pauses before it probes the leaf, and the leaf is paused when its last lease from the
// parent expires.
TEST(MembershipLeaseRelayTest, GrandparentExtendsTheLeaseDuringARootPause) {
  constexpr NodeIndex kLeaf = 23;
  MembershipCluster cluster(/*node_count=*/24, /*radix=*/3, /*seed=*/1);
  cluster.start_all();
  const NodeIndex parent = cluster.get_tree().get_parent(kLeaf);
  cluster.run_for(1s - cluster.get_time().time_since_epoch() % 1s);  // to the start of a round
  auto& scheduler = cluster.get_network().get_scheduler();
  const auto schedule_pause = [&](NodeIndex node, Duration delay) {
    scheduler.schedule_task(delay, [&, node] { cluster.get_process(node).pause(); });
    scheduler.schedule_task(delay + 3s, [&, node] { cluster.get_process(node).resume(); });
  };
  scheduler.schedule_task(600ms, [&] { cluster.get_process(parent).lose_machine(); });
  schedule_pause(cluster.get_tree().get_parent(parent), 1200ms);
  schedule_pause(kRootNode, 2300ms);
  schedule_pause(kLeaf, 5200ms);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_view().dead_nodes.to_string(), std::to_string(parent));
  EXPECT_THAT(cluster.get_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace banyan::test
