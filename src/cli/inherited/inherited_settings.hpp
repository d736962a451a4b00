// Settings for srun, mpirun and Hydra that reach `banyan run` in its environment or by --mca.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Applies each setting that the parsed command line does not override, through the option of
// `command` that has its meaning. Throws UsageError, which names the variable.
void apply_inherited_settings(CLI::App& command, RunRequest& request);

}  // namespace banyan::cli
