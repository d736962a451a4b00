// The GPUs of the enclosing Slurm job. Each `suffix` is that of a component's variables, or empty.
#pragma once

#include <map>
#include <span>
#include <string>

namespace banyan::cli {

// The job's --gpus-per-task or the GPUs of its --tres-per-task, else 0.
uint32_t find_gpus_per_task(std::span<const std::string> environment, const std::string& suffix);

// The GPU count of each host, according to scontrol. Empty if the query fails.
const std::map<std::string, uint32_t>& query_gpu_counts(std::span<const std::string> environment,
                                                        const std::string& suffix);

}  // namespace banyan::cli
