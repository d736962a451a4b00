// Nodes that join a resident tree, at the limits that the `admission-joins` case does not reach.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

// More nodes join than the tree has, and a partition begins meanwhile. At most one side may
// continue, and it must have every confirmed job.
SimulationResult run_join_partition(uint64_t seed, TraceLevel trace_level);
// One node after another crashes and returns, join_count times, while jobs run.
SimulationResult run_join_churn(uint64_t seed, uint32_t join_count, TraceLevel trace_level);

}  // namespace banyan::simulation::admission
