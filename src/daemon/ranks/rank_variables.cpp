#include "daemon/ranks/rank_variables.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "os/process/environment.hpp"

namespace banyan {

RankVariables::RankVariables(const Job& job, NodeIndex node,
                             std::span<const std::string> job_environment)
    : job_(job),
      job_node_index_(job.map.get_job_node_index(node)),
      is_in_slurm_job_(os::find_variable(job_environment, "SLURM_JOB_ID").has_value()) {}

void RankVariables::append_shared_variables(const wire::ProgramT& program,
                                            std::vector<std::string>& environment) const {
  const auto append = [&](std::initializer_list<std::string_view> names, const auto& value) {
    append_variables(names, fmt::to_string(value), program, environment);
  };
  append({"BANYAN_SIZE", "OMPI_COMM_WORLD_SIZE", "SLURM_NTASKS", "SLURM_NPROCS",
          "SLURM_STEP_NUM_TASKS"},
         job_.map.get_rank_count());
  append({"BANYAN_LOCAL_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS"},
         job_.local_ranks.size());
  append({"BANYAN_NODE_INDEX", "SLURM_NODEID"}, job_node_index_);
  append({"BANYAN_MEMBER_INDEX"}, job_.spec.member_index);
  append({kJobIdVariable}, job_.id);
  append({"BANYAN_DAEMON_PID"}, ::getpid());
  if (!is_in_slurm_job_) return;
  append({"SLURM_NNODES", "SLURM_STEP_NUM_NODES"}, job_.map.get_all_nodes().size());
  append({"SLURM_GTIDS"}, fmt::join(job_.local_ranks.to_vector(), ","));
  if (program.cpus_per_rank > 1) append({"SLURM_CPUS_PER_TASK"}, program.cpus_per_rank);
}

void RankVariables::append_rank_variables(const wire::ProgramT& program, Rank rank,
                                          uint32_t local_rank,
                                          std::vector<std::string>& environment) const {
  append_variables({"BANYAN_RANK", "OMPI_COMM_WORLD_RANK", "SLURM_PROCID"}, std::to_string(rank),
                   program, environment);
  append_variables({"BANYAN_LOCAL_RANK", "OMPI_COMM_WORLD_LOCAL_RANK", "OMPI_COMM_WORLD_NODE_RANK",
                    "MPI_LOCALRANKID", "SLURM_LOCALID"},
                   std::to_string(local_rank), program, environment);
}

void RankVariables::append_variables(std::initializer_list<std::string_view> names,
                                     const std::string& value, const wire::ProgramT& program,
                                     std::vector<std::string>& environment) const {
  for (const std::string_view name : names) {
    if (name.starts_with("SLURM_") && !is_in_slurm_job_) continue;
    const bool is_explicit = os::find_variable(program.environment, name) ||
                             std::ranges::count(job_.spec.explicit_variable_names, name) != 0;
    if (is_explicit && !name.starts_with("BANYAN_")) continue;
    environment.push_back(std::string(name).append("=").append(value));
  }
}

}  // namespace banyan
