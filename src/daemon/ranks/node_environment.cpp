#include "daemon/ranks/node_environment.hpp"

#include <algorithm>
#include <array>
#include <asio/ip/host_name.hpp>

#include "os/process/environment.hpp"
#include "os/process/variable_origins.hpp"
#include "spawn/step_variables.hpp"

namespace banyan {
namespace {

using Environment = std::vector<std::string>;

// clang-format off
constexpr auto kJobIdVariables = std::to_array<std::string_view>({
    "SLURM_JOB_ID", "PBS_JOBID", "PBS_NODEFILE", "LSB_JOBID", "LSB_MCPU_HOSTS", "PE_HOSTFILE"});
// With one of these, the scheduler has set the launcher's GPU lists.
constexpr auto kGpuAssignmentVariables = std::to_array<std::string_view>({
    "SLURM_JOB_GPUS", "SLURM_STEP_GPUS", "PBS_GPUFILE", "CUDA_VISIBLE_DEVICES_ORIG", "SGE_HGR_*"});
// These describe one host, or a session or task on it.
constexpr auto kHostVariables = std::to_array<std::string_view>({
    "XDG_RUNTIME_DIR", "XDG_SESSION_ID", "SLURMD_NODENAME", "SLURM_CPUS_ON_NODE",
    "SLURM_GPUS_ON_NODE", "SLURM_JOB_GPUS", "SLURM_STEP_GPUS", "SLURM_TOPOLOGY_ADDR", "PBS_NODENUM",
    "PBS_VNODENUM", "PBS_TASKNUM", "CUDA_VISIBLE_DEVICES_ORIG", "LSB_BIND_CPU_LIST"});
constexpr auto kTemporaryDirectoryVariables = std::to_array<std::string_view>({"TMPDIR", "TMP"});
// clang-format on

bool has_variable(const Environment& environment, std::span<const std::string_view> patterns) {
  return std::ranges::any_of(environment, [&](std::string_view entry) {
    return os::match_variable_name(os::get_variable_name(entry), patterns);
  });
}

// Returns NAME=VALUE for each variable to set and NAME for each to remove. A scheduler sets the
// resources of each node of a job; outside a job, the launcher's values are the user's choice.
Environment find_login_changes(const Environment& launcher, const Environment& login,
                               bool is_launch_host) {
  Environment changes;
  const auto take_value = [&](std::string_view name, bool is_launcher_value_valid) {
    if (const auto value = os::find_variable(login, name)) {
      changes.push_back(std::string(name).append("=").append(*value));
    } else if (!is_launcher_value_valid) {
      changes.emplace_back(name);
    }
  };
  const bool is_in_job = has_variable(launcher, kJobIdVariables);
  const bool has_assigned_gpus = has_variable(launcher, kGpuAssignmentVariables);
  for (const std::string_view name : os::kGpuListVariables) {
    const auto value = os::find_variable(launcher, name);
    if (value && !is_in_job) continue;
    // PBS lists GPUs by their UUIDs, which exist on one host.
    const bool has_uuids = value && (value->starts_with("GPU-") || value->starts_with("MIG-"));
    take_value(name, is_launch_host || !(has_assigned_gpus || has_uuids));
  }
  for (const std::string_view name : kTemporaryDirectoryVariables) {
    if (is_in_job || !os::find_variable(launcher, name)) take_value(name, true);
  }
  for (const std::string_view name : kHostVariables) {
    if (os::find_variable(launcher, name)) take_value(name, is_launch_host);
  }
  return changes;
}

}  // namespace

Environment NodeEnvironment::make_job_environment(const wire::JobSpecT& job) const {
  Environment environment = job.environment;
  const bool is_launch_host = job.launch_host == host_name;
  Environment changes;
  for (const char* name : {"HOSTNAME", "HOST"}) {
    const auto value = os::find_variable(environment, name);
    // Compiler toolchains set HOST to a target triplet.
    if (!is_launch_host && value && !value->empty() && job.launch_host.starts_with(*value)) {
      changes.push_back(std::string(name).append("=").append(host_name));
    }
  }
  std::ranges::copy(login_variables.empty()
                        ? inherited_changes
                        : find_login_changes(environment, login_variables, is_launch_host),
                    std::back_inserter(changes));
  for (std::string& change : changes) {
    const std::string_view name = os::get_variable_name(change);
    if (std::ranges::count(job.explicit_variable_names, name) != 0) continue;
    if (name.size() == change.size()) {
      os::remove_variable(environment, name);
    } else {
      os::set_variable(environment, std::move(change));
    }
  }
  return environment;
}

NodeEnvironment get_node_environment(const wire::TicketT& ticket) {
  const wire::SpawnMethod method = ticket.options->spawn_method;
  const bool has_login = method == wire::SpawnMethod::Ssh || method == wire::SpawnMethod::Agent;
  Environment environment = os::get_environment();
  NodeEnvironment node{.host_name = asio::ip::host_name(),
                       .gpu_scope = find_gpu_scope(environment, ticket.options->is_resident)};
  if (has_login) {
    node.login_variables = std::move(environment);
    return node;
  }
  node.inherited_changes = os::restore_user_environment(std::move(environment)).node_changes;
  std::erase_if(node.inherited_changes, [](std::string_view change) {
    return spawn::is_step_identity_variable(os::get_variable_name(change));
  });
  std::ranges::copy(ticket.step_variables, std::back_inserter(node.inherited_changes));
  return node;
}

}  // namespace banyan
