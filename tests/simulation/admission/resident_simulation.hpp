#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

// Simulation is an Observer that is constructed from the Context and `arguments`, and has
// run_to_end.
template <typename Simulation>
SimulationResult run_resident_simulation(uint64_t seed, uint32_t node_count, TraceLevel trace_level,
                                         std::optional<test::CostModel> costs, auto... arguments) {
  test::SimulatedNetwork network(seed, {.costs = costs});
  SimulationResult result;
  std::list<Context> contexts;
  const Scenario scenario{.seed = seed,
                          .node_count = node_count,
                          .radix = seed % 2 == 0 ? 2U : 16U,
                          .is_resident = true};
  Context& context = contexts.emplace_back(scenario, trace_level, network, result, contexts);
  auto simulation = std::make_unique<Simulation>(context, arguments...);
  Simulation& observer = *simulation;
  context.observers.push_back(std::move(simulation));
  try {
    observer.run_to_end();
  } catch (const std::exception& error) {
    result.violation = error.what();
    context.trace_event(TraceLevel::kCluster, "VIOLATION {}", error.what());
  }
  const auto observers = std::exchange(context.observers, {});
  return result;
}

}  // namespace banyan::simulation::admission
