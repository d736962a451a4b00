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

// Pauses of 3 s on all nodes but the returned leaf make the tree overloaded. The next fault follows
// 6 to 8 s later, while all ranks but one wait in a fence.
NodeIndex add_rolling_pauses(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.node_count = std::max(scenario.node_count, 40U);
  scenario.radix = scenario.radix == 2 ? 4 : 8;
  scenario.ranks_per_node = 2;
  scenario.workload = {.round_count = 1,
                       .max_subset_count = 0,
                       .has_only_puts = true,
                       .max_compute_time = 300ms,
                       .late_rank_delay = 20s};
  scenario.rolling_pauses.max_gap = 6s;
  const NodeIndex leaf = builder.draw_path().front();
  scenario.faults.push_back({.kind = kPauseInTurn,
                             .targets = builder.get_all_nodes() - IndexSet::from_indexes({leaf}),
                             .duration = 20s});
  return leaf;
}

Trigger draw_time_in_overload(Builder& builder) {
  return {.delay = 6s + builder.random.draw_duration(2s)};
}

void add_rank_crash_in_overload(Builder& builder) {
  const NodeIndex leaf = add_rolling_pauses(builder);
  const Rank rank = builder.scenario.get_ranks(leaf).first;
  builder.add_fault(kCrashRank, IndexSet::from_indexes({rank}), draw_time_in_overload(builder));
}

void add_node_failure_in_overload(Builder& builder, FaultKind kind) {
  const NodeIndex leaf = add_rolling_pauses(builder);
  builder.add_fault(kind, IndexSet::from_indexes({leaf}), draw_time_in_overload(builder));
}

// A node is left with one path just as a third of the others pause.
void add_path_fault_in_mass_pause(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.node_count = std::max(scenario.node_count, 3U);
  scenario.workload.late_rank_delay = 12s;
  const IndexSet nodes = builder.draw_nodes(2);
  builder.add_fault(kSingleRelay, nodes, Trigger{.delay = 1s});
  builder.add_fault(kPause, builder.draw_nodes(scenario.node_count / 3) - nodes,
                    Trigger{.delay = 1s});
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
  cases["overload+rank-crash"] = add_rank_crash_in_overload;
  cases["overload+node-crash"] = [](Builder& builder) {
    add_node_failure_in_overload(builder, kCrash);
  };
  cases["overload+freeze"] = [](Builder& builder) {
    add_node_failure_in_overload(builder, kFreeze);
  };
  cases["overload+freeze-and-root-pause"] = [](Builder& builder) {
    add_node_failure_in_overload(builder, kFreeze);
    // A node must answer a heartbeat between two pauses.
    builder.scenario.rolling_pauses = {.min_gap = 4s, .max_gap = 6s};
    builder.add_fault(kPause, select_root(builder), builder.draw_following_trigger(7500ms));
  };
  cases["overload+short-gaps"] = [](Builder& builder) {
    add_rolling_pauses(builder);
    builder.scenario.rolling_pauses = {.min_gap = 300ms, .max_gap = 500ms};
  };
  cases["overload+single-relay"] = add_path_fault_in_mass_pause;
  cases["single-relay"] = [](Builder& builder) {
    if (builder.scenario.node_count >= 2) builder.add_fault(kSingleRelay, builder.draw_nodes(2));
  };
  return cases;
}

}  // namespace banyan::simulation
