#include "daemon/ranks/rank_variables.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "os/process/environment.hpp"

namespace banyan {
namespace {

// Whether Slurm's variables describe `map`, in counts such as "128(x3),64".
bool match_slurm_placement(const JobMap& map, std::span<const std::string> environment) {
  std::vector<std::string> counts;
  size_t node_count = 0;
  for (const wire::MapBlock& block : map.get_blocks()) {
    counts.push_back(std::to_string(block.ranks_per_node()));
    if (block.node_count() > 1) counts.back() += fmt::format("(x{})", block.node_count());
    node_count += block.node_count();
  }
  return node_count == map.get_all_nodes().size() &&
         os::find_variable(environment, "SLURM_DISTRIBUTION")
             .value_or("block")
             .starts_with("block") &&
         os::find_variable(environment, "SLURM_TASKS_PER_NODE") ==
             fmt::to_string(fmt::join(counts, ","));
}

}  // namespace

RankVariables::RankVariables(const Job& job, NodeIndex node,
                             std::vector<std::string>& job_environment)
    : job_(job),
      job_node_index_(job.map.get_job_node_index(node)),
      is_in_slurm_job_(os::find_variable(job_environment, "SLURM_JOB_ID") ||
                       !job.spec.slurm_job_id.empty()) {
  // Tells a launcher in a rank whether Slurm's counts are still those that this class sets.
  if (is_in_slurm_job_) {
    const std::string_view slurm_job_id =
        os::find_variable(job_environment, "SLURM_JOB_ID").value_or(job.spec.slurm_job_id);
    os::set_variable(job_environment, fmt::format("BANYAN_SLURM_JOB_ID={}", slurm_job_id));
  }
  // Intel MPI prefers SLURM_TASKS_PER_NODE to PMI_process_mapping.
  if (!os::find_variable(job_environment, "SLURM_TASKS_PER_NODE") ||
      match_slurm_placement(job.map, job_environment)) {
    return;
  }
  for (const char* name : {"SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE"}) {
    if (std::ranges::count(job.spec.explicit_variable_names, name) == 0) {
      os::remove_variable(job_environment, name);
    }
  }
}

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
