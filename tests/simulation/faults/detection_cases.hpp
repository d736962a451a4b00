// The cases that aim at failure detection, and those on a resident tree.
#pragma once

#include <map>
#include <string>

#include "simulation/faults/single_faults.hpp"

namespace banyan::simulation {

std::map<std::string, Case> make_detection_cases();

}  // namespace banyan::simulation
