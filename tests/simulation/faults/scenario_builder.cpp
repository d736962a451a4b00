#include "simulation/faults/scenario_builder.hpp"

namespace banyan::simulation {
namespace {

using Event = Trigger::Event;

// Larger clusters get small values, and faults that are certain to fire while the job runs.
constexpr uint32_t kMaxSmallNodeCount = 200;
// More than the number of distinct frame types in a run.
constexpr uint32_t kFrameTypeCount = 44;
constexpr uint32_t kLargeValueSize = 80'000;

}  // namespace

ScenarioBuilder::ScenarioBuilder(uint64_t seed, uint32_t node_count, uint32_t salt)
    : random(seed ^ (uint64_t{salt} << 32)) {
  scenario.seed = seed ^ (uint64_t{salt} << 31);
  scenario.radix = seed % 2 == 0 ? 2 : 16;
  // At radix 16 a tree needs over 16 nodes for a second level.
  const uint32_t min_node_count = scenario.radix == 16 && random.draw_boolean(60) ? 18 : 1;
  scenario.node_count = node_count != 0 ? node_count : min_node_count + random.draw_integer(16);
  scenario.spawn_concurrency = random.draw_integer(3);
  WorkloadOptions& workload = scenario.workload;
  if (scenario.node_count > kMaxSmallNodeCount) {
    workload = {.round_count = 2, .max_compute_time = 300ms};
    return;
  }
  scenario.ranks_per_node = 1 + random.draw_integer(3);
  workload.round_count = 2 + random.draw_integer(3);
  workload.max_compute_time = random.draw_boolean(50) ? 3ms : 1000ms;
  if (random.draw_boolean(10)) workload.max_value_size = kLargeValueSize;
  if (random.draw_boolean(10)) workload.max_message_size = 600'000;
  // Enough participant sets for the root to trim its records.
  if (workload.max_compute_time == 1s && random.draw_boolean(3)) workload.max_subset_count = 400;
  if (random.draw_boolean(25)) workload.late_rank_delay = 12s;
}

IndexSet ScenarioBuilder::draw_rank() {
  return IndexSet::from_indexes({random.draw_integer(scenario.get_rank_count())});
}

IndexSet ScenarioBuilder::draw_nodes(uint32_t count) {
  IndexSet nodes;
  while (nodes.size() < std::clamp(count, 1U, scenario.node_count)) {
    nodes.insert(random.draw_integer(scenario.node_count));
  }
  return nodes;
}

IndexSet ScenarioBuilder::draw_contiguous_nodes() {
  const NodeIndex first = random.draw_integer(scenario.node_count);
  return IndexSet({first, first + 1 + random.draw_integer(scenario.node_count - first)});
}

std::vector<NodeIndex> ScenarioBuilder::draw_path() {
  const Tree tree(scenario.node_count, scenario.radix);
  std::vector<NodeIndex> longest_path;
  for (int sample = 0; sample < 8; ++sample) {
    NodeIndex node = tree.get_subtree(random.draw_integer(scenario.node_count)).end - 1;
    std::vector<NodeIndex> path;
    for (; node != kRootNode; node = tree.get_parent(node)) path.push_back(node);
    if (path.size() > longest_path.size()) longest_path = std::move(path);
  }
  return longest_path;
}

IndexSet ScenarioBuilder::draw_link() {
  const NodeIndex node = random.draw_integer(scenario.node_count);
  return IndexSet::from_indexes({node, Tree(scenario.node_count, scenario.radix).get_parent(node)});
}

Trigger ScenarioBuilder::draw_trigger() {
  WorkloadOptions& workload = scenario.workload;
  if (scenario.node_count > kMaxSmallNodeCount) return {.delay = random.draw_duration(500ms)};
  const uint32_t percentile = random.draw_integer(100);
  if (percentile < 4) return {.event = Event::kFirstSpawn, .delay = random.draw_duration(300ms)};
  if (percentile < 35) {
    return {.delay =
                random.draw_duration(workload.round_count * (workload.max_compute_time + 5ms))};
  }
  // Without a delay the frame is still in flight.
  Trigger trigger{.event = Event::kFrameSent,
                  .type_index = random.draw_integer(kFrameTypeCount),
                  .frame_index = random.draw_skewed_integer(2 * scenario.node_count),
                  .delay = random.draw_duration(random.draw_boolean(50) ? 0ms : 2ms)};
  if (percentile < 45) {
    workload.max_value_size = kLargeValueSize;
    trigger.frame_name = "TransferChunk";
  } else if (percentile < 60) {
    constexpr std::array kFenceSteps{"FenceEnterVote", "FenceConfirmRequest", "FenceDecision"};
    trigger.frame_name = kFenceSteps.at(random.draw_integer(kFenceSteps.size()));
  }
  return trigger;
}

Trigger ScenarioBuilder::draw_following_trigger(Duration max_delay) {
  return {.event = Event::kPreviousFault, .delay = random.draw_duration(max_delay)};
}

void ScenarioBuilder::add_fault(FaultKind kind, IndexSet targets, std::optional<Trigger> trigger) {
  const bool is_outage = kind == FaultKind::kPause || kind == FaultKind::kBlackout;
  scenario.faults.push_back({kind, std::move(targets), trigger ? *trigger : draw_trigger(),
                             is_outage
                                 ? kToleratedOutage
                                 : random.draw_duration(random.draw_boolean(30) ? 2ms : 3000ms)});
}

}  // namespace banyan::simulation
