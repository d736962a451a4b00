// A resident tree's job queue, client service and submitters under faults. The ranks only write
// output, read stdin and count signals.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

// When a fault follows the previous one.
enum class FaultSpacing : uint8_t { kAfterRecovery, kDuringRecovery };

SimulationResult run_simulation(uint64_t seed, TraceLevel trace_level, FaultSpacing spacing);

}  // namespace banyan::simulation::admission
