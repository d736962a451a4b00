// A resident tree with limited CPU time and bandwidth, whose clients submit jobs without a break
// while inner nodes pause or freeze one after another.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

enum class BusyFaults : uint8_t { kPauses, kFreezes };

// With a node_count of 0, the tree has 160 nodes.
SimulationResult run_busy_simulation(uint64_t seed, uint32_t node_count, TraceLevel trace_level,
                                     BusyFaults faults);

}  // namespace banyan::simulation::admission
