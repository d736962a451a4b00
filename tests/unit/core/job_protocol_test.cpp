#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "core/coordinator/job_coordinator.hpp"
#include "core/job/job_runner.hpp"
#include "support/simulated_mesh.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr JobId kJobId = 7;
constexpr uint32_t kNodeCount = 9;

// A node with one rank, whose number is the node's index.
class TestNode : public RankHost {
 public:
  TestNode(Mesh& mesh, Duration step_delay)
      : step_delay(step_delay),
        job_table(mesh.get_self()),
        tree(mesh),
        runner(tree, job_table, [] { return wire::Statistics(1, 0, 0, 0, 0); }) {
    runner.set_rank_host(*this);
  }

  void prepare_job(const Job& /*job*/, Completion completion) override {
    tree.mesh.get_scheduler().schedule_task(step_delay, [this, completion] {
      if (job_table.find_job(kJobId) != nullptr) completion(std::nullopt);
    });
  }
  void start_ranks(const Job& job, Completion completion) override {
    ++start_count;
    is_running = true;
    prepare_job(job, std::move(completion));
  }
  void signal_ranks(JobId /*job_id*/, int signal_number) override {
    if (signal_number == SIGUSR1 && is_running) ++user_signal_count;
    if (signal_number == SIGTERM) exit_rank({.signal_number = SIGTERM});
  }
  void poll_ranks(JobId /*job_id*/, const IndexSet& /*ranks*/) override {
    if (has_unhandled_exit) exit_rank({});
  }
  void set_output_paused(bool /*is_paused*/) override {}
  void remove_job(JobId /*job_id*/) override { is_running = false; }

  void exit_rank(RankExit exit) {
    if (!std::exchange(is_running, false)) return;
    runner.on_rank_exited(kJobId, tree.mesh.get_self(), exit);
    runner.on_job_drained(kJobId);
  }

  Duration step_delay;
  JobTable job_table;
  ControlTree tree;
  JobRunner runner;
  int start_count = 0;
  int user_signal_count = 0;
  bool is_running = false;
  bool has_unhandled_exit = false;
};

class JobProtocolTest : public testing::TestWithParam<uint32_t> {
 public:
  JobProtocolTest() {
    std::mt19937 random(GetParam());
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      nodes.emplace_back(cluster.get_mesh(node), Duration(random() % 50000));
    }
  }

  void launch_job(std::chrono::milliseconds time_limit = {}) {
    wire::JobSpecT spec;
    spec.job_id = kJobId;
    spec.time_limit_ms = time_limit.count();
    spec.map.emplace_back(0, kNodeCount, 1);
    coordinator.submit_job(spec, 5s);
    cluster.get_scheduler().run_for(1s);
  }

  wire::JobFinishedT wait_for_result(Duration duration = 1s) {
    cluster.get_scheduler().run_for(duration);
    return result;
  }

  void initialize_ranks(RankInterface interface) {
    for (Rank rank = 0; rank < kNodeCount; ++rank) {
      nodes[rank].runner.on_rank_initialized(kJobId, rank, interface);
    }
  }

  void finish_ranks() {
    for (Rank rank = 0; rank < kNodeCount; ++rank) {
      nodes[rank].runner.on_rank_finalized(kJobId, rank, RankInterface::kLibbanyan);
      nodes[rank].exit_rank({});
    }
  }

  void pause_parent(NodeIndex node, Duration duration) {
    const NodeIndex parent = cluster.get_mesh(node).get_control_parent();
    ASSERT_NE(parent, kRootNode);
    cluster.pause_node(parent, duration);
  }

  static constexpr int kUnfinished = -1;

  test::SimulatedMeshCluster cluster{{.node_count = kNodeCount, .seed = GetParam()}};
  std::deque<TestNode> nodes;
  JobTable job_table{kRootNode};
  ControlTree tree{cluster.get_mesh(kRootNode)};
  wire::JobFinishedT result{.exit_status = kUnfinished};
  std::optional<TimePoint> last_answer_time;
  bool needs_exit_report = false;
  JobCoordinator coordinator{
      tree,
      job_table,
      {.send_to_launcher =
           [this](JobId, const Frame& frame) {
             result = unpack_header<wire::JobFinishedT>(frame).value_or(result);
           },
       .get_host_name = [](NodeIndex node) { return "host" + std::to_string(node); },
       .get_suspects = [] { return IndexSet(); },
       .on_job_prepared = [] {},
       .get_statistics = [] { return wire::Statistics(); },
       .needs_exit_report = [this](NodeIndex) { return needs_exit_report; },
       .find_last_answer_time = [this](const IndexSet&) { return last_answer_time; }}};
};

TEST_P(JobProtocolTest, StartsEachRankOnceWhateverTheOrderOfVotes) {
  for (uint32_t step = 1; step < 20; ++step) {
    cluster.get_scheduler().schedule_task(step * 7ms, [this, step] {
      cluster.set_bypassed_nodes(IndexSet::from_indexes({step % kNodeCount}));
    });
  }
  launch_job();
  finish_ranks();
  EXPECT_EQ(wait_for_result().exit_status, 0);
  EXPECT_EQ(result.totals.bytes_sent(), kNodeCount);
  for (const TestNode& node : nodes) {
    EXPECT_EQ(node.start_count, 1);
    EXPECT_EQ(node.tree.reducer.get_ballot_count(), 0);
  }
}

TEST_P(JobProtocolTest, ChildMayStartBeforeItsControlParent) {
  ASSERT_EQ(cluster.get_mesh(8).get_control_parent(), 7U);
  ASSERT_EQ(cluster.get_mesh(7).get_control_parent(), 4U);
  tree.shortcut.set_children({0, 1, 2, 3, 4, 5, 6, 8});
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    nodes[node].tree.shortcut.set_children(node == 4 ? std::vector<NodeIndex>{7}
                                                     : std::vector<NodeIndex>{});
    nodes[node].step_delay = node == 1 ? 200ms : 1ms;
  }
  cluster.get_scheduler().schedule_task(100ms, [this] { cluster.pause_node(4, 300ms); });
  cluster.get_scheduler().schedule_task(300ms, [this] {
    EXPECT_EQ(nodes[8].start_count, 1);
    EXPECT_EQ(nodes[7].start_count, 0);
  });
  launch_job();
  EXPECT_TRUE(coordinator.is_running(kJobId));
  finish_ranks();
  EXPECT_EQ(wait_for_result().exit_status, 0);
  for (const TestNode& node : nodes) {
    EXPECT_EQ(node.start_count, 1);
    EXPECT_EQ(node.tree.reducer.get_ballot_count(), 0);
  }
}

TEST_P(JobProtocolTest, ReportsTheFirstCause) {
  launch_job();
  nodes[5].exit_rank({.exit_code = 3});
  EXPECT_EQ(wait_for_result().exit_status, 3);
  EXPECT_EQ(result.reason, "rank 5 on host5 (node 5) exited with status 3");
  EXPECT_EQ(IndexSet::from_wire(result.dead_ranks).to_string(), "5");
}

TEST_P(JobProtocolTest, SurvivorsThatReceiveDeathsCarryOn) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  cluster.declare_dead(IndexSet::from_indexes({0}));
  EXPECT_EQ(wait_for_result(60s).exit_status, kUnfinished);
  EXPECT_EQ(nodes[3].job_table.find_job(kJobId)->dead_ranks.to_string(), "0");
  finish_ranks();
  EXPECT_EQ(wait_for_result().exit_status, kLaunchFailureStatus);
}

TEST_P(JobProtocolTest, EndsAJobWhoseSurvivorsCannotReceiveDeaths) {
  launch_job();
  initialize_ranks(RankInterface::kPmi);
  cluster.declare_dead(IndexSet::from_indexes({4}));
  EXPECT_EQ(wait_for_result(4s).exit_status, kUnfinished);
  EXPECT_THAT(wait_for_result(2s).reason, HasSubstr("lost host4"));
}

TEST_P(JobProtocolTest, EndsAJobWhoseSurvivorHasBothInterfacesOpen) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  nodes[2].runner.on_rank_initialized(kJobId, 2, RankInterface::kPmi);
  cluster.declare_dead(IndexSet::from_indexes({4}));
  EXPECT_EQ(wait_for_result(6s).exit_status, kLaunchFailureStatus);
}

TEST_P(JobProtocolTest, EndsAJobWhoseSurvivorInitializesPmiAfterADeath) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  cluster.declare_dead(IndexSet::from_indexes({4}));
  EXPECT_EQ(wait_for_result(60s).exit_status, kUnfinished);
  nodes[2].runner.on_rank_initialized(kJobId, 2, RankInterface::kPmi);
  EXPECT_EQ(wait_for_result(6s).exit_status, kLaunchFailureStatus);
}

TEST_P(JobProtocolTest, FinalizedRankOutlivesOnlyTheDeathsBeforeItsFinalization) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  cluster.declare_dead(IndexSet::from_indexes({4}));
  cluster.get_scheduler().run_for(1s);
  nodes[2].runner.on_rank_finalized(kJobId, 2, RankInterface::kLibbanyan);
  cluster.get_scheduler().run_for(3s);
  cluster.declare_dead(IndexSet::from_indexes({5}));
  EXPECT_EQ(wait_for_result(4s).exit_status, kUnfinished);
  EXPECT_EQ(wait_for_result(3s).exit_status, kLaunchFailureStatus);
}

TEST_P(JobProtocolTest, DeathIsAnnouncedAtOnceButTheEndWaitsForItsExit) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  // Rank 3 cannot be told of the death, and rank 2 aborts.
  nodes[3].runner.on_rank_finalized(kJobId, 3, RankInterface::kLibbanyan);
  nodes[5].runner.on_session_terminated(kJobId, 5, RankInterface::kLibbanyan, false);
  cluster.get_scheduler().run_for(1s);
  EXPECT_EQ(nodes[0].job_table.find_job(kJobId)->dead_ranks.to_string(), "5");
  nodes[2].runner.on_rank_aborted(kJobId, 2, 3, "");
  EXPECT_EQ(wait_for_result(30s).exit_status, kUnfinished);
  EXPECT_TRUE(std::ranges::all_of(nodes, &TestNode::is_running));
  nodes[5].exit_rank({.exit_code = 139});
  EXPECT_EQ(wait_for_result().exit_status, 139);
}

TEST_P(JobProtocolTest, LostNodeEndsTheWaitForAnExit) {
  launch_job();
  nodes[5].runner.on_rank_initialized(kJobId, 5, RankInterface::kLibbanyan);
  nodes[5].runner.on_session_terminated(kJobId, 5, RankInterface::kLibbanyan, false);
  EXPECT_EQ(wait_for_result(30s).exit_status, kUnfinished);
  cluster.declare_dead(IndexSet::from_indexes({4}));
  EXPECT_NE(wait_for_result(6s).exit_status, kUnfinished);
}

TEST_P(JobProtocolTest, RankThatFinishedIsNotDeadWhenItsNodeIsLost) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  nodes[4].runner.on_rank_finalized(kJobId, 4, RankInterface::kLibbanyan);
  nodes[4].exit_rank({});
  cluster.get_scheduler().run_for(1s);
  cluster.declare_dead(IndexSet::from_indexes({4}));
  cluster.get_scheduler().run_for(1s);
  const Job& job = *nodes[0].job_table.find_job(kJobId);
  EXPECT_EQ(job.dead_ranks.to_string(), "4");  // for fences and messages
  EXPECT_EQ(job.dead_ranks_epoch, 0);
  cluster.declare_dead(IndexSet::from_indexes({5}));
  cluster.get_scheduler().run_for(1s);
  EXPECT_EQ(job.get_failed_ranks().to_string(), "5");
  EXPECT_EQ(job.dead_ranks_epoch, 1);
  finish_ranks();
  EXPECT_EQ(IndexSet::from_wire(wait_for_result().dead_ranks).to_string(), "5");
}

TEST_P(JobProtocolTest, RankThatFinishedDuringItsParentsPauseIsNotDead) {
  launch_job();
  pause_parent(8, 1s);
  nodes[8].exit_rank({});
  cluster.get_scheduler().run_for(400ms);
  cluster.declare_dead(IndexSet::from_indexes({8}));
  finish_ranks();
  EXPECT_EQ(wait_for_result(2s).exit_status, kLaunchFailureStatus);
  EXPECT_EQ(IndexSet::from_wire(result.dead_ranks).to_string(), "");
}

TEST_P(JobProtocolTest, ResultWaitsForTheWholeLeaseOfARefusingNode) {
  needs_exit_report = true;
  launch_job();
  cluster.declare_dead(IndexSet::from_indexes({8}));
  for (TestNode& node : nodes) node.exit_rank({});
  EXPECT_EQ(wait_for_result(8s).exit_status, kUnfinished);
  EXPECT_EQ(wait_for_result().exit_status, kLaunchFailureStatus);
}

TEST_P(JobProtocolTest, ResultFollowsTheLastExitReport) {
  needs_exit_report = true;
  launch_job();
  coordinator.confirm_exit(6);
  cluster.declare_dead(IndexSet::from_indexes({6, 7, 8}));
  for (TestNode& node : nodes) node.exit_rank({});
  coordinator.confirm_exit(7);
  EXPECT_EQ(wait_for_result().exit_status, kUnfinished);
  nodes[1].tree.reporter.send_report(make_frame(wire::NodeExitedT{.node = 8}));
  EXPECT_EQ(wait_for_result().exit_status, kLaunchFailureStatus);
}

TEST_P(JobProtocolTest, DelayedFailureReplacesLaterLosses) {
  launch_job();
  pause_parent(2, 1s);
  nodes[2].exit_rank({.exit_code = 3});
  last_answer_time = cluster.get_scheduler().get_time() + 100ms;
  for (const NodeIndex node : {8U, 7U}) {
    cluster.get_scheduler().run_for(300ms);
    cluster.declare_dead(IndexSet::from_indexes({node}));
  }
  EXPECT_EQ(wait_for_result().exit_status, 3);
  EXPECT_EQ(result.reason,
            "rank 2 on host2 (node 2) exited with status 3, then lost host7, host8 (nodes 7-8) "
            "with ranks 7-8");
}

TEST_P(JobProtocolTest, DelayedFailureAfterANodesLastAnswerDoesNotReplaceItsLoss) {
  launch_job();
  pause_parent(2, 1s);
  last_answer_time = cluster.get_scheduler().get_time() - 1ms;
  nodes[2].exit_rank({.exit_code = 3});
  cluster.get_scheduler().run_for(500ms);
  cluster.declare_dead(IndexSet::from_indexes({8}));
  EXPECT_EQ(wait_for_result().reason,
            "lost host8 (node 8) with rank 8; possibly earlier: rank 2 on host2 (node 2) "
            "exited with status 3");
}

TEST_P(JobProtocolTest, LossOfANodeThatHasNotAcknowledgedAFailureIsTheCause) {
  launch_job();
  last_answer_time = cluster.get_scheduler().get_time() - 1ms;
  cluster.pause_node(8, 1h);
  nodes[2].exit_rank({.exit_code = 3});
  cluster.get_scheduler().run_for(500ms);
  cluster.declare_dead(IndexSet::from_indexes({8}));
  EXPECT_EQ(wait_for_result().exit_status, kLaunchFailureStatus);
  EXPECT_THAT(result.reason, testing::StartsWith("lost host8 (node 8) with rank 8"));
  EXPECT_EQ(IndexSet::from_wire(result.dead_ranks).to_string(), "2,8");
}

TEST_P(JobProtocolTest, LossAfterTheAcknowledgementFollowsTheFailure) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  last_answer_time = cluster.get_scheduler().get_time() - 1ms;
  nodes[2].exit_rank({.exit_code = 3});
  cluster.get_scheduler().run_for(500ms);
  cluster.declare_dead(IndexSet::from_indexes({8}));
  finish_ranks();
  EXPECT_EQ(wait_for_result().exit_status, 3);
  EXPECT_THAT(result.reason, testing::EndsWith(", then lost host8 (node 8) with rank 8"));
}

TEST_P(JobProtocolTest, DelayedFailureReplacesALaterKill) {
  launch_job();
  pause_parent(2, 1s);
  nodes[2].exit_rank({.exit_code = 3});
  cluster.get_scheduler().run_for(500ms);
  coordinator.abort_job({.job_id = kJobId, .exit_status = 143, .reason = "killed"});
  EXPECT_EQ(wait_for_result(2s).exit_status, 3);
}

TEST_P(JobProtocolTest, DelayedFailureReplacesALaterNodeError) {
  launch_job();
  pause_parent(2, 1s);
  nodes[2].exit_rank({.exit_code = 3});
  cluster.get_scheduler().run_for(500ms);
  nodes[8].runner.abort_job(kJobId, kLaunchFailureStatus, "out of descriptors");
  EXPECT_EQ(wait_for_result(2s).exit_status, 3);
}

TEST_P(JobProtocolTest, DelayedNodeErrorReplacesALaterFailure) {
  launch_job();
  pause_parent(2, 1s);
  nodes[2].runner.abort_job(kJobId, kLaunchFailureStatus, "out of descriptors");
  cluster.get_scheduler().run_for(500ms);
  nodes[8].exit_rank({.exit_code = 3});
  EXPECT_EQ(wait_for_result(2s).reason, "host2 (node 2): out of descriptors");
}

TEST_P(JobProtocolTest, AbortPrecedesAnExitOnANodeThatHasNotLearnedOfIt) {
  launch_job();
  pause_parent(2, 1s);
  nodes[2].runner.report_pending_abort({.job_id = kJobId, .rank = 2, .exit_code = 7});
  cluster.get_scheduler().run_for(150ms);
  nodes[8].exit_rank({.exit_code = 3});
  cluster.get_scheduler().run_for(100ms);
  nodes[2].runner.on_rank_aborted(kJobId, 2, 7, "");
  EXPECT_EQ(wait_for_result(2s).exit_status, 7);
}

TEST_P(JobProtocolTest, NamesAnAbortThatMayHavePrecededAnExit) {
  launch_job();
  nodes[2].runner.report_pending_abort({.job_id = kJobId, .rank = 2, .exit_code = 7});
  cluster.get_scheduler().run_for(150ms);
  nodes[8].exit_rank({.exit_code = 3});
  EXPECT_EQ(wait_for_result().reason,
            "rank 8 on host8 (node 8) exited with status 3; possibly earlier: rank 2 on host2 "
            "(node 2) aborted the job with code 7");
}

TEST_P(JobProtocolTest, SaysWhatEndedAJobThatHadOutlivedADeath) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  nodes[1].exit_rank({.signal_number = SIGKILL});
  cluster.get_scheduler().run_for(1s);
  nodes[0].runner.abort_job(kJobId, 1, "rank 0 called PMIx_Spawn");
  EXPECT_EQ(wait_for_result().reason,
            "rank 1 on host1 (node 1) was killed by signal 9 (SIGKILL); the job was then ended: "
            "host0 (node 0): rank 0 called PMIx_Spawn");
}

TEST_P(JobProtocolTest, ResultHoldsTheWarningsAndCountsThoseBeyondTheLimit) {
  launch_job();
  for (const NodeIndex node : {3U, 4U}) nodes[node].runner.on_job_warning(kJobId, "shared");
  cluster.get_scheduler().run_for(1s);
  for (size_t index = 0; index <= JobWarnings::kMaxLineCount; ++index) {
    nodes[5].runner.on_job_warning(kJobId, std::to_string(index));
  }
  finish_ranks();
  ASSERT_EQ(wait_for_result().warnings.size(), JobWarnings::kMaxLineCount + 1);
  EXPECT_EQ(result.warnings.front(), "host3, host4 (nodes 3-4): shared");
  EXPECT_EQ(result.warnings.back(), "2 further warning(s) omitted");
}

TEST_P(JobProtocolTest, NamesNodesThatAreDeclaredDeadInLaterViews) {
  launch_job();
  initialize_ranks(RankInterface::kLibbanyan);
  for (const NodeIndex node : {5U, 3U, 4U}) {
    cluster.declare_dead(IndexSet::from_indexes({node}));
    cluster.get_scheduler().run_for(1s);
  }
  finish_ranks();
  EXPECT_EQ(wait_for_result().reason,
            "lost host5 (node 5) with rank 5, then host3, host4 (nodes 3-4) with ranks 3-4");
}

TEST_P(JobProtocolTest, TimeLimitDuringTheWaitForDescendantsIsNoFailure) {
  launch_job(1500ms);
  nodes[5].is_running = false;
  nodes[5].runner.on_rank_exited(kJobId, 5, {});
  finish_ranks();
  EXPECT_EQ(wait_for_result().exit_status, kUnfinished);
  nodes[5].runner.on_job_drained(kJobId);
  EXPECT_EQ(wait_for_result().exit_status, 0);
}

TEST_P(JobProtocolTest, TimeLimitThatKillsAFilterIsAFailure) {
  launch_job(1500ms);
  nodes[5].is_running = false;
  nodes[5].runner.on_rank_exited(kJobId, 5, {});
  finish_ranks();
  EXPECT_EQ(wait_for_result(kTerminationGracePeriod + 1s).exit_status, kUnfinished);
  nodes[5].runner.on_job_drained(kJobId);
  EXPECT_EQ(wait_for_result().exit_status, kTimeLimitStatus);
}

TEST_P(JobProtocolTest, TimeLimitAfterAnUnhandledExitIsNoFailure) {
  launch_job(1500ms);
  cluster.pause_node(5, 2s);
  nodes[5].has_unhandled_exit = true;
  for (TestNode& node : nodes) {
    if (!node.has_unhandled_exit) node.exit_rank({});
  }
  EXPECT_EQ(wait_for_result(3s).exit_status, 0);
}

TEST_P(JobProtocolTest, ExitAfterTheTimeLimitIsAFailureAlthoughTheRootIsPaused) {
  launch_job(1500ms);
  cluster.pause_node(kRootNode, 2s);
  cluster.get_scheduler().run_for(1s);
  finish_ranks();
  EXPECT_EQ(wait_for_result(2s).exit_status, kTimeLimitStatus);
}

TEST_P(JobProtocolTest, LaunchTimeoutNamesTheSlowHostAndStartsNoRank) {
  nodes[6].step_delay = 1h;
  launch_job();
  EXPECT_THAT(wait_for_result(6s).reason, HasSubstr("host6 (node 6): the launch timeout expired"));
  for (const TestNode& node : nodes) EXPECT_EQ(node.start_count, 0);
}

TEST_P(JobProtocolTest, DelayedRefusalDoesNotReplaceTheCause) {
  nodes[2].step_delay = 10s;
  launch_job();
  pause_parent(2, 200ms);
  nodes[2].tree.reporter.send_report(
      make_frame(wire::JobRefusedT{.job_id = kJobId, .max_load = 1, .reason = "it is full"}));
  cluster.get_scheduler().run_for(100ms);
  cluster.declare_dead(IndexSet::from_indexes({8}));
  EXPECT_EQ(wait_for_result().reason, "lost host8 (node 8) with rank 8 during the launch");
}

INSTANTIATE_TEST_SUITE_P(Seeds, JobProtocolTest, testing::Range(0U, 20U));

class JobFailoverTest : public testing::TestWithParam<uint32_t> {
 public:
  static constexpr NodeIndex kFailingNode = 2;  // below node 0

  struct TestRoot {
    TestRoot(Mesh& mesh, std::optional<wire::JobFinishedT>& job_result)
        : tree(mesh),
          coordinator(tree, job_table,
                      {.send_to_launcher =
                           [&job_result](JobId, const Frame& frame) {
                             if (auto result = unpack_header<wire::JobFinishedT>(frame)) {
                               job_result = std::move(result);
                             }
                           },
                       .get_host_name = [](NodeIndex) { return "host"; },
                       .get_suspects = [] { return IndexSet(); },
                       .on_job_prepared = [] {},
                       .get_statistics = [] { return wire::Statistics(); }}) {}

    JobTable job_table{kRootNode};
    ControlTree tree;
    JobCoordinator coordinator;
  };

  JobFailoverTest() {
    roots.emplace_back(cluster.get_mesh(kRootNode), job_result);
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      nodes.emplace_back(cluster.get_mesh(node), 1ms);
    }
  }

  JobCoordinator& get_coordinator() { return roots.back().coordinator; }
  void run_for(Duration duration) { cluster.get_scheduler().run_for(duration); }

  void submit_job(IndexRange job_nodes) {
    wire::JobSpecT spec;
    spec.job_id = kJobId;
    spec.map.emplace_back(job_nodes.first, job_nodes.size(), 1);
    get_coordinator().submit_job(spec, 5s);
  }

  void replace_root(std::function<void()> on_recovered = [] {}) {
    TestRoot& root = roots.emplace_back(cluster.replace_root(), job_result);
    root.tree.recover_state([&root] { root.coordinator.restore_jobs(); }, std::move(on_recovered));
    cluster.publish_successor();
  }

  // A kill is committed while the report of kFailingNode waits, and the root is then replaced.
  // failure_lead is negative if the rank fails after the kill.
  std::optional<int> order_failure_and_kill(Duration failure_lead) {
    cluster.pause_node(0, 2s);
    auto& scheduler = cluster.get_scheduler();
    scheduler.schedule_task(500ms - failure_lead,
                            [this] { nodes[kFailingNode].exit_rank({.exit_code = 3}); });
    scheduler.schedule_task(500ms, [this] {
      get_coordinator().abort_job({.job_id = kJobId, .exit_status = 143, .reason = "killed"});
    });
    run_for(1500ms);
    replace_root();
    run_for(3s);
    return job_result ? std::optional(job_result->exit_status) : std::nullopt;
  }

  test::SimulatedMeshCluster cluster{
      {.node_count = kNodeCount, .seed = GetParam(), .is_resident = true}};
  std::deque<TestNode> nodes;
  std::optional<wire::JobFinishedT> job_result;
  std::deque<TestRoot> roots;
};

TEST_P(JobFailoverTest, DelayedFailurePrecedesAKillAfterASlowPreparation) {
  nodes.back().step_delay = 2s;
  submit_job({0, kNodeCount});
  run_for(4100ms);
  EXPECT_EQ(order_failure_and_kill(100ms), 3);
}

TEST_P(JobFailoverTest, DelayedFailurePrecedesAKillAfterALongRun) {
  submit_job({0, kNodeCount});
  run_for(1000s + 1s * GetParam());
  if (GetParam() % 2 == 1) replace_root();
  run_for(1s);
  EXPECT_EQ(order_failure_and_kill(100ms), 3);
}

TEST_P(JobFailoverTest, KillPrecedesALaterFailureWhicheverSyncPointIsSlow) {
  nodes.back().step_delay = 500ms;
  submit_job({0, kNodeCount});
  run_for(490ms + 5ms * GetParam());
  cluster.pause_node(GetParam() % 2 == 0 ? kFailingNode : 0, 2s);
  run_for(2600ms);
  EXPECT_EQ(order_failure_and_kill(-1ms), 143);
}

TEST_P(JobFailoverTest, NamesAFailureWhoseLeadIsTooSmallToProve) {
  submit_job({0, kNodeCount});
  run_for(1s);
  EXPECT_EQ(order_failure_and_kill(5ms), 143);
  EXPECT_THAT(
      job_result.value_or(wire::JobFinishedT()).reason,
      testing::StartsWith("killed; possibly earlier: rank " + std::to_string(kFailingNode)));
}

TEST_P(JobFailoverTest, JobOnOneNodeStartsWithoutASecondCommit) {
  nodes[0].step_delay = 50ms;
  submit_job({0, 1});
  run_for(40ms);
  for (NodeIndex node = 1; node < kNodeCount; ++node) cluster.pause_node(node, 1s);
  run_for(100ms);
  EXPECT_EQ(nodes[0].start_count, 1);
}

// The first root is lost before or after its StartJob, and for odd seeds the second one early too.
TEST_P(JobFailoverTest, JobOnOneNodeStartsOnceAndGetsASignalOnce) {
  TestNode& node = nodes[kFailingNode];
  node.step_delay = 50ms * (1 + GetParam() / 2 % 3);
  submit_job({kFailingNode, kFailingNode + 1});
  run_for(45ms + 2ms * GetParam());
  bool is_signal_committed = false;
  replace_root([&] {
    get_coordinator().signal_job({.job_id = kJobId, .signal_number = SIGUSR1, .request_id = 1});
    roots.back().tree.announcer.run_after_commit([&] { is_signal_committed = true; });
  });
  while (!is_signal_committed) run_for(100us);
  if (GetParam() % 2 == 1) replace_root();
  run_for(1s);
  EXPECT_TRUE(get_coordinator().is_running(kJobId));
  EXPECT_EQ(node.start_count, 1);
  EXPECT_EQ(node.user_signal_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, JobFailoverTest, testing::Range(0U, 20U));

constexpr uint32_t kRanksPerFullNode = 64;
constexpr Duration kFailureSpread = 1s;

// Its ranks initialize libbanyan, and then fail in random order within kFailureSpread.
class FailingNode : public RankHost, private JobObserver {
 public:
  FailingNode(Mesh& mesh, std::mt19937& random)
      : random_(random),
        job_table_(mesh.get_self()),
        tree_(mesh),
        runner_(tree_, job_table_, [] { return wire::Statistics(); }) {
    runner_.set_rank_host(*this);
    job_table_.add_observer(*this);
  }

  void prepare_job(const Job& /*job*/, Completion completion) override {
    tree_.mesh.get_scheduler().schedule_task({}, [completion] { completion(std::nullopt); });
  }
  void start_ranks(const Job& job, Completion completion) override {
    prepare_job(job, std::move(completion));
    for (const Rank rank : job.local_ranks.to_vector()) {
      runner_.on_rank_initialized(kJobId, rank, RankInterface::kLibbanyan);
      const Duration delay = 1s + Duration(random_() % kFailureSpread.count());
      tree_.mesh.get_scheduler().schedule_task(delay, [this, rank] {
        runner_.on_rank_exited(kJobId, rank, {.exit_code = 1});
        if (++exited_count_ == kRanksPerFullNode) runner_.on_job_drained(kJobId);
      });
    }
  }
  void signal_ranks(JobId /*job_id*/, int /*signal_number*/) override {}
  void poll_ranks(JobId /*job_id*/, const IndexSet& /*ranks*/) override {}
  void set_output_paused(bool /*is_paused*/) override {}
  void remove_job(JobId /*job_id*/) override {}

  // Of all dead sets. A daemon encodes each of them for each of its ranks.
  size_t dead_range_count = 0;

 private:
  void on_ranks_died(const Job& job, const IndexSet& /*newly_dead_ranks*/) override {
    dead_range_count += job.dead_ranks.get_ranges().size();
  }

  std::mt19937& random_;
  JobTable job_table_;
  ControlTree tree_;
  JobRunner runner_;
  uint32_t exited_count_ = 0;
};

TEST(MassRankFailureTest, EndsSoonWithFewReportsAndAShortReason) {
  constexpr uint32_t kLargeNodeCount = 2000;
  test::SimulatedMeshCluster cluster({.node_count = kLargeNodeCount, .radix = 8});
  std::mt19937 random(1);
  std::deque<FailingNode> nodes;
  for (NodeIndex node = 0; node < kLargeNodeCount; ++node) {
    nodes.emplace_back(cluster.get_mesh(node), random);
  }
  JobTable job_table(kRootNode);
  ControlTree tree(cluster.get_mesh(kRootNode));
  std::optional<wire::JobFinishedT> result;
  JobCoordinator coordinator(
      tree, job_table,
      {.send_to_launcher =
           [&](JobId, const Frame& frame) {
             if (!result) result = unpack_header<wire::JobFinishedT>(frame);
           },
       .get_host_name = [](NodeIndex node) { return "host" + std::to_string(node); },
       .get_suspects = [] { return IndexSet(); },
       .on_job_prepared = [] {},
       .get_statistics = [] { return wire::Statistics(); }});
  wire::JobSpecT spec;
  spec.job_id = kJobId;
  spec.map.emplace_back(0, kLargeNodeCount, kRanksPerFullNode);
  coordinator.submit_job(spec, 5s);
  cluster.get_scheduler().run_for(1s + kFailureSpread + 200ms);
  ASSERT_TRUE(result);
  EXPECT_EQ(result->exit_status, 1);
  EXPECT_LT(result->reason.size(), 100U);
  EXPECT_EQ(IndexSet::from_wire(result->dead_ranks).size(), kLargeNodeCount * kRanksPerFullNode);
  EXPECT_LT(nodes.back().dead_range_count, 30'000U);
  uint64_t frame_count = 0;
  for (const NodeIndex node : tree.mesh.get_control_tree().get_children(kRootNode)) {
    frame_count += cluster.get_sent_traffic(node).frame_count;
  }
  EXPECT_LT(frame_count, 50'000U);
}

}  // namespace
}  // namespace banyan
