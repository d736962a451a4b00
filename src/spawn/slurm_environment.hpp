// The environment of the srun that starts the daemons, and what its step changes on a node.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace banyan::spawn {

// Returns `environment` without the input variables of srun that describe the user's tasks, and
// with those that give a step of one task per node all GPUs of the job. `component` is the
// step's index in a heterogeneous job, else 0. needs_no_kill: the step must outlive a node that
// Slurm declares down.
std::vector<std::string> make_srun_environment(std::vector<std::string> environment,
                                               uint32_t component, bool needs_no_kill);

// The variables that Slurm, its plugins and the task prolog have set for a task, as NAME=VALUE, and
// those that they have removed, as NAME. Omits those that describe only the daemons' step.
std::vector<std::string> find_step_variables(std::span<const std::string> srun_environment,
                                             std::span<const std::string> task_environment);

}  // namespace banyan::spawn
