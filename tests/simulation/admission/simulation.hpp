// A resident tree's job queue, client service and submitters under faults. The ranks only write
// output, read stdin and count signals.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

// When a fault follows the previous one.
enum class FaultSpacing : uint8_t { kAfterRecovery, kDuringRecovery };

// kJoins: nodes are added just before most faults. kChildJobs: the ranks spawn children.
enum class Variant : uint8_t { kPlain, kJoins, kChildJobs };

SimulationResult run_simulation(uint64_t seed, TraceLevel trace_level, FaultSpacing spacing,
                                Variant variant = Variant::kPlain);

}  // namespace banyan::simulation::admission
