// The variables with which srun and Cray PALS describe a step or a rank. Each one that a rank has
// describes its own job: launchers remove the first kind, and daemons replace the second.
#pragma once

#include <array>
#include <string_view>

#include "os/process/environment.hpp"

namespace banyan::spawn {

// Whether the variable identifies a step or its launcher. Ranks get those of their daemon's step.
inline bool is_step_identity_variable(std::string_view name) {
  // clang-format off
  constexpr auto kPatterns = std::to_array<std::string_view>({
      "SLURM_STEP_ID*", "SLURM_STEPID*", "SLURM_STEP_LAUNCHER_PORT*", "SLURM_STEP_RESV_PORTS*",
      "SLURM_SRUN_COMM_*", "SLURM_SRUN_TLS_CERT", "SLURM_LAUNCH_NODE_IPADDR", "SLURM_PTY_*",
      "SLURM_PMI2_*", "SLURM_PMIXP_*", "SLURM_PMIX_MAPPING_SERV", "SLURM_PMIX_SRUN_PORT",
      "SLURM_PMIX_ABORT_AGENT_PORT", "PALS_APID", "PALS_APINFO", "PALS_FD", "PALS_SPOOL_DIR",
      "PMI_CONTROL_*", "PMI_SHARED_SECRET", "PMI_UNIVERSE_SIZE", "ALPS_APP_*"});
  // clang-format on
  return os::match_variable_name(name, kPatterns);
}

// Whether the variable describes the number, placement or binding of ranks. A daemon sets it, keeps
// it if it is true of the job, or removes it (daemon/ranks/rank_variables.hpp).
inline bool is_layout_variable(std::string_view name) {
  // clang-format off
  constexpr auto kPatterns = std::to_array<std::string_view>({
      "SLURM_PROCID", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS", "SLURM_TASK_PID",
      "SLURM_NTASKS", "SLURM_NPROCS", "SLURM_NNODES", "SLURM_TASKS_PER_NODE",
      "SLURM_NTASKS_PER_NODE", "SLURM_NTASKS_PER_CORE", "SLURM_NTASKS_PER_SOCKET",
      "SLURM_NTASKS_PER_BOARD", "SLURM_STEP_NODELIST*", "SLURM_STEP_NUM_*",
      "SLURM_STEP_TASKS_PER_NODE*", "SLURM_DISTRIBUTION", "SLURM_DIST_PLANESIZE",
      "SLURM_CPU_BIND*", "SLURM_MEM_BIND*", "SLURM_MPI_TYPE",
      "PALS_RANKID", "PALS_LOCAL_*", "PALS_NODEID",
      "PALS_NRANKS", "PALS_PPN", "PALS_DEPTH", "PMI_LOCAL_*", "MPI_LOCALNRANKS", "MPI_LOCALRANKID",
      "BANYAN_ASSIGNED_GPUS"});
  // clang-format on
  return os::match_variable_name(name, kPatterns);
}

}  // namespace banyan::spawn
