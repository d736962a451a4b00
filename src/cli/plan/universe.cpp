#include "cli/plan/universe.hpp"

#include <asio/ip/host_name.hpp>
#include <cstring>
#include <filesystem>
#include <unordered_map>

#include "core/job/slot_allocation.hpp"
#include "core/launch/host_name.hpp"
#include "os/io/small_file.hpp"
#include "os/process/environment.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan::cli {
namespace {

// What a node without a slot count, which takes any number of ranks, adds to the universe.
uint32_t get_default_slot_count(const RunRequest& request, bool is_on_this_machine,
                                uint32_t machine_node_count) {
  if (!is_on_this_machine) return 1;
  static const uint32_t cpu_count = os::get_allowed_cpu_count();
  return std::max(cpu_count / request.job.get_min_cpus_per_rank() / machine_node_count, 1U);
}

bool is_this_machine(const std::string& host) {
  static const std::string own_name = asio::ip::host_name();
  return is_loopback_host(host) || is_same_host(host, own_name);
}

std::optional<uint32_t> find_slot_count(const RunRequest& request, const Host& host) {
  const auto count = std::max(host.slot_count, request.placement.ranks_per_node);
  return count ? std::optional(std::min(*count, host.max_slot_count)) : std::nullopt;
}

uint32_t count_slots(const RunRequest& request, const Host& host) {
  if (const auto count = find_slot_count(request, host)) return *count;
  return get_default_slot_count(request, is_this_machine(host.name), request.tree.nodes_per_host);
}

std::vector<uint32_t> count_node_ranks(const LaunchPlan& plan, size_t node_count) {
  std::vector<uint32_t> counts(node_count);
  for (const JobPlan& job : plan.jobs) {
    add_rank_counts(JobMap::from_blocks(job.spec.map).value(), counts);
  }
  return counts;
}

void set_universe_size(const RunRequest& request, uint32_t slot_count, LaunchPlan& plan) {
  for (JobPlan& job : plan.jobs) {
    job.spec.universe_size =
        request.universe_size.value_or(request.job.reserved_slot_count.value_or(slot_count));
  }
}

// Whether the start of a regular file has the name of a spawn call: in the dynamic symbols of an
// executable, or in a script.
bool has_spawn_call(const std::filesystem::path& path) {
  constexpr size_t kSearchedSize = size_t{4} << 20;
  constexpr auto kNames = std::to_array<std::string_view>(
      {"MPI_Comm_spawn", "mpi_comm_spawn", "MPIPoolExecutor", ".Spawn(", ".Spawn_multiple("});
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return false;
  std::string content(std::min<uintmax_t>(size, kSearchedSize), '\0');
  const std::string_view text = os::read_small_file(path.c_str(), content);
  return std::ranges::any_of(kNames, [&](std::string_view name) {
    return ::memmem(text.data(), text.size(), name.data(), name.size()) != nullptr;
  });
}

// Reads the first programs, and the first argument of each that is no option.
bool has_spawning_program(const wire::JobSpecT& job) {
  constexpr size_t kMaxProgramCount = 16;
  const auto programs =
      std::span(job.programs).first(std::min(job.programs.size(), kMaxProgramCount));
  return std::ranges::any_of(programs, [&](const auto& program) {
    const std::filesystem::path directory =
        program->working_directory.empty() ? job.working_directory : program->working_directory;
    const auto arguments = std::span(program->arguments).subspan(1);
    const auto script = std::ranges::find_if(
        arguments, [](const std::string& argument) { return !argument.starts_with('-'); });
    return (script != arguments.end() && has_spawn_call(directory / *script)) ||
           std::ranges::any_of(
               os::list_executable_paths(program->arguments.front(), job.environment, directory,
                                         /*searches_working_directory=*/true),
               has_spawn_call);
  });
}

}  // namespace

// A daemon that nothing uses costs a remote start, and a cold tree cannot add one later. A single
// rank is the usual form of a manager, but scripts run many such steps in one allocation.
HostList select_idle_hosts(const RunRequest& request, const Placement& placement,
                           const wire::JobSpecT& job, const HostList& retry_hosts,
                           bool has_named_hosts) {
  if (placement.idle_hosts.empty() || !job.has_mpi_world) return {};
  const bool is_manager = placement.rank_count == 1 && (request.is_mpiexec || has_named_hosts);
  if (!request.universe_size && !is_manager && !has_spawning_program(job)) return {};
  uint64_t slot_count = 0;
  for (const HostList* hosts : {&placement.used_hosts, &retry_hosts}) {
    for (const Host& host : *hosts) slot_count += count_slots(request, host);
  }
  HostList idle_hosts;
  for (const Host& host : placement.idle_hosts) {
    if (request.universe_size && slot_count >= *request.universe_size) break;
    if (contains_host(retry_hosts, host.name)) continue;
    slot_count += count_slots(request, host);
    idle_hosts.push_back(host);
  }
  return idle_hosts;
}

void set_cold_universe(const RunRequest& request, const HostList& hosts, LaunchPlan& plan) {
  std::unordered_map<std::string_view, const Host*> hosts_by_name;
  for (const Host& host : hosts) hosts_by_name.emplace(host.name, &host);
  const std::vector<uint32_t> rank_counts = count_node_ranks(plan, plan.tree.hosts.size());
  const size_t regular_node_count = rank_counts.size() - plan.tree.options->spare_node_count;
  const uint32_t max_rank_count = std::ranges::max(rank_counts);
  uint32_t universe_size = 0;
  for (size_t node = 0; node < rank_counts.size(); ++node) {
    const auto entry = hosts_by_name.find(plan.tree.hosts[node]);
    const Host unlisted_host{.name = entry == hosts_by_name.end() ? plan.tree.hosts[node] : ""};
    const Host& host = entry == hosts_by_name.end() ? unlisted_host : *entry->second;
    std::optional<uint32_t> limit = find_slot_count(request, host);
    if (request.placement.allows_oversubscription) limit.reset();
    // A spare may have to take the ranks of any node.
    const uint32_t min_limit = node < regular_node_count ? 0 : max_rank_count;
    plan.tree.child_slot_counts.push_back(std::max(limit.value_or(host.max_slot_count), min_limit));
    if (node < regular_node_count) {
      universe_size += std::max(rank_counts[node], count_slots(request, host));
    }
  }
  set_universe_size(request, universe_size, plan);
}

void set_resident_universe(const RunRequest& request, const wire::TreeDescriptionT& tree,
                           LaunchPlan& plan) {
  const IndexSet nodes = IndexSet({0, static_cast<uint32_t>(tree.hosts.size())}) -
                         IndexSet::from_wire(tree.dead_nodes) -
                         IndexSet::from_wire(tree.reserve_nodes);
  const bool is_launch_host = is_this_machine(tree.launch_host);
  uint32_t universe_size = 0;
  uint32_t local_node_count = 0;
  for (const NodeIndex node : nodes.to_vector()) {
    const std::string& host = tree.hosts[node];
    if (contains_host(request.placement.excluded_hosts, host)) continue;
    if (tree.slot_counts.at(node) != 0) {
      universe_size += tree.slot_counts[node];
    } else if (is_loopback_host(host) ? is_launch_host : is_this_machine(host)) {
      ++local_node_count;
    } else {
      ++universe_size;
    }
  }
  if (local_node_count != 0) {
    universe_size += local_node_count * get_default_slot_count(request, true, local_node_count);
  }
  set_universe_size(request, universe_size, plan);
}

}  // namespace banyan::cli
