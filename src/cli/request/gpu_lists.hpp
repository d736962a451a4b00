#pragma once

#include <span>
#include <string>
#include <vector>

namespace banyan::cli {

// The names of those GPU lists in `environment`, such as CUDA_VISIBLE_DEVICES, that the user has
// set: they differ from the list that the scheduler sets for the GPUs that it has assigned here.
// Where it has assigned none, the lists may be those of Slurm's task prolog for this host.
std::vector<std::string> find_user_gpu_lists(std::span<const std::string> environment,
                                             bool has_site_task_prolog);

}  // namespace banyan::cli
