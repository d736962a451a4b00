// Runs one healthy, streamed job at two sizes. Only the node table may make a node's bytes, memory
// or links grow in proportion to the node count.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation {

// Compares node_count nodes, or 16,000 if it is 0, with an eighth of them. Prints the figures.
SimulationResult run_growth_simulation(uint64_t seed, uint32_t node_count);

}  // namespace banyan::simulation
