#pragma once

#include "cli/parsing/options.hpp"
#include "cli/run_command.hpp"

namespace banyan::cli {

inline constexpr uint32_t kMaxCpusPerRank = 8192;

// The options that choose each rank's node and CPUs.
void add_placement_options(CLI::App& command, RunRequest& request);

}  // namespace banyan::cli
