#pragma once

#include "cli/parsing/options.hpp"
#include "cli/request/binding_values.hpp"
#include "cli/request/run_request.hpp"

namespace banyan::cli {

// The options that choose each rank's node and CPUs.
void add_placement_options(CLI::App& command, RunRequest& request);
// Sets gpu_binding from --gpus-per-rank and --gpu-bind. Throws UsageError.
void apply_gpu_options(JobRequest& job);

}  // namespace banyan::cli
