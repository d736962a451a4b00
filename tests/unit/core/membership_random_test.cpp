// Seeded random fault schedules. BANYAN_FIRST_SEED and BANYAN_SEED_COUNT select the seeds.
//
// A schedule has several episodes. In each, nodes fail and links are reset at random times, while
// either processes pause or the network has one blackout, for up to 3 s. One link may be blackholed
// throughout. Exactly the failed nodes must die, and every survivor must know within 10 s.
#include <gmock/gmock.h>

#include <cstdlib>

#include "support/membership_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFaultWindow = 7s;
// With fewer survivors, one blackholed link could cut a healthy node off.
constexpr uint32_t kMinSurvivorCount = 3;

class RandomSchedule : public MembershipCluster {
 public:
  using MembershipCluster::MembershipCluster;

  void run_and_check() {
    network_.get_conditions().jitter = network_.draw_duration(draw_index(4) == 0 ? 20ms : 1ms);
    start_all();
    if (draw_index(4) == 0) network_.get_conditions().loss_probability = 0.01;
    if (draw_index(3) == 0) {
      const NodeIndex node = draw_node();
      blackholed_link_ = {node, get_index(get_tree().get_parent(node))};
      restore_permanent_partitions();
    }
    for (int episode = 0; episode < 2; ++episode) run_episode();
    run_for(6s);
    check_outcome();
  }

 private:
  struct Failure {
    IndexSet nodes;
    TimePoint time;
  };
  struct Outage {
    IndexSet processes;
    TimePoint start_time;
    TimePoint end_time;
  };

  uint32_t draw_index(uint32_t bound) {
    return static_cast<uint32_t>(network_.draw_integer(bound));
  }
  // Biased towards the chain of interior nodes 0, 1, 2.
  NodeIndex draw_node() { return draw_index(draw_index(3) == 0 ? 3 : get_node_count()); }
  Duration draw_outage_duration() { return draw_index(2) == 0 ? 3s : network_.draw_duration(3s); }

  IndexSet draw_group() {
    const NodeIndex node = draw_node();
    switch (draw_index(4)) {
      case 0:
        return IndexSet({node, node + 1 + draw_index(get_node_count() - node)});
      case 1:
        return draw_nodes(1 + get_node_count() / 10);
      default:
        return IndexSet::from_indexes({node});
    }
  }

  void schedule_faults(uint32_t count, void (RandomSchedule::*inject_fault)()) {
    for (uint32_t index = 0; index < count; ++index) {
      network_.get_scheduler().schedule_task(network_.draw_duration(kFaultWindow),
                                             [this, inject_fault] { (this->*inject_fault)(); });
    }
  }

  void run_episode() {
    paused_processes_ = {};
    schedule_faults(draw_index(4), &RandomSchedule::inject_failure);
    schedule_faults(draw_index(4), &RandomSchedule::inject_reset);
    if (draw_index(4) == 0) {
      schedule_faults(1, &RandomSchedule::inject_blackout);
    } else {
      schedule_faults(draw_index(4), &RandomSchedule::inject_pause);
    }
    run_for(kFaultWindow + 10s);
  }

  void inject_failure() {
    const IndexSet nodes = draw_group() - failed_nodes_;
    if (nodes.empty() || (failed_nodes_ | nodes).size() + kMinSurvivorCount > get_node_count()) {
      return;
    }
    failed_nodes_ |= nodes;
    failures_.push_back({nodes, get_time()});
    const std::string kind = std::array{"crash", "loss", "freeze", "partition"}[draw_index(4)];
    log_fault(kind, nodes);
    for (const NodeIndex node : nodes.to_vector()) {
      if (kind == "crash") get_process(node).crash();
      if (kind == "loss") get_process(node).lose_machine();
      if (kind == "freeze") get_process(node).pause();
    }
    if (kind == "partition") {
      partitioned_sides_.push_back(nodes);
      network_.partition(nodes, get_all_processes() - nodes);
    }
  }

  void inject_reset() {
    const ProcessIndex index = draw_index(get_node_count() + 1);
    log_fault("reset", IndexSet::from_indexes({index}));
    network_.reset_links(index);
  }

  void inject_pause() {
    const IndexSet group =
        draw_index(4) == 0 ? IndexSet::from_indexes({get_index(kRootNode)}) : draw_group();
    const IndexSet processes = group - paused_processes_ - failed_nodes_;
    paused_processes_ |= processes;
    for (const ProcessIndex index : processes.to_vector()) get_process(index).pause();
    start_outage("pause", processes, [this, processes] {
      for (const auto index : (processes - failed_nodes_).to_vector()) get_process(index).resume();
    });
  }

  void inject_blackout() {
    const IndexSet processes = draw_index(2) == 0 ? get_all_processes() : draw_group();
    if (draw_index(2) == 0) network_.block_one_way(get_all_processes(), processes);
    network_.block_one_way(processes, get_all_processes());
    start_outage("blackout", processes, [this] { restore_permanent_partitions(); });
  }

  void start_outage(const std::string& kind, const IndexSet& processes,
                    std::function<void()> end_outage) {
    const Duration duration = draw_outage_duration();
    log_fault(kind + " for " + std::to_string(duration / 1ms) + " ms", processes);
    outages_.push_back({processes, get_time(), get_time() + duration});
    network_.get_scheduler().schedule_task(duration, std::move(end_outage));
  }

  void restore_permanent_partitions() {
    network_.heal_partitions();
    if (blackholed_link_) network_.block_pair(blackholed_link_->first, blackholed_link_->second);
    for (const IndexSet& side : partitioned_sides_) {
      network_.partition(side, get_all_processes() - side);
    }
  }

  IndexSet get_all_processes() const { return IndexSet({0, get_node_count() + 1}); }

  void log_fault(const std::string& kind, const IndexSet& processes) {
    log_ += "\n" + std::to_string((get_time() - start_time_) / 1ms) + " ms: " + kind + " of " +
            processes.to_string();
  }

  // An observer cannot learn anything during an outage of its own. If one begins before the
  // deadline, the observer has until 1 s after its end.
  TimePoint get_deadline(NodeIndex observer, const Failure& failure) const {
    TimePoint deadline = failure.time + 10s;
    for (const Outage& outage : outages_) {
      if (outage.processes.contains(observer) && outage.start_time < deadline) {
        deadline = std::max(deadline, outage.end_time + 1s);
      }
    }
    return deadline;
  }

  void check_outcome() {
    SCOPED_TRACE(testing::Message()
                 << "blackholed link " << testing::PrintToString(blackholed_link_) << ", loss "
                 << network_.get_conditions().loss_probability << log_);
    EXPECT_THAT(get_violations(), testing::IsEmpty());
    ASSERT_EQ(get_view().dead_nodes.to_string(), failed_nodes_.to_string());
    ASSERT_EQ((get_fenced_nodes() - failed_nodes_).to_string(), "");
    for (const Failure& failure : failures_) {
      for (const NodeIndex node : (get_all_nodes() - failed_nodes_).to_vector()) {
        ASSERT_LT((get_detection_time(node, failure.nodes) - failure.time) / 1ms,
                  (get_deadline(node, failure) - failure.time) / 1ms)
            << "observer " << node << ", failed nodes " << failure.nodes.to_string();
      }
    }
  }

  SimulatedNetwork& network_ = get_network();
  TimePoint start_time_ = get_time();
  std::optional<std::pair<ProcessIndex, ProcessIndex>> blackholed_link_;
  std::vector<IndexSet> partitioned_sides_;
  IndexSet failed_nodes_;
  IndexSet paused_processes_;
  std::vector<Failure> failures_;
  std::vector<Outage> outages_;
  std::string log_;
};

uint64_t get_environment_integer(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

void run_schedule(uint32_t node_count, uint32_t radix, uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed " << seed << ", " << node_count << " nodes, radix "
                                  << radix);
  RandomSchedule(node_count, radix, seed).run_and_check();
}

void run_small_schedule(uint64_t seed) {
  run_schedule(4 + seed % 41, std::array{2, 3, 16}[seed % 3], seed);
}

TEST(MembershipRandomTest, RegressionSeeds) {
  for (const uint64_t seed : {3236, 3879, 6498, 8120, 11903, 13098, 19128, 23359, 31021, 33426,
                              13230, 21115, 24415, 42969, 47508, 53574, 66332}) {
    run_small_schedule(seed);
  }
}

constexpr int kSeedGroupCount = 8;

// The parameter is the seed's offset from BANYAN_FIRST_SEED, modulo kSeedGroupCount.
using MembershipSeedGroupTest = testing::TestWithParam<int>;

TEST_P(MembershipSeedGroupTest, OnlyFailedNodesDie) {
  const uint64_t first_seed = get_environment_integer("BANYAN_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_integer("BANYAN_SEED_COUNT", 1000);
  for (uint64_t offset = GetParam(); offset < seed_count; offset += kSeedGroupCount) {
    run_small_schedule(first_seed + offset);
  }
}

INSTANTIATE_TEST_SUITE_P(Small, MembershipSeedGroupTest, testing::Range(0, kSeedGroupCount));

using MembershipRandomScaleTest = testing::TestWithParam<std::tuple<int, int, int>>;

TEST_P(MembershipRandomScaleTest, OnlyFailedNodesDie) {
  const auto [node_count, radix, seed_offset] = GetParam();
  run_schedule(node_count, radix, get_environment_integer("BANYAN_FIRST_SEED", 0) + seed_offset);
}

INSTANTIATE_TEST_SUITE_P(Large, MembershipRandomScaleTest,
                         testing::Values(std::tuple{2000, 2, 0}, std::tuple{2000, 16, 1},
                                         std::tuple{16000, 16, 2}));

}  // namespace
}  // namespace banyan::test
