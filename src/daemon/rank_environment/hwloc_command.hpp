#pragma once

#include <string>
#include <vector>

namespace banyan {

// Runs banyan-hwloc in the daemon's environment, blocks, and returns its stdout. Throws
// std::runtime_error.
std::string run_hwloc_command(std::vector<std::string> arguments);

}  // namespace banyan
