#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation {

using ObserverFactory = std::function<std::unique_ptr<Observer>(Context&)>;

// Runs until every process has ended or a promise is violated. Prints the trace on stdout.
SimulationResult run_simulation(const Scenario& scenario, TraceLevel trace_level,
                                const ObserverFactory& make_observer = {});

}  // namespace banyan::simulation
