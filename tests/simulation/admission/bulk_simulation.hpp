// Submissions and aborts of large ensembles while a node is silent, and so no checkpoint completes.
// The replicated log must stay short, and requests for single jobs must not wait.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

SimulationResult run_bulk_simulation(uint64_t seed, TraceLevel trace_level);

}  // namespace banyan::simulation::admission
