#include "cli/request/tree_request.hpp"

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <filesystem>
#include <map>
#include <set>

#include "cli/hosts/allocation.hpp"
#include "cli/text/usage_error.hpp"
#include "core/launch/host_name.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

bool is_local_host(const std::string& name) {
  return name.find('@') == std::string::npos &&
         (is_loopback_host(name) || get_host_name(name) == get_host_name(asio::ip::host_name()));
}

// Gives the `hosts` that are among known_hosts the same letter case, so that names compare as
// bytes.
void adopt_spelling(const HostList& known_hosts, HostList& hosts) {
  if (hosts.empty()) return;
  std::map<std::string, std::string> names;
  for (const Host& host : known_hosts) names.emplace(normalize_host_entry(host.name), host.name);
  for (Host& host : hosts) {
    if (const auto entry = names.find(normalize_host_entry(host.name)); entry != names.end()) {
      host.name = entry->second;
    }
  }
}

wire::SpawnMethod select_spawn_method(const TreeRequest& request,
                                      const std::vector<std::string>& node_hosts) {
  if (request.spawn_method) return *request.spawn_method;
  if (request.agent_port != 0 || !request.agent_key.empty()) {
    return wire::SpawnMethod::Agent;
  }
  if (!request.ssh_command && request.has_slurm_hosts) return wire::SpawnMethod::Slurm;
  if (!request.ssh_command && std::ranges::all_of(node_hosts, is_local_host)) {
    return wire::SpawnMethod::Local;
  }
  return wire::SpawnMethod::Ssh;
}

std::unique_ptr<wire::TreeOptionsT> make_tree_options(const TreeRequest& request,
                                                      wire::SpawnMethod spawn_method) {
  if (spawn_method == wire::SpawnMethod::Agent &&
      (request.agent_port == 0 || request.agent_key.empty())) {
    throw UsageError("--spawn agent requires --agent-port and --key-file");
  }
  if (spawn_method == wire::SpawnMethod::Slurm && !request.has_slurm_hosts) {
    throw UsageError(
        "--spawn slurm requires a Slurm allocation (SLURM_JOB_ID and SLURM_JOB_NODELIST) that "
        "contains all hosts");
  }
  const bool is_local = request.hosts.empty() || spawn_method == wire::SpawnMethod::Local;
  auto options = std::make_unique<wire::TreeOptionsT>();
  options->radix = request.radix;
  options->spawn_method = spawn_method;
  options->ssh_command = request.ssh_command.value_or(request.default_ssh_command);
  options->daemon_path = std::filesystem::read_symlink("/proc/self/exe");
  options->agent_port = request.agent_port;
  options->agent_key = request.agent_key;
  options->spawn_delay_us = request.spawn_delay.count();
  options->spawn_concurrency = request.spawn_concurrency;
  options->first_port = request.port_range.first;
  options->last_port = request.port_range.last;
  options->interface = is_local && request.interface.empty() ? "lo" : request.interface;
  options->nodes_per_host = request.nodes_per_host;
  if (spawn_method == wire::SpawnMethod::Slurm) {
    options->slurm_job_id = os::find_variable(os::get_environment(), "SLURM_JOB_ID").value_or("");
  }
  for (const HostList& hosts : request.slurm_components) {
    auto& component =
        options->slurm_components.emplace_back(std::make_unique<wire::SlurmComponentT>());
    for (const Host& host : hosts) component->hosts.push_back(host.name);
  }
  return options;
}

}  // namespace

void apply_allocation(TreeRequest& request, uint32_t cpus_per_rank) {
  const std::vector<std::string> environment = os::get_environment();
  const bool is_in_slurm_job = os::find_variable(environment, "SLURM_JOB_ID").has_value();
  if (request.has_local_nodes || (!request.hosts.empty() && !is_in_slurm_job)) return;
  const Allocation allocation = find_allocation(environment, cpus_per_rank);
  if (request.hosts.empty()) {
    request.hosts = allocation.get_default_hosts();
    request.has_unknown_gpus = allocation.has_unknown_gpus;
  }
  request.slurm_components = allocation.components;
  std::set<std::string_view> names;
  for (const Host& host : allocation.hosts) names.insert(host.name);
  adopt_spelling(allocation.hosts, request.hosts);
  request.has_slurm_hosts = is_in_slurm_job && allocation.is_slurm &&
                            std::ranges::all_of(request.hosts, [&](const Host& host) {
                              return names.contains(host.name);
                            });
}

HostList get_available_hosts(const TreeRequest& request) {
  return request.hosts.empty() ? HostList{{.name = "localhost"}} : request.hosts;
}

HostList add_program_hosts(TreeRequest& request, PlacementRequest& placement) {
  if (request.hosts.empty() && !placement.programs.empty()) {
    auto& [first, is_separate] = placement.programs.front();
    request.hosts = first.hosts;
    if (std::ranges::all_of(std::span(placement.programs).subspan(1),
                            [](const auto& program) { return program.request.hosts.empty(); })) {
      first.hosts.clear();
      is_separate =
          first.node_count || first.ranks_per_node || first.distribution != placement.distribution;
    }
  }
  HostList job_hosts = get_available_hosts(request);
  std::set<std::string> names;
  for (const Host& host : request.hosts) names.insert(host.name);
  const size_t host_count = names.size();
  for (ProgramPlacement& program : placement.programs) {
    adopt_spelling(request.hosts, program.request.hosts);
    if (request.has_local_nodes && !program.request.hosts.empty()) {
      throw UsageError("--local-nodes excludes a program's --hosts");
    }
    for (const Host& host : program.request.hosts) {
      if (names.insert(host.name).second) request.hosts.push_back(host);
    }
  }
  if (names.size() > host_count) apply_allocation(request);  // updates has_slurm_hosts
  adopt_spelling(request.hosts, job_hosts);
  for (ProgramPlacement& program : placement.programs) {
    adopt_spelling(request.hosts, program.request.hosts);
  }
  return job_hosts;
}

wire::TreeSpecT make_tree_spec(const TreeRequest& request, std::vector<std::string> node_hosts) {
  wire::TreeSpecT tree;
  tree.options = make_tree_options(request, select_spawn_method(request, node_hosts));
  tree.options->spawn_faults = choose_spawn_faults(request.spawn_faults, node_hosts.size());
  tree.hosts = std::move(node_hosts);
  tree.launch_timeout_ms =
      std::chrono::ceil<std::chrono::milliseconds>(request.launch_timeout).count();
  return tree;
}

bool can_fork_node(const TreeRequest& request, const wire::TreeSpecT& tree) {
  const bool has_explicit_option = request.has_local_nodes || request.spawn_method ||
                                   request.spawn_delay != Duration::zero() ||
                                   !tree.options->spawn_faults.empty() ||
                                   request.port_range.first != 0 || !request.interface.empty();
  return tree.hosts.size() == 1 && tree.options->spawn_method == wire::SpawnMethod::Local &&
         !has_explicit_option;
}

}  // namespace banyan::cli
