#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "core/launch/daemon_launch.hpp"
#include "core/launch/root_launch.hpp"
#include "support/simulated_spawner.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr ProcessIndex kRootProcess = 0;

// The root or a daemon. Like a real one, it exits when its launch fails.
struct LaunchProcess {
  LaunchProcess(SimulatedHosts& hosts, SimulatedProcess& simulated_process)
      : process(simulated_process), spawner(hosts, simulated_process) {}

  LaunchPorts get_ports() {
    return {process, process.get_transport(SimulatedService::kLaunch), spawner};
  }

  LaunchCallbacks make_callbacks() {
    return {[this] { has_called_back = true; },
            [this](std::shared_ptr<const NodeTable> table, NodeIndex self) {
              EXPECT_FALSE(node);
              EXPECT_EQ(table->get_entry(self).incarnation, process.get_incarnation());
              node = self;
              commit_latency = process.get_time() - start_time;
              if (self == kRootNode) root_table = std::move(table);
            },
            [this](const std::string& reason) {
              EXPECT_FALSE(node);
              failures.push_back(reason);
              process.crash();
            },
            [this](const std::string& message) { warnings.push_back(message); }};
  }

  SimulatedProcess& process;
  SimulatedSpawner spawner;
  std::unique_ptr<SpawnTree> launch;
  TimePoint start_time = process.get_time();
  SlotIndex slot = kRootNode;
  bool has_called_back = false;
  std::optional<NodeIndex> node;
  Duration commit_latency{};
  std::shared_ptr<const NodeTable> root_table;
  std::vector<std::string> failures;
  std::vector<std::string> warnings;
};

struct Cluster {
  // By default spawns follow the serial model: 50 ms each, one at a time.
  explicit Cluster(uint32_t node_count, uint64_t seed = 1, NetworkConditions conditions = {})
      : network(seed, conditions) {
    for (uint32_t slot = 0; slot < node_count; ++slot) {
      spec.hosts.push_back(fmt::format("n{}", slot));
    }
    spec.launch_timeout_ms = 3'600'000;
    spec.options = std::make_unique<wire::TreeOptionsT>();
    set_spawn_model(50ms, 1);
    hosts.run_daemon = [this](SimulatedProcess& process, const wire::TicketT& ticket) {
      LaunchProcess& daemon = processes.emplace_back(hosts, process);
      daemon.slot = ticket.slot;
      daemon.launch = std::make_unique<DaemonLaunch>(daemon.get_ports(), process.get_node_entry(),
                                                     ticket, daemon.make_callbacks());
    };
    hosts.choose_behavior = [this](ProcessIndex, const wire::TicketT& ticket) {
      EXPECT_EQ(ticket.host, spec.hosts.at(ticket.slot));
      return behaviors.contains(ticket.slot) ? behaviors.at(ticket.slot) : default_behavior;
    };
  }

  void set_spawn_model(Duration delay, uint32_t concurrency) const {
    spec.options->spawn_delay_us = delay.count();
    spec.options->spawn_concurrency = concurrency;
  }

  void use_ssh() {
    set_spawn_model(0ms, 0);
    spec.options->spawn_method = wire::SpawnMethod::Ssh;
    default_behavior.latency = 50ms;
  }

  void launch_and_run_for(Duration duration) {
    LaunchProcess& root = processes.emplace_back(hosts, network.add_process());
    root.launch =
        std::make_unique<RootLaunch>(root.get_ports(), root.process.get_node_entry(), spec,
                                     std::vector<uint8_t>{1}, root.make_callbacks());
    network.run_for(duration);
  }

  LaunchProcess& get_root() { return processes.front(); }
  SimulatedProcess& get_daemon(SlotIndex slot) {
    return processes
        .at(std::ranges::find(processes, slot, &LaunchProcess::slot) - processes.begin())
        .process;
  }
  size_t count_live_processes() const {
    return std::ranges::count_if(processes,
                                 [](const auto& entry) { return entry.process.is_alive(); });
  }

  // Exactly one daemon per host is alive, in host order, and no launch link is open.
  void expect_committed() {
    ASSERT_THAT(get_root().failures, ElementsAre());
    ASSERT_TRUE(get_root().root_table);
    EXPECT_EQ(get_root().root_table->get_node_count(), spec.hosts.size());
    EXPECT_EQ(count_live_processes(), spec.hosts.size() + 1);
    for (const LaunchProcess& entry : processes) {
      if (!entry.process.is_alive()) continue;
      ASSERT_EQ(entry.node, entry.slot);
      ASSERT_EQ(entry.process.get_open_link_count(), 0U);
    }
  }

  void expect_failed(const testing::Matcher<std::string>& reason) {
    EXPECT_THAT(get_root().failures, ElementsAre(reason));
    EXPECT_EQ(count_live_processes(), 0U);
  }

  SimulatedNetwork network;
  SimulatedHosts hosts{network};
  wire::TreeSpecT spec;
  SpawnBehavior default_behavior;
  std::map<SlotIndex, SpawnBehavior> behaviors;
  std::deque<LaunchProcess> processes;
};

constexpr NetworkConditions kZeroLatency{.delay = 0us, .jitter = 0us};
const SpawnBehavior kHungSpawn{.process_count = 0};

TEST(LaunchSchedule, SerialSpawnsDoubleTheProcessCountEveryDelay) {
  for (const uint32_t node_count : {1, 2, 3, 4, 7, 8, 100, 255, 256, 2000}) {
    Cluster cluster(node_count, 1, kZeroLatency);
    cluster.launch_and_run_for(1s);
    cluster.expect_committed();
    EXPECT_EQ(cluster.get_root().commit_latency, 50ms * std::bit_width(node_count)) << node_count;
  }
}

TEST(LaunchSchedule, PauseBeforeTheFirstAssignmentRepeatsNoSpawnMeanwhile) {
  Cluster cluster(255, 1, kZeroLatency);
  cluster.default_behavior.latency = 5ms;
  cluster.launch_and_run_for(52ms);
  cluster.get_root().process.pause_for(3s);
  cluster.network.run_for(2999ms);
  // The root, and the subtree of its first child.
  EXPECT_EQ(cluster.processes.size(), 1 + 128);
  cluster.network.run_for(30s);
  cluster.expect_committed();
}

TEST(LaunchSchedule, CallbacksThatABusyParentResetsAreRepeated) {
  Cluster cluster(2000);
  cluster.set_spawn_model(0ms, 0);
  cluster.spec.options->spawn_method = wire::SpawnMethod::Slurm;
  cluster.default_behavior.latency = 50ms;
  cluster.launch_and_run_for(10ms);
  cluster.get_root().process.pause_for(12s);
  // Resets show that the parent is alive, so they may outlast kLaunchSilenceTimeout.
  for (int reset_index = 0; reset_index < 7; ++reset_index) {
    cluster.network.run_for(1600ms);
    cluster.network.reset_links(kRootProcess);
  }
  cluster.network.run_for(30s);
  cluster.expect_committed();
  EXPECT_GT(cluster.get_root().process.get_counters().links_accepted, 2 * 2000U);
}

TEST(LaunchSchedule, LaunchesTheMaximumNodeCount) {
  Cluster cluster(kMaxNodeCount, 1, kZeroLatency);
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
  EXPECT_EQ(cluster.get_root().commit_latency, 15 * 50ms);
}

TEST(LaunchSchedule, OverlappingDelaysTakeTwoRounds) {
  for (const uint32_t concurrency : {0, 64, 100'000}) {
    Cluster cluster(2000, 1, kZeroLatency);
    cluster.set_spawn_model(50ms, concurrency);
    cluster.launch_and_run_for(1s);
    cluster.expect_committed();
    EXPECT_EQ(cluster.get_root().commit_latency, 2 * 50ms);
    EXPECT_LE(cluster.get_root().process.get_counters().links_accepted, 128U);
  }
}

TEST(LaunchSchedule, SshLatencyTakesTwoRounds) {
  Cluster cluster(2000, 1, kZeroLatency);
  cluster.use_ssh();
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
  EXPECT_EQ(cluster.get_root().commit_latency, 2 * 50ms);
}

TEST(LaunchSchedule, ParentDoesNotWaitForCallbacksBetweenDelayedSpawns) {
  Cluster cluster(15, 1, {.delay = 4ms});
  std::vector<Duration> spawn_times;
  cluster.hosts.choose_behavior = [&](ProcessIndex parent, const wire::TicketT&) {
    const LaunchProcess& root = cluster.get_root();
    if (parent == kRootProcess) spawn_times.push_back(root.process.get_time() - root.start_time);
    return SpawnBehavior{};
  };
  cluster.launch_and_run_for(1s);
  EXPECT_THAT(spawn_times, ElementsAre(50ms, 100ms, 150ms, 200ms));
}

TEST(LaunchSchedule, SerialSpawnsGiveSmallerSubtreesToChildrenThatStartSlowly) {
  for (const Duration start_latency : {5ms, 15ms, 40ms}) {
    Cluster cluster(2000, 1, kZeroLatency);
    cluster.default_behavior.latency = start_latency;
    cluster.launch_and_run_for(2s);
    cluster.expect_committed();
    const Duration binomial_tree_latency = 11 * 50ms + 10 * start_latency;
    EXPECT_LT(cluster.get_root().commit_latency, binomial_tree_latency);
  }
}

TEST(LaunchSchedule, SerialSpawnBeginsBeforeTheCallback) {
  Cluster cluster(15, 1, {.delay = 4ms, .jitter = 0us});
  std::map<ProcessIndex, TimePoint> first_spawn_times;
  cluster.hosts.choose_behavior = [&](ProcessIndex parent, const wire::TicketT&) {
    first_spawn_times.emplace(parent, cluster.processes.at(parent).process.get_time());
    return SpawnBehavior{};
  };
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
  ASSERT_GT(first_spawn_times.size(), 1U);
  for (const auto& [parent, time] : first_spawn_times) {
    EXPECT_EQ(time - cluster.processes.at(parent).start_time, 50ms);
  }
}

TEST(Launch, SpawnsOfAnOverdueChildAreDismissed) {
  // The root reassigns the child's slots from 1 s on; it has taken all of them by 2 s.
  for (const Duration latency : {1000ms, 1020ms, 1050ms, 2000ms}) {
    Cluster cluster(31, 1, {.delay = 4ms});
    cluster.set_spawn_model(0ms, 1);
    cluster.behaviors[15].latency = latency;
    cluster.launch_and_run_for(3s);
    cluster.expect_committed();
    EXPECT_GT(cluster.processes.size(), 1U + 31U);
  }
}

TEST(Launch, SpawnFailureBeforeTheAssignmentIsReported) {
  Cluster cluster(31, 1, {.delay = 4ms});
  cluster.set_spawn_model(0ms, 1);
  cluster.behaviors[23] = {.process_count = 0,
                           .failure = "no route"};  // the first child of slot 15
  cluster.launch_and_run_for(2s);
  cluster.expect_failed("launch failed on host n23: cannot start the daemon: no route");
}

TEST(LaunchSchedule, SlowHostDoesNotDelayTheSlotsReservedForIt) {
  Cluster cluster(255, 1, kZeroLatency);
  cluster.behaviors[127].latency = 2s;  // the root's first child
  cluster.launch_and_run_for(3s);
  cluster.expect_committed();
  EXPECT_EQ(cluster.get_root().commit_latency, 50ms + 2s);
}

TEST(LaunchSchedule, LatenciesOfSlowHostsDoNotAddUp) {
  constexpr uint32_t kNodeCount = 2000;
  for (const uint64_t seed : {1, 2, 3, 4}) {
    Cluster cluster(kNodeCount, seed);
    if (seed % 2 == 0) cluster.use_ssh();
    std::mt19937_64 random(seed);
    while (cluster.behaviors.size() < kNodeCount / 50) {
      cluster.behaviors[random() % kNodeCount].latency = 2s;
    }
    cluster.launch_and_run_for(4s);
    cluster.expect_committed();
    EXPECT_LT(cluster.get_root().commit_latency, 3s);
  }
}

TEST(LaunchSchedule, HungHostDoesNotBlockItsSiblings) {
  Cluster cluster(31);
  cluster.set_spawn_model(0ms, 1);
  cluster.behaviors[15] = kHungSpawn;
  cluster.launch_and_run_for(2s);
  EXPECT_EQ(cluster.count_live_processes(), 1U + 30U);
}

TEST(Launch, NodesOfOneHostShareAMachineIndex) {
  Cluster cluster(4);
  cluster.spec.hosts = {"a", "a", "b", "user@a"};
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
  std::array<uint32_t, 4> machine_indexes{};
  for (NodeIndex node = 0; node < 4; ++node) {
    machine_indexes.at(node) = cluster.get_root().root_table->get_machine_index(node);
  }
  EXPECT_THAT(machine_indexes, ElementsAre(0, 0, 1, 0));
}

TEST(Launch, DoubledSpawnsAreDismissedWithoutAStarterFailure) {
  Cluster cluster(50);
  cluster.default_behavior.process_count = 2;
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
  EXPECT_EQ(std::ranges::count(cluster.processes, true, &LaunchProcess::has_called_back), 100);
}

TEST(Launch, DoubledSpawnsWithEqualIncarnationsJoinOnce) {
  Cluster cluster(50);
  cluster.default_behavior.process_count = 2;
  cluster.hosts.run_daemon = [run_daemon = cluster.hosts.run_daemon](SimulatedProcess& process,
                                                                     const wire::TicketT& ticket) {
    process.set_incarnation(make_daemon_incarnation(ticket, /*random_bits=*/7));
    run_daemon(process, ticket);
  };
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
}

TEST(Launch, TableStoresNoIncarnationPrefixPerNode) {
  Cluster cluster(50);
  cluster.launch_and_run_for(1s);
  cluster.expect_committed();
  const Frame& frame = cluster.get_root().root_table->get_frame();
  EXPECT_EQ(get_header<wire::NodeColumns>(frame)->prefix_runs()->size(), 2U);  // one is the root's
}

TEST(Launch, RefusedSpawnNamesTheHostAndCause) {
  for (SlotIndex slot = 0; slot < 20; ++slot) {
    for (const bool is_ssh : {false, true}) {
      Cluster cluster(20);
      if (is_ssh) cluster.spec.options->spawn_method = wire::SpawnMethod::Ssh;
      cluster.behaviors[slot] = {.process_count = 0, .failure = "no route"};
      cluster.launch_and_run_for(2s);
      cluster.expect_failed(StartsWith(
          fmt::format("launch failed on host n{}: cannot start the daemon: no route", slot)));
    }
  }
}

void refuse_ssh(Cluster& cluster, IndexRange slots) {
  cluster.use_ssh();
  for (SlotIndex slot = slots.first; slot < slots.end; ++slot) {
    cluster.behaviors[slot] = {50ms + slot * 10us, 0, fmt::format("n{} port 22: refused", slot)};
  }
}

TEST(LaunchFailure, NamesAllRefusingHostsAsSoonAsTheLastFails) {
  for (const bool allows_missing_nodes : {false, true}) {
    Cluster cluster(40);
    cluster.spec.options->allows_missing_nodes = allows_missing_nodes;
    refuse_ssh(cluster, {0, 40});
    cluster.launch_and_run_for(60ms);
    cluster.expect_failed(
        "launch failed on hosts n[0-39]: cannot start the daemon: HOST port 22: refused");
  }
}

TEST(LaunchFailure, CountsTheHostsThatWereNotAttempted) {
  Cluster cluster(2000);
  refuse_ssh(cluster, {0, 2000});
  size_t attempt_count = 0;
  cluster.hosts.choose_behavior = [&](ProcessIndex, const wire::TicketT& ticket) {
    ++attempt_count;
    return cluster.behaviors.at(ticket.slot);
  };
  cluster.launch_and_run_for(100ms);
  EXPECT_EQ(attempt_count, 64U);
  cluster.expect_failed(AllOf(HasSubstr("on hosts n"), testing::Not(HasSubstr("more")),
                              EndsWith("22: refused; 1936 other hosts were not attempted")));
}

TEST(LaunchFailure, SeparatesOtherCausesAndDoesNotWaitForAHungHost) {
  Cluster cluster(10);
  refuse_ssh(cluster, {2, 7});
  cluster.behaviors[6].failure = "unknown host key";
  cluster.behaviors[8] = kHungSpawn;
  cluster.launch_and_run_for(600ms);
  cluster.expect_failed(
      "launch failed on hosts n[2-5]: cannot start the daemon: HOST port 22: refused; host n6 "
      "failed with another cause; 1 other host was not attempted or had not responded yet");
}

TEST(LaunchFailure, KeepsTheFirstCauseIfADaemonCrashesAfterwards) {
  Cluster cluster(3);
  refuse_ssh(cluster, {0, 1});
  cluster.behaviors[2] = kHungSpawn;
  cluster.launch_and_run_for(100ms);
  cluster.get_daemon(1).crash();
  cluster.network.run_for(1s);
  cluster.expect_failed(
      HasSubstr("on host n0: cannot start the daemon: n0 port 22: refused; host n1"));
}

TEST(Launch, SshFallsBackToTheRoot) {
  // With process_count 1, ssh reports a failure although it has started the daemon.
  for (const uint32_t process_count : {0, 1}) {
    Cluster cluster(300);
    cluster.use_ssh();
    cluster.hosts.choose_behavior = [&](ProcessIndex parent, const wire::TicketT&) {
      return parent == kRootProcess ? SpawnBehavior{50ms}
                                    : SpawnBehavior{20ms, process_count, "denied"};
    };
    cluster.launch_and_run_for(1s);
    cluster.expect_committed();
    EXPECT_EQ(cluster.get_root().process.get_counters().links_accepted, 300U);
  }
}

TEST(Launch, RootStartsTheHostsOfParentsWhoseSpawnsHang) {
  Cluster cluster(300);
  cluster.use_ssh();
  cluster.hosts.choose_behavior = [&](ProcessIndex parent, const wire::TicketT&) {
    return parent == kRootProcess ? SpawnBehavior{50ms} : kHungSpawn;
  };
  cluster.launch_and_run_for(6s);
  cluster.expect_committed();
}

TEST(Launch, UniformlySlowLoginsAreNotRepeated) {
  Cluster cluster(300);
  cluster.use_ssh();
  cluster.default_behavior.latency = 8s;
  size_t spawn_count = 0;
  cluster.hosts.choose_behavior = [&](ProcessIndex, const wire::TicketT&) {
    ++spawn_count;
    return cluster.default_behavior;
  };
  cluster.launch_and_run_for(30s);
  cluster.expect_committed();
  EXPECT_EQ(spawn_count, 300U);
}

TEST(Launch, ConnectTimeoutReturnsAllSlotsOfItsHost) {
  constexpr uint32_t kNodesPerHost = 8;
  Cluster cluster(100 * kNodesPerHost);
  cluster.use_ssh();
  cluster.spec.options->nodes_per_host = kNodesPerHost;
  for (SlotIndex slot = 0; slot < cluster.spec.hosts.size(); ++slot) {
    cluster.spec.hosts[slot] = fmt::format("h{}", slot / kNodesPerHost);
  }
  // Only the root reaches every third host.
  cluster.hosts.choose_behavior = [&](ProcessIndex parent, const wire::TicketT& ticket) {
    const uint32_t host = ticket.slot / kNodesPerHost;
    const bool is_dropped = host % 3 == 0 && parent != kRootProcess &&
                            cluster.processes.at(parent).slot / kNodesPerHost != host;
    return is_dropped ? SpawnBehavior{kSpawnConnectTimeout, 0, "timed out"} : SpawnBehavior{50ms};
  };
  cluster.launch_and_run_for(8s);
  cluster.expect_committed();
}

TEST(Launch, ResidentTreeDoesNotCommitWithAFrozenDaemon) {
  Cluster cluster(15);
  cluster.spec.options->is_resident = true;
  cluster.behaviors[0].latency = 600ms;
  cluster.launch_and_run_for(700ms);
  cluster.get_daemon(7).lose_machine();
  cluster.network.run_for(30s);
  cluster.expect_failed(HasSubstr("host n7: the daemon has not responded"));
}

TEST(Launch, TimeoutNamesOnlyTheHungHosts) {
  Cluster cluster(63);
  cluster.spec.launch_timeout_ms = 2000;
  cluster.behaviors[31] = cluster.behaviors[20] = kHungSpawn;
  cluster.launch_and_run_for(2100ms);
  cluster.expect_failed(AllOf(HasSubstr("timed out after 2 s"), HasSubstr("61 of 63"),
                              EndsWith("from hosts n20, n31")));
}

TEST(Launch, HungHostIsNamedLongBeforeTheTimeout) {
  Cluster cluster(63);
  cluster.behaviors[20] = kHungSpawn;
  cluster.behaviors[31].latency = 3s;
  cluster.launch_and_run_for(7s);
  EXPECT_THAT(cluster.get_root().warnings, ElementsAre());
  cluster.network.run_for(1s);
  const auto warning = EndsWith("62 of 63 daemons started; waiting for host n20");
  EXPECT_THAT(cluster.get_root().warnings, ElementsAre(warning));
  cluster.network.run_for(60s);
  EXPECT_THAT(cluster.get_root().warnings, ElementsAre(warning));
}

TEST(Launch, TimeoutNamesAFrozenInteriorDaemon) {
  Cluster cluster(63);
  cluster.spec.launch_timeout_ms = 3000;
  cluster.launch_and_run_for(180ms);
  cluster.get_daemon(47).lose_machine();  // the first child of the root's first child
  cluster.network.run_for(30s);
  cluster.expect_failed(EndsWith("from host n47"));
}

TEST(Launch, SlowSpawnIsNotASilentDaemon) {
  Cluster cluster(15);
  cluster.behaviors[14].latency = 60s;
  cluster.launch_and_run_for(61s);
  cluster.expect_committed();
}

class SeededLaunch : public testing::TestWithParam<uint64_t> {
 protected:
  // Runs until a random time before the commit, which one slow host holds back for 20 s.
  SeededLaunch() {
    if (GetParam() % 2 == 0) cluster_.use_ssh();
    for (SlotIndex slot = 0; slot < kNodeCount; ++slot) {
      cluster_.behaviors[slot] = {network_.draw_duration(slot % 8 == 0 ? 900ms : 40ms),
                                  network_.draw_integer(10) == 0 ? 2U : 1U};
    }
    cluster_.behaviors[0].latency = 20s;
    cluster_.launch_and_run_for(200ms + network_.draw_duration(300ms));
  }

  LaunchProcess& choose_started_daemon() {
    std::vector<LaunchProcess*> daemons;
    for (LaunchProcess& entry : cluster_.processes) {
      if (entry.has_called_back && entry.process.is_alive()) daemons.push_back(&entry);
    }
    return *daemons.at(network_.draw_integer(daemons.size()));
  }

  void expect_failure_of(const LaunchProcess& daemon, const std::string& cause) {
    cluster_.expect_failed(HasSubstr(fmt::format("host n{}: {}", daemon.slot, cause)));
  }

  static constexpr uint32_t kNodeCount = 100;
  Cluster cluster_{kNodeCount, GetParam()};
  SimulatedNetwork& network_ = cluster_.network;
};

TEST_P(SeededLaunch, CrashedDaemonIsNamed) {
  LaunchProcess& daemon = choose_started_daemon();
  daemon.process.crash();
  network_.run_for(1s);
  expect_failure_of(daemon, "lost the connection");
}

TEST_P(SeededLaunch, SilentDaemonIsNamed) {
  LaunchProcess& daemon = choose_started_daemon();
  daemon.process.lose_machine();
  network_.run_for(30s);
  expect_failure_of(daemon, "the daemon has not responded");
}

TEST_P(SeededLaunch, IsolatedDaemonIsNamedAndExits) {
  const LaunchProcess& daemon = choose_started_daemon();
  network_.isolate_process(daemon.process.get_index());
  network_.run_for(30s);
  expect_failure_of(daemon, "the daemon has not responded");
}

TEST_P(SeededLaunch, ResetLinksFailTheLaunchOnce) {
  const LaunchProcess& daemon = choose_started_daemon();
  network_.reset_links(daemon.process.get_index());
  network_.run_for(30s);
  // The first report may concern the link to the daemon's parent or to one of its children.
  cluster_.expect_failed(
      AllOf(HasSubstr("lost the connection"), HasSubstr(fmt::format("host n{}:", daemon.slot))));
}

TEST_P(SeededLaunch, DaemonsExitWhenTheRootIsKilled) {
  cluster_.get_root().process.crash();
  network_.run_for(1s);
  EXPECT_EQ(cluster_.count_live_processes(), 0U);
}

TEST_P(SeededLaunch, DaemonsExitWhenTheRootIsFrozen) {
  cluster_.get_root().process.pause();
  network_.run_for(15s);
  EXPECT_EQ(cluster_.count_live_processes(), 1U);
}

TEST_P(SeededLaunch, ToleratesPausesAndABlackoutOfThreeSeconds) {
  cluster_.get_root().process.pause_for(3s);
  choose_started_daemon().process.pause_for(3s);
  network_.run_for(4s);
  network_.block_all();
  network_.run_for(3s);
  network_.heal_partitions();
  network_.run_for(30s);
  cluster_.expect_committed();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededLaunch, testing::Range<uint64_t>(1, 41));

// Returns the hosts of the committed nodes, and checks that no other daemon is alive.
std::vector<std::string> get_committed_hosts(Cluster& cluster) {
  EXPECT_THAT(cluster.get_root().failures, ElementsAre());
  std::vector<std::string> hosts(cluster.spec.hosts.size() -
                                 cluster.spec.options->spare_node_count);
  EXPECT_EQ(cluster.count_live_processes(), hosts.size() + 1);
  for (const LaunchProcess& daemon : cluster.processes) {
    if (daemon.node && daemon.node != kRootNode) {
      hosts.at(*daemon.node) += cluster.spec.hosts[daemon.slot];
    }
  }
  return hosts;
}

TEST(SpareNodes, AreNotAwaitedIfEveryHostStarts) {
  Cluster cluster(5);
  cluster.spec.options->spare_node_count = 2;
  cluster.behaviors[4].process_count = 0;
  cluster.launch_and_run_for(30s);
  EXPECT_THAT(get_committed_hosts(cluster), ElementsAre("n0", "n1", "n2"));
  EXPECT_LT(cluster.get_root().commit_latency, 200ms);
}

TEST(SpareNodes, ReplaceARefusedAndAHungHostAtEveryPosition) {
  for (SlotIndex slot = 0; slot < 120; ++slot) {
    Cluster cluster(63, slot);
    if (slot >= 60) cluster.use_ssh();
    cluster.spec.options->spare_node_count = 3;
    const SlotIndex refused_slot = slot % 60;
    const SlotIndex hung_slot = (slot + 17) % 60;
    cluster.behaviors[refused_slot] = {.process_count = 0, .failure = "refused"};
    cluster.behaviors[hung_slot].process_count = 0;
    cluster.launch_and_run_for(30s);
    std::vector expected(cluster.spec.hosts.begin(), cluster.spec.hosts.begin() + 60);
    expected[std::min(refused_slot, hung_slot)] = "n60";
    expected[std::max(refused_slot, hung_slot)] = "n61";
    ASSERT_EQ(get_committed_hosts(cluster), expected);
    EXPECT_LT(cluster.get_root().commit_latency / 1ms, 1700) << slot;
  }
}

TEST(SpareNodes, ReplaceADaemonThatFailsAfterItsCallbackAndKeepItsSubtree) {
  for (const bool is_crash : {true, false}) {
    Cluster cluster(15);
    cluster.spec.options->spare_node_count = 1;
    cluster.behaviors[13].latency = 600ms;
    cluster.launch_and_run_for(400ms);
    SimulatedProcess& daemon = cluster.get_daemon(7);
    is_crash ? daemon.crash() : daemon.pause_for(20s);
    cluster.network.run_for(40s);
    std::vector expected(cluster.spec.hosts.begin(), cluster.spec.hosts.end() - 1);
    expected[7] = "n14";
    EXPECT_EQ(get_committed_hosts(cluster), expected);
  }
}

// Runs the launch until `delay` after the daemon of `slot` was created, and returns that daemon.
SimulatedProcess& launch_until_daemon_exists(Cluster& cluster, SlotIndex slot, Duration delay) {
  cluster.launch_and_run_for(1ms);
  while (std::none_of(std::next(cluster.processes.begin()), cluster.processes.end(),
                      [&](const LaunchProcess& daemon) { return daemon.slot == slot; })) {
    cluster.network.run_for(1ms);
  }
  cluster.network.run_for(delay);
  return cluster.get_daemon(slot);
}

TEST(SpareNodes, ReplaceADaemonThatFreezesAtEveryPosition) {
  for (SlotIndex index = 0; index < 120; ++index) {
    const SlotIndex slot = index % 60;
    Cluster cluster(61, index);
    if (index >= 60) cluster.use_ssh();
    cluster.spec.options->spare_node_count = 1;
    cluster.behaviors[slot == 59 ? 58 : 59].latency = 400ms;  // the commit follows the freeze
    launch_until_daemon_exists(cluster, slot, 30ms).pause_for(20s);
    cluster.network.run_for(40s);
    std::vector expected(cluster.spec.hosts.begin(), cluster.spec.hosts.begin() + 60);
    expected[slot] = "n60";
    ASSERT_EQ(get_committed_hosts(cluster), expected) << index;
    EXPECT_LT(cluster.get_root().commit_latency / 1ms, 2500) << index;
  }
}

TEST(SpareNodes, PausesThatOutnumberThemAreAwaited) {
  Cluster cluster(15);
  cluster.spec.options->spare_node_count = 1;
  cluster.behaviors[13].latency = 600ms;
  cluster.launch_and_run_for(400ms);
  for (const SlotIndex slot : {0, 7}) cluster.get_daemon(slot).pause_for(3s);
  cluster.network.run_for(40s);
  EXPECT_EQ(get_committed_hosts(cluster),
            std::vector(cluster.spec.hosts.begin(), cluster.spec.hosts.end() - 1));
}

const SpawnBehavior kRefusedSpawn{.process_count = 0, .failure = "refused"};

// The time by which `behaviors` delay the commit, less the delay of the slowest host that is kept.
Duration measure_excess_delay(uint32_t node_count, uint32_t spare_count, bool is_serial,
                              const std::map<SlotIndex, SpawnBehavior>& behaviors) {
  std::array<Duration, 2> latencies{};
  Duration max_kept_delay{};
  for (const bool has_faults : {false, true}) {
    Cluster cluster(node_count + spare_count, 1, {.delay = 500us});
    cluster.spec.options->spawn_method = wire::SpawnMethod::Agent;
    cluster.spec.options->spare_node_count = spare_count;
    cluster.set_spawn_model(50ms, is_serial ? 1 : 0);
    if (has_faults) cluster.behaviors = behaviors;
    cluster.launch_and_run_for(0s);
    for (int step = 0; step < 600 && !cluster.get_root().node; ++step) {
      cluster.network.run_for(100ms);
    }
    cluster.network.run_for(200ms);
    latencies.at(has_faults ? 1 : 0) =
        cluster.get_root().node ? cluster.get_root().commit_latency : 60s;
    for (const LaunchProcess& daemon : cluster.processes) {
      if (!daemon.node || !cluster.behaviors.contains(daemon.slot)) continue;
      max_kept_delay = std::max(max_kept_delay, cluster.behaviors.at(daemon.slot).latency);
    }
  }
  return latencies[1] - latencies[0] - max_kept_delay;
}

// 0.6% of the hosts refuse or hang.
std::map<SlotIndex, SpawnBehavior> draw_bad_hosts(uint32_t node_count, uint32_t slow_count,
                                                  uint64_t seed) {
  std::mt19937_64 random(seed);
  std::map<SlotIndex, SpawnBehavior> behaviors;
  const size_t dead_count = node_count * 6 / 1000;
  while (behaviors.size() < dead_count + slow_count) {
    SpawnBehavior behavior = behaviors.size() % 2 == 0 ? kHungSpawn : kRefusedSpawn;
    if (behaviors.size() >= dead_count) behavior = {.latency = Duration(random() % 3'000'000)};
    behaviors.emplace(random() % node_count, behavior);
  }
  return behaviors;
}

TEST(BadHosts, CostTheDelayOfTheSlowestKeptHostAndHalfASecond) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const auto behaviors = draw_bad_hosts(2000, seed % 4 == 0 ? 0 : 40, seed);
    EXPECT_LT(measure_excess_delay(2000, 16, seed < 6, behaviors) / 1ms, 500) << seed;
  }
  EXPECT_LT(measure_excess_delay(16000, 128, true, draw_bad_hosts(16000, 320, 1)) / 1ms, 500);
}

TEST(BadHosts, AdjacentOnesAreNotTriedInTurn) {
  for (const SlotIndex first_slot : {0, 500, 1000, 1024, 1500, 1936}) {
    for (const SpawnBehavior& behavior : {kHungSpawn, kRefusedSpawn}) {
      std::map<SlotIndex, SpawnBehavior> behaviors;
      for (SlotIndex slot = first_slot; slot < first_slot + 64; ++slot) behaviors[slot] = behavior;
      EXPECT_LT(measure_excess_delay(2000, 80, true, behaviors) / 1ms, 1500) << first_slot;
    }
  }
}

// Serial spawns through agents. A fault of a host affects every spawn from another host.
Duration launch_on_large_hosts(const std::map<uint32_t, SpawnBehavior>& host_behaviors,
                               const std::map<SlotIndex, SpawnBehavior>& slot_behaviors,
                               uint32_t spare_count) {
  constexpr uint32_t kNodesPerHost = 64;
  Cluster cluster(31 * kNodesPerHost, 1, {.delay = 500us});
  for (SlotIndex slot = 0; slot < cluster.spec.hosts.size(); ++slot) {
    cluster.spec.hosts[slot] = fmt::format("h{}", slot / kNodesPerHost);
  }
  cluster.spec.options->spawn_method = wire::SpawnMethod::Agent;
  cluster.spec.options->nodes_per_host = kNodesPerHost;
  cluster.spec.options->spare_node_count = spare_count;
  cluster.hosts.choose_behavior = [&](ProcessIndex parent, const wire::TicketT& ticket) {
    const uint32_t host = ticket.slot / kNodesPerHost;
    const bool is_remote =
        parent == kRootProcess || cluster.processes.at(parent).slot / kNodesPerHost != host;
    if (is_remote && host_behaviors.contains(host)) return host_behaviors.at(host);
    return slot_behaviors.contains(ticket.slot) ? slot_behaviors.at(ticket.slot) : SpawnBehavior{};
  };
  cluster.launch_and_run_for(8s);
  EXPECT_TRUE(cluster.get_root().node);
  return cluster.get_root().commit_latency;
}

TEST(BadHosts, WithManyNodesAreNotTriedOncePerNode) {
  const Duration latency = launch_on_large_hosts({}, {}, 128);
  EXPECT_LT(latency / 1ms, 12 * 50);
  for (const uint32_t host : {0, 7, 15, 22}) {
    std::map<uint32_t, SpawnBehavior> behaviors{{host, kHungSpawn}, {host + 4, kRefusedSpawn}};
    EXPECT_LT((launch_on_large_hosts(behaviors, {}, 128) - latency) / 1ms, 600) << host;
    behaviors[host + 1].latency = 2s;
    EXPECT_LT((launch_on_large_hosts(behaviors, {}, 128) - latency) / 1ms, 2750) << host;
  }
}

TEST(BadHosts, HungSpawnsDoNotCostTheOtherNodesOfTheirHost) {
  EXPECT_LT(launch_on_large_hosts({}, {{960, kHungSpawn}}, 1) / 1ms, 1200);
  EXPECT_LT(launch_on_large_hosts({}, {{960, kHungSpawn}, {961, kHungSpawn}}, 2) / 1ms, 6500);
}

TEST(SpareNodes, ReplaceSlowHostsThatKeepCallingBack) {
  Cluster cluster(240);
  cluster.spec.options->spare_node_count = 40;
  for (SlotIndex slot = 0; slot < 200; slot += 5) cluster.behaviors[slot].latency = slot * 15ms;
  cluster.launch_and_run_for(20s);
  EXPECT_EQ(get_committed_hosts(cluster).size(), 200U);
  EXPECT_LT(cluster.get_root().commit_latency / 1ms, 1500);  // the last takes 2,925 ms
}

TEST(SpareNodes, ReplaceSlowHostsAtOnceWhenTheyFinallySuffice) {
  Cluster cluster(1002);
  cluster.spec.options->spare_node_count = 2;
  cluster.behaviors = {{100, kHungSpawn}, {300, kHungSpawn}, {500, {.latency = 2s}}};
  cluster.launch_and_run_for(20s);
  ASSERT_EQ(get_committed_hosts(cluster).size(), 1000U);
  const Duration slow_host_latency =
      std::ranges::find(cluster.processes, 500U, &LaunchProcess::slot)->commit_latency;
  EXPECT_LT(slow_host_latency / 1ms, 100);  // from the start of its daemon
}

TEST(SpareNodes, LaunchFailsWhenFailuresOutnumberThem) {
  Cluster cluster(9);
  cluster.spec.options->spare_node_count = 1;
  cluster.behaviors[2] = cluster.behaviors[6] = {.process_count = 0, .failure = "refused"};
  cluster.launch_and_run_for(30s);
  EXPECT_THAT(
      cluster.get_root().failures,
      ElementsAre(HasSubstr("n2, n6: cannot start the daemon: refused; no spare node is left")));
  EXPECT_EQ(cluster.count_live_processes(), 0);
}

}  // namespace
}  // namespace banyan::test
