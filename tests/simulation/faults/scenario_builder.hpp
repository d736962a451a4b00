#pragma once

#include "core/topology/tree.hpp"
#include "simulation/random.hpp"
#include "simulation/scenario.hpp"

namespace banyan::simulation {

// Draws a cluster and a workload, and then the targets and triggers of faults.
struct ScenarioBuilder {
  // Even seeds have radix 2 and odd ones radix 16. With a node_count of 0, a small one is drawn.
  ScenarioBuilder(uint64_t seed, uint32_t node_count, uint32_t salt);

  IndexSet get_all_nodes() const { return IndexSet({0, scenario.node_count}); }
  IndexSet draw_rank();
  IndexSet draw_nodes(uint32_t count);
  IndexSet draw_contiguous_nodes();
  // A leaf and its ancestors, without the root. Of the longest among a few samples.
  std::vector<NodeIndex> draw_path();
  // A node and its parent, which may be the root.
  IndexSet draw_link();

  // At any protocol step. Most fire while the job runs.
  Trigger draw_trigger();
  Trigger draw_following_trigger(Duration max_delay);
  // Draws the trigger unless it is given, and the duration.
  void add_fault(FaultKind kind, IndexSet targets, std::optional<Trigger> trigger = {});

  Random random;
  Scenario scenario;
};

}  // namespace banyan::simulation
