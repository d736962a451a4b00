#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation {

// Runs until every process has ended or a promise is violated. Prints the trace on stdout.
SimulationResult run_simulation(const Scenario& scenario, TraceLevel trace_level);

}  // namespace banyan::simulation
