#pragma once

#include <optional>

#include "cli/inherited/setting_table.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

// The GPU binding that srun would take from the job's variables. `suffix` is that of a component's
// variables, or empty. Throws UsageError, which names the variable.
std::optional<wire::GpuBindingT> find_slurm_gpu_binding(Environment environment,
                                                        const std::string& suffix);

}  // namespace banyan::cli
