// A case is a family of fault schedules, of which a seed selects one.
#pragma once

#include "simulation/scenario.hpp"

namespace banyan::simulation {

std::vector<std::string> get_case_names();

// With a node_count of 0, the seed selects a small one.
Scenario make_scenario(const std::string& case_name, uint64_t seed, uint32_t node_count);

}  // namespace banyan::simulation
