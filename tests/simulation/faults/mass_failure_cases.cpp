#include "simulation/faults/mass_failure_cases.hpp"

namespace banyan::simulation {
namespace {

using enum FaultKind;

// Random nodes, a contiguous range, evenly spaced nodes, or those with the largest subtrees.
IndexSet select_share(Builder& builder, uint32_t percent) {
  const uint32_t node_count = builder.scenario.node_count;
  const uint32_t count = std::max(1U, node_count * percent / 100);
  std::vector<NodeIndex> nodes = builder.get_all_nodes().to_vector();
  switch (builder.random.draw_integer(4)) {
    case 0:
      return builder.draw_nodes(count);
    case 1:
      std::ranges::rotate(nodes, nodes.begin() + builder.random.draw_integer(node_count));
      break;
    case 2:
      for (uint32_t index = 0; index < count; ++index) nodes[index] = index * node_count / count;
      break;
    default:
      const Tree tree(node_count, builder.scenario.radix);
      std::ranges::stable_sort(nodes, std::greater(),
                               [&](NodeIndex node) { return tree.get_subtree(node).size(); });
  }
  nodes.resize(count);
  IndexSet targets;
  for (const NodeIndex node : nodes) targets.insert(node);
  return targets;
}

void add_fault_after_fence(Builder& builder, FaultKind kind, IndexSet targets) {
  builder.scenario.costs.emplace();
  builder.add_fault(kind, std::move(targets),
                    Trigger{.event = Trigger::Event::kFrameSent,
                            .frame_name = "FenceDecision",
                            .delay = builder.random.draw_duration(100ms)});
}

// All at once in a job that a failure ends, or else on a random quarter of the nodes at a time.
void add_crash_of_all_ranks(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.costs.emplace();
  scenario.radix = 8;
  scenario.ranks_per_node = 64;
  scenario.workload = {.round_count = 1,
                       .max_subset_count = 0,
                       .has_only_puts = true,
                       .max_compute_time = 60s,
                       .late_rank_delay = 10s};
  scenario.aborts_on_failure = scenario.seed % 2 == 0;
  scenario.result_timeout = 15s;
  std::vector<IndexSet> rank_sets(scenario.aborts_on_failure ? 1 : 4);
  for (NodeIndex node = 0; node < scenario.node_count; ++node) {
    rank_sets[builder.random.draw_integer(rank_sets.size())].insert(scenario.get_ranks(node));
  }
  for (Duration delay{}; IndexSet & ranks : rank_sets) {
    if (!ranks.empty()) builder.add_fault(kCrashRank, ranks, Trigger{.delay = delay += 300ms});
  }
}

// As in the start of 64 ranks on each of 64 nodes of every two-core machine.
void add_rolling_starvation(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.costs.emplace();
  scenario.radix = 8;
  scenario.nodes_per_machine = 64;
  scenario.max_link_count = 1024;
  scenario.workload = {.round_count = 3, .max_compute_time = 300ms};
  scenario.faults.push_back({.kind = kStarveMachines, .duration = 15s});
}

}  // namespace

std::map<std::string, Case> make_mass_failure_cases() {
  std::map<std::string, Case> cases;
  cases["freeze-three-quarters"] = [](Builder& builder) {
    add_fault_after_fence(builder, kFreeze,
                          builder.draw_nodes(builder.scenario.node_count * 3 / 4));
  };
  cases["mass-failure"] = [](Builder& builder) {
    const FaultKind kind =
        std::array{kFreeze, kCrash, kLoseMachine}.at(builder.random.draw_integer(3));
    add_fault_after_fence(builder, kind,
                          select_share(builder, 10 + builder.random.draw_integer(81)));
  };
  // Every node reports to the root at once.
  cases["crash-ranks-on-most-nodes"] = [](Builder& builder) {
    IndexSet ranks;
    for (const NodeIndex node : select_share(builder, 90).to_vector()) {
      ranks.insert(builder.scenario.get_ranks(node).first);
    }
    add_fault_after_fence(builder, kCrashRank, ranks);
  };
  cases["crash-all-ranks"] = add_crash_of_all_ranks;
  cases["lose-quarter"] = [](Builder& builder) {
    add_fault_after_fence(builder, kLoseMachine, select_share(builder, 25));
    builder.scenario.max_link_count = 1024;
  };
  cases["starvation"] = add_rolling_starvation;
  cases["single-relay"] = [](Builder& builder) {
    if (builder.scenario.node_count >= 2) builder.add_fault(kSingleRelay, builder.draw_nodes(2));
  };
  return cases;
}

}  // namespace banyan::simulation
