// The cases in which most nodes fail at once, with limited CPU time and bandwidth.
#pragma once

#include <map>
#include <string>

#include "simulation/faults/single_faults.hpp"

namespace banyan::simulation {

std::map<std::string, Case> make_mass_failure_cases();

}  // namespace banyan::simulation
