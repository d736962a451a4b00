#include "daemon/ranks/rank_variables.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "core/base/host_ranges.hpp"
#include "daemon/rank_environment/job_hosts.hpp"
#include "os/process/environment.hpp"
#include "spawn/step_variables.hpp"

namespace banyan {
namespace {

// execve refuses a variable of 128 KiB, and all of them share a quarter of the stack limit.
constexpr size_t kMaxListSize = size_t{64} << 10;

constexpr std::string_view kRanksPerNodeVariable = "SLURM_NTASKS_PER_NODE";

bool is_explicit(const wire::JobSpecT& job, std::string_view name) {
  return std::ranges::count(job.explicit_variable_names, name) != 0;
}

// For example "128(x3),64".
std::string format_slurm_counts(std::span<const uint32_t> counts) {
  std::vector<std::string> fields;
  for (size_t first = 0, end = 1; first < counts.size(); ++end) {
    if (end < counts.size() && counts[end] == counts[first]) continue;
    fields.push_back(std::to_string(counts[first]));
    if (end - first > 1) fields.back() += fmt::format("(x{})", end - first);
    first = end;
  }
  return fmt::to_string(fmt::join(fields, ","));
}

std::string format_slurm_hosts(const wire::JobSpecT& job) {
  std::vector<std::string> patterns;
  for (HostRange& range : fold_host_names(list_job_hosts(job), /*allows_suffix=*/false)) {
    patterns.push_back(std::move(range.pattern));
  }
  return fmt::to_string(fmt::join(patterns, ","));
}

// Whether the ranks of each node follow those of the previous node.
bool has_block_order(const JobMap& map) {
  NodeIndex next_node = 0;
  return std::ranges::all_of(map.get_blocks(), [&](const wire::MapBlock& block) {
    return std::exchange(next_node, block.first_node() + block.node_count()) <= block.first_node();
  });
}

// The variables that are also inputs of launchers, with the values that are true of `map`. Ranks
// get them only by inheritance.
std::vector<std::string> list_true_inputs(const JobMap& map, std::span<const uint32_t> counts) {
  std::vector<std::string> entries{fmt::format("PALS_NRANKS={}", map.get_rank_count())};
  // Intel MPI prefers SLURM_TASKS_PER_NODE to PMI_process_mapping, and assumes that order.
  if (has_block_order(map)) {
    entries.push_back("SLURM_TASKS_PER_NODE=" + format_slurm_counts(counts));
  }
  if (std::ranges::adjacent_find(counts, std::not_equal_to<>()) == counts.end()) {
    entries.push_back(fmt::format("{}={}", kRanksPerNodeVariable, counts.front()));
    entries.push_back(fmt::format("PALS_PPN={}", counts.front()));
  }
  return entries;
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
    slurm_hosts_ = format_slurm_hosts(job.spec);
    slurm_counts_ = format_slurm_counts(job.map.count_node_ranks());
  }
  if (!job.spec.has_mpi_world) {
    // Open MPI 4 fails without a server in a step, or with this setting of an enclosing banyan job.
    os::remove_variable(job_environment, "SLURM_STEP_ID");
    std::erase(job_environment, "OMPI_MCA_schizo=ompi");
    os::remove_variable(job_environment, "I_MPI_PMI_LIBRARY");  // likewise Intel MPI
  }
  // PyTorch Lightning requires it beside SLURM_NTASKS. It is removed below if the nodes differ.
  const bool needs_ranks_per_node = job.spec.framework == wire::Framework::Torch ||
                                    os::find_variable(job_environment, kRanksPerNodeVariable);
  if (is_in_slurm_job_ && needs_ranks_per_node && !is_explicit(job.spec, kRanksPerNodeVariable)) {
    os::set_variable(job_environment,
                     fmt::format("{}={}", kRanksPerNodeVariable, job.local_ranks.size()));
  }
  std::vector<std::string> true_inputs;
  std::erase_if(job_environment, [&](const std::string& entry) {
    const std::string_view name = os::get_variable_name(entry);
    if (!spawn::is_layout_variable(name) || is_explicit(job.spec, name)) return false;
    if (true_inputs.empty()) true_inputs = list_true_inputs(job.map, job.map.count_node_ranks());
    return std::ranges::count(true_inputs, entry) == 0;
  });
}

void RankVariables::append_shared_variables(const wire::ProgramT& program,
                                            std::vector<std::string>& environment) const {
  const auto append = [&](std::initializer_list<std::string_view> names, const auto& value) {
    append_variables(names, fmt::to_string(value), program, environment);
  };
  append({"BANYAN_SIZE", "OMPI_COMM_WORLD_SIZE", "SLURM_NTASKS", "SLURM_NPROCS",
          "SLURM_STEP_NUM_TASKS"},
         job_.map.get_rank_count());
  append({"BANYAN_LOCAL_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE", "MPI_LOCALNRANKS", "PALS_LOCAL_SIZE",
          "PMI_LOCAL_SIZE"},
         job_.local_ranks.size());
  append({"BANYAN_NODE_INDEX", "SLURM_NODEID", "PALS_NODEID"}, job_node_index_);
  append({"PALS_DEPTH"}, program.cpus_per_rank);
  append({"BANYAN_MEMBER_INDEX"}, job_.spec.member_index);
  append({kJobIdVariable}, job_.id);
  append({"BANYAN_DAEMON_PID"}, ::getpid());
  append_framework_variables(program, environment);
  if (!is_in_slurm_job_) return;
  append({"SLURM_NNODES", "SLURM_STEP_NUM_NODES"}, job_.map.get_all_nodes().size());
  append({"SLURM_GTIDS"}, fmt::join(job_.local_ranks.to_vector(), ","));
  if (slurm_hosts_.size() <= kMaxListSize) append({"SLURM_STEP_NODELIST"}, slurm_hosts_);
  if (slurm_counts_.size() <= kMaxListSize) append({"SLURM_STEP_TASKS_PER_NODE"}, slurm_counts_);
  if (program.cpus_per_rank > 1) append({"SLURM_CPUS_PER_TASK"}, program.cpus_per_rank);
}

void RankVariables::append_framework_variables(const wire::ProgramT& program,
                                               std::vector<std::string>& environment) const {
  const auto append = [&](std::initializer_list<std::string_view> names, const auto& value) {
    append_variables(names, fmt::to_string(value), program, environment);
  };
  const auto& [address, port] = rendezvous_;
  if (job_.spec.framework == wire::Framework::Torch) {
    append({"MASTER_ADDR"}, address.to_string());
    append({"MASTER_PORT"}, port);
    append({"WORLD_SIZE"}, job_.map.get_rank_count());
    append({"LOCAL_WORLD_SIZE"}, job_.local_ranks.size());
    append({"GROUP_RANK", "NODE_RANK"}, job_node_index_);
    append({"GROUP_WORLD_SIZE"}, job_.map.get_all_nodes().size());
  } else if (job_.spec.framework == wire::Framework::Jax) {
    const std::string host =
        address.is_v6() ? '[' + address.to_string() + ']' : address.to_string();
    append({"JAX_COORDINATOR_ADDRESS"}, fmt::format("{}:{}", host, port));
    // JAX has no variables for the rank and the size. If this one is set, it reads Open MPI's.
    append({"OMPI_MCA_orte_hnp_uri"},
           fmt::format("0.0;{}://{}:{}", address.is_v6() ? "tcp6" : "tcp", host, port));
  }
}

void RankVariables::append_rank_variables(const wire::ProgramT& program, Rank rank,
                                          uint32_t local_rank, const IndexSet& own_devices,
                                          std::vector<std::string>& environment) const {
  append_variables({"BANYAN_RANK", "OMPI_COMM_WORLD_RANK", "SLURM_PROCID", "PALS_RANKID"},
                   std::to_string(rank), program, environment);
  append_variables({"BANYAN_LOCAL_RANK", "OMPI_COMM_WORLD_LOCAL_RANK"}, std::to_string(local_rank),
                   program, environment);
  append_variables({"OMPI_COMM_WORLD_NODE_RANK"}, std::to_string(job_.first_node_rank + local_rank),
                   program, environment);
  append_variables({"MPI_LOCALRANKID", "SLURM_LOCALID", "PALS_LOCAL_RANKID", "PMI_LOCAL_RANK"},
                   std::to_string(local_rank), program, environment);
  if (job_.spec.framework == wire::Framework::Torch) {
    append_variables({"RANK"}, std::to_string(rank), program, environment);
    append_variables({"LOCAL_RANK"}, std::to_string(local_rank), program, environment);
  } else if (job_.spec.framework == wire::Framework::Jax && !own_devices.empty()) {
    // The default is the local rank.
    append_variables({"JAX_LOCAL_DEVICE_IDS"},
                     fmt::to_string(fmt::join(own_devices.to_vector(), ",")), program, environment);
  }
}

void RankVariables::append_variables(std::initializer_list<std::string_view> names,
                                     const std::string& value, const wire::ProgramT& program,
                                     std::vector<std::string>& environment) const {
  constexpr auto kMpiPatterns = std::to_array<std::string_view>({"OMPI_*", "MPI_*", "PMI_*"});
  for (const std::string_view name : names) {
    if (name.starts_with("SLURM_") && !is_in_slurm_job_) continue;
    if (!job_.spec.has_mpi_world && os::match_variable_name(name, kMpiPatterns)) continue;
    const bool has_option =
        os::find_variable(program.environment, name) || is_explicit(job_.spec, name);
    if (has_option && !name.starts_with("BANYAN_")) continue;
    environment.push_back(std::string(name).append("=").append(value));
  }
}

}  // namespace banyan
