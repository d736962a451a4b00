#include "spawn/slurm_environment.hpp"

#include <algorithm>
#include <array>

#include "os/process/environment.hpp"
#include "spawn/step_variables.hpp"

namespace banyan::spawn {
namespace {

// Each pattern also covers the variable's _HET_GROUP_N forms.
// clang-format off
constexpr auto kTaskInputPatterns = std::to_array<std::string_view>({
    // The number and placement of tasks.
    "SLURM_NTASKS*", "SLURM_NPROCS*", "SLURM_DIST*", "SLURM_HOSTFILE", "SLURM_ARBITRARY_NODELIST*",
    "SLURM_CONSTRAINT*", "SLURM_OVERCOMMIT*",
    // A task's share of its node. srun ignores --whole beside a CPU count.
    "SLURM_CPUS_PER_*", "SRUN_CPUS_PER_*", "SLURM_MEM_PER_*", "SLURM_TRES_PER_*", "SLURM_GPUS",
    "SLURM_GPUS_PER_*", "SLURM_GPUS_HET_*", "SLURM_GPUS_PACK_*", "SLURM_GRES*", "SLURM_STEP_GRES",
    "SLURM_EXACT*", "SLURM_EXCLUSIVE*", "SLURM_THREADS_PER_CORE*", "SLURM_NCORES_PER_SOCKET*",
    "SLURM_NSOCKETS_PER_NODE*", "SLURM_EXTERNAL_LAUNCHER",
    // Binding.
    "SLURM_CPU_BIND*", "SLURM_MEM_BIND*", "SLURM_GPU_BIND*", "SLURM_TRES_BIND*", "SLURM_HINT*",
    // The program, its streams and its lifetime.
    "SLURM_BCAST*", "SLURM_SEND_LIBS", "SLURM_SRUN_MULTI", "SLURM_LABELIO", "SLURM_UNBUFFEREDIO",
    "SLURM_STD*", "SRUN_INPUT", "SRUN_OUTPUT", "SRUN_ERROR", "SLURM_TIMELIMIT*",
    "SLURM_OOM_KILL_STEP", "SLURM_TASK_PROLOG",
    // srun refuses it beside --quiet.
    "SLURM_DEBUG"});

constexpr auto kDaemonStepPatterns = std::to_array<std::string_view>({
    // Its tasks, which are not the ranks. The launcher's description of the allocation remains.
    "SLURM_PROCID", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS", "SLURM_TASK_PID",
    "SLURM_NNODES*", "SLURM_NODELIST*", "SLURM_JOB_NODELIST*", "SLURM_JOB_NUM_NODES*",
    "SLURM_JOB_CPUS_PER_NODE*", "SLURM_TASKS_PER_NODE*", "SLURM_STEP_NODELIST*", "SLURM_STEP_NUM_*",
    "SLURM_STEP_TASKS_PER_NODE*",
    // Its options.
    "SLURM_JOB_NAME*", "SLURM_MPI_TYPE", "SLURM_EXPORT_ENV", "SLURM_WHOLE", "SLURM_OVERLAP",
    "SLURM_NO_KILL", "SLURM_KILL_BAD_EXIT", "SLURM_WAIT", "SLURM_UMASK", "SLURM_RLIMIT_*",
    "SLURM_REMOTE_CWD", "SLURM_WORKING_DIR", "SLURMD_TRES_BIND", "SRUN_*", "BANYAN_*",
    // Its working directory, and the shell of a wrapper around srun.
    "PWD", "OLDPWD", "SHLVL", "_"});

// GPU requests from which a step with one task per node cannot derive a node's count.
constexpr auto kTaskGpuPatterns = std::to_array<std::string_view>({
    "SLURM_GPUS", "SLURM_GPUS_HET_GROUP_*", "SLURM_GPUS_PER_TASK*", "SLURM_NTASKS_PER_GPU*",
    "SLURM_NTASKS_PER_TRES*"});
// clang-format on

bool is_task_gpu_request(std::string_view entry) {
  const std::string_view name = os::get_variable_name(entry);
  if (entry.ends_with("=0") || entry.ends_with(":0") || entry.ends_with('=')) return false;
  return os::match_variable_name(name, kTaskGpuPatterns) ||
         (name.starts_with("SLURM_TRES_PER_TASK") && entry.find("gpu") != std::string_view::npos);
}

bool is_daemon_step_variable(std::string_view name) {
  return os::match_variable_name(name, kTaskInputPatterns) ||
         os::match_variable_name(name, kDaemonStepPatterns);
}

}  // namespace

std::vector<std::string> make_srun_environment(std::vector<std::string> environment,
                                               uint32_t component, bool needs_no_kill) {
  const bool has_task_gpus = std::ranges::any_of(environment, [&](std::string_view entry) {
    const std::string_view name = os::get_variable_name(entry);
    // The batch script's variables without a suffix are those of the first component.
    const bool is_of_component = name.find("_GROUP_") == std::string_view::npos
                                     ? component == 0
                                     : name.ends_with("_GROUP_" + std::to_string(component));
    return is_of_component && is_task_gpu_request(entry);
  });
  std::erase_if(environment, [](std::string_view entry) {
    const std::string_view name = os::get_variable_name(entry);
    return os::match_variable_name(name, kTaskInputPatterns) || is_step_identity_variable(name);
  });
  if (!has_task_gpus) return environment;
  // A step that requests no GPU inherits the job's request. Slurm does not apply a per-socket
  // request to a step, and gives it every GPU that the job has on the node.
  environment.emplace_back("SLURM_GPUS_PER_SOCKET=1");
  // From Slurm 23.11 on, this gives the step the job's other generic resources too, but cancels
  // --no-kill. Older versions would refuse the option, and ignore the variable.
  if (!needs_no_kill) environment.emplace_back("SLURM_EXTERNAL_LAUNCHER=1");
  return environment;
}

std::vector<std::string> find_step_variables(std::span<const std::string> srun_environment,
                                             std::span<const std::string> task_environment) {
  const bool has_gpus = os::find_variable(task_environment, "SLURM_STEP_GPUS").has_value();
  std::vector<std::string> variables;
  for (const std::string& entry : task_environment) {
    const std::string_view name = os::get_variable_name(entry);
    // Slurm's default must not replace the TMPDIR of a later job on a resident tree.
    if (entry == "TMPDIR=/tmp" && !os::find_variable(srun_environment, name)) continue;
    // On the batch host, these have the same values as before the step.
    const bool is_set_by_slurm = name.starts_with("SLURM") ||
                                 (has_gpus && os::match_variable_name(name, os::kGpuListVariables));
    if (!is_daemon_step_variable(name) &&
        (is_set_by_slurm || std::ranges::count(srun_environment, entry) == 0)) {
      variables.push_back(entry);
    }
  }
  for (const std::string& entry : srun_environment) {
    const std::string_view name = os::get_variable_name(entry);
    if (!is_daemon_step_variable(name) && !os::find_variable(task_environment, name)) {
      variables.emplace_back(name);
    }
  }
  // Slurm sets SLURM_JOB_GPUS only for the batch script. The step has the same GPUs as the job.
  if (const auto gpus = os::find_variable(task_environment, "SLURM_STEP_GPUS")) {
    os::set_variable(variables, "SLURM_JOB_GPUS=" + std::string(*gpus));
  } else {
    os::set_variable(variables, "SLURM_JOB_GPUS");
  }
  return variables;
}

}  // namespace banyan::spawn
