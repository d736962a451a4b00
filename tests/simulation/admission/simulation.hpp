// A resident tree's job queue, client service and submitters under faults. The ranks only write
// output, read stdin and count signals.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

// When a fault follows the previous one.
enum class FaultSpacing : uint8_t { kAfterRecovery, kDuringRecovery };

// With has_joins, nodes are added just before most faults.
SimulationResult run_simulation(uint64_t seed, TraceLevel trace_level, FaultSpacing spacing,
                                bool has_joins = false);

}  // namespace banyan::simulation::admission
