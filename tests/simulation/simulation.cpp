#include "simulation/simulation.hpp"

#include "simulation/checkers/checkers.hpp"
#include "simulation/faults/fault_injector.hpp"

namespace banyan::simulation {
namespace {

bool has_live_process(test::SimulatedNetwork& network) {
  for (test::ProcessIndex index = 0; index < network.get_process_count(); ++index) {
    if (network.get_process(index).is_alive()) return true;
  }
  return false;
}

}  // namespace

SimulationResult run_simulation(const Scenario& scenario, TraceLevel trace_level,
                                const ObserverFactory& make_observer) {
  test::SimulatedNetwork network(scenario.seed, {.costs = scenario.costs});
  SimulationResult result;
  std::list<Context> jobs;
  Context& context = jobs.emplace_back(scenario, trace_level, network, result, jobs);
  for (Scenario job_scenario = scenario; const JobPlan& job : scenario.other_jobs) {
    job_scenario.job = job;
    job_scenario.seed += uint64_t{1} << 48;
    jobs.emplace_back(job_scenario, trace_level, network, result, jobs);
  }
  context.trace_event(TraceLevel::kCluster, "{} nodes, radix {}, {} ranks per node",
                      scenario.node_count, scenario.radix, scenario.ranks_per_node);
  for (const auto make_checker : {make_launch_checker, make_fence_checker, make_message_checker,
                                  make_pause_checker, make_death_checker, make_failover_checker}) {
    for (Context& job : jobs) job.observers.push_back(make_checker(job));
  }
  context.observers.push_back(make_load_checker(context));
  if (make_observer) context.observers.push_back(make_observer(context));
  Cluster cluster(context);
  context.observers.push_back(make_fault_scheduler(context, cluster));
  try {
    while (has_live_process(context.network)) {
      context.network.run_for(50ms);
      context.notify_all_jobs(&Observer::on_tick);
    }
  } catch (const std::exception& error) {
    context.result.violation = error.what();
    context.trace_event(TraceLevel::kCluster, "VIOLATION {}", error.what());
  }
  if (scenario.costs) {
    const test::ProcessCounters& counters = network.get_process(0).get_counters();
    context.trace_event(
        TraceLevel::kCluster,
        "the first root used {:.3f} s of CPU time, sent {} bytes, opened {} links and accepted {}",
        to_seconds(counters.cpu_time), counters.bytes_sent, counters.links_opened,
        counters.links_accepted);
  }
  context.observers.clear();
  context.result.has_job_started = context.truth.has_job_started;
  return context.result;
}

}  // namespace banyan::simulation
