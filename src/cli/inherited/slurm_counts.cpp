#include "cli/inherited/slurm_counts.hpp"

#include <algorithm>
#include <map>

#include "cli/hosts/allocation.hpp"
#include "cli/inherited/setting_sources.hpp"
#include "cli/inherited/slurm_gpu_binding.hpp"
#include "cli/request/binding_values.hpp"
#include "cli/request/distribution_value.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

std::optional<uint32_t> find_count(Environment environment, const std::string& name,
                                   uint32_t maximum) {
  std::optional<uint32_t> count;
  parse_variable(environment, name,
                 [&](const std::string& value) { count = parse_integer(value, 1, maximum); });
  return count;
}

uint32_t get_slot_count(const Host& host) { return host.slot_count.value_or(1); }

// Of the nodes that `placement` may use.
uint32_t count_slots(std::span<const Host> hosts, const PlacementRequest& placement) {
  uint32_t count = 0;
  for (const Host& host :
       hosts.first(std::min<size_t>(hosts.size(), placement.node_count.value_or(UINT32_MAX)))) {
    count += placement.ranks_per_node.value_or(get_slot_count(host));
  }
  return count;
}

// -n of the whole job, or null if its programs determine the count.
std::optional<uint32_t>* find_job_rank_count(RunRequest& request) {
  std::vector<ProgramRequest>& programs = request.job.programs;
  if (programs.front().has_placeholders) {
    return count_program_ranks(programs) ? nullptr : &request.placement.rank_count;
  }
  return programs.size() == 1 ? &programs.front().rank_count : nullptr;
}

std::optional<uint32_t> find_task_count(Environment environment, const std::string& suffix = "") {
  return find_count(environment, "SLURM_NTASKS" + suffix, kMaxNodeCount * kMaxRanksPerNode);
}

// task_count is that of the job that will run. If it does not fit SLURM_NTASKS_PER_NODE, srun
// ignores that variable, which sbatch passes on from the job that calls it.
void apply_changed_shape(Environment environment, const HostList& hosts,
                         std::optional<uint32_t> task_count, PlacementRequest& placement) {
  const uint32_t slot_count = count_slots(hosts, {});
  const uint32_t max_slot_count = get_slot_count(std::ranges::max(hosts, {}, get_slot_count));
  if (const auto count = find_count(environment, "SLURM_JOB_NUM_NODES", kMaxNodeCount);
      count && count < hosts.size()) {
    placement.node_count = count;
  }
  // With --ntasks, sbatch's --ntasks-per-node is only an upper bound.
  const auto count = find_count(environment, "SLURM_NTASKS_PER_NODE", kMaxRanksPerNode);
  if (!count || count == max_slot_count ||
      (count > max_slot_count && find_task_count(environment) == slot_count)) {
    return;
  }
  if (task_count <= *count * placement.node_count.value_or(hosts.size())) {
    placement.ranks_per_node = count;
  } else {
    print_diagnostic(
        "banyan: SLURM_NTASKS_PER_NODE={} is ignored, as in srun, because the job's {} "
        "ranks do not fit it\n",
        *count, task_count.value_or(0));
  }
}

// The ranks that the command line asks for, if it does.
std::optional<uint32_t> find_requested_rank_count(RunRequest& request) {
  if (const std::optional<uint32_t>* rank_count = find_job_rank_count(request)) return *rank_count;
  uint64_t count = 0;
  for (const ProgramRequest& program : request.job.programs) {
    count += program.rank_count.value_or(1);
  }
  count = count_program_ranks(request.job.programs).value_or(count);
  return std::min<uint64_t>(count * request.placement.member_count, UINT32_MAX);
}

// Whether task_count applies beside --ppn, --nodes or --spare-nodes. It must fit what they select.
// And it may be that of the job that has called sbatch: this job's own count is below its slots
// only with --ntasks-per-node.
bool fits_shape_options(Environment environment, uint32_t task_count, const RunRequest& request,
                        const HostList& tree_hosts) {
  const PlacementRequest& placement = request.placement;
  const Allocation allocation =
      find_allocation(environment, request.job.get_cpus_per_rank(request.job.programs.front()));
  HostList hosts = tree_hosts.empty() ? allocation.get_default_hosts() : tree_hosts;
  std::erase_if(
      hosts, [&](const Host& host) { return contains_host(placement.excluded_hosts, host.name); });
  hosts.resize(hosts.size() - std::min<size_t>(hosts.size(), placement.spare_node_count));
  return task_count >= placement.node_count.value_or(hosts.size()) &&
         task_count <= count_slots(hosts, placement) && task_count % placement.member_count == 0 &&
         (!placement.ranks_per_node || os::find_variable(environment, "SLURM_NTASKS_PER_NODE"));
}

// srun reads these variables. They differ from the slots if a script has changed them, or if the
// job's --ntasks is below its --ntasks-per-node on all nodes. tree_hosts is empty unless the
// options of a resident tree have selected other hosts or slots than `hosts`.
void apply_changed_counts(Environment environment, const HostList& hosts,
                          const HostList& tree_hosts, RunRequest& request) {
  PlacementRequest& placement = request.placement;
  const auto task_count = find_task_count(environment);
  const auto requested_count = find_requested_rank_count(request);
  const bool has_shape = placement.ranks_per_node || placement.node_count ||
                         placement.spare_node_count != 0 || !tree_hosts.empty();
  if (!has_shape) {
    apply_changed_shape(environment, hosts, requested_count ? requested_count : task_count,
                        placement);
  }
  if (!task_count || task_count == count_slots(hosts, {}) || requested_count ||
      (has_shape && !fits_shape_options(environment, *task_count, request, tree_hosts))) {
    return;
  }
  *find_job_rank_count(request) = task_count;
  if (has_shape) {
    print_diagnostic("banyan: starting {} ranks, as SLURM_NTASKS says; -n overrides it\n",
                     *task_count);
    return;
  }
  if (task_count <= count_slots(hosts, placement) || placement.allows_oversubscription) return;
  if (const uint32_t cpu_count = count_slurm_cpus(environment); task_count > cpu_count) {
    throw UsageError("SLURM_NTASKS={} exceeds the job's {} CPU(s); give -n or --oversubscribe",
                     *task_count, cpu_count);
  }
  placement.allows_oversubscription = true;
}

// Applies the --distribution of a component, and returns its rank count on `hosts`.
uint32_t apply_component_settings(Environment environment, size_t index, const HostList& hosts,
                                  PlacementRequest& placement, BindingRequest& binding) {
  const std::string suffix = fmt::format("_HET_GROUP_{}", index);
  parse_variable(environment, "SLURM_DISTRIBUTION" + suffix, [&](const std::string& value) {
    const auto plane_size = os::find_variable(environment, "SLURM_DIST_PLANESIZE" + suffix);
    if (placement.has_distribution || value.starts_with("arbitrary") || value == "unknown") return;
    const auto spread_level = binding.spread_level;
    apply_distribution(value == "plane" ? fmt::format("plane={}", plane_size.value_or("")) : value,
                       placement, binding);
    if (spread_level) binding.spread_level = spread_level;
  });
  const uint32_t slot_count = count_slots(hosts, placement);
  const auto task_count = find_task_count(environment, suffix);
  if (!task_count || task_count >= count_slots(hosts, {})) return slot_count;
  return std::min(slot_count, std::max(*task_count, placement.node_count.value_or(1)));
}

// A resident tree places programs by their order, so each must use all nodes of its component.
void select_next_nodes(const ProgramRequest& program, PlacementRequest& placement) {
  const std::span<const Host> hosts = placement.hosts;
  if (program.rank_count <= count_slots(hosts.first(hosts.size() - 1), placement) ||
      program.rank_count > count_slots(hosts, placement) ||
      placement.node_count.value_or(hosts.size()) != hosts.size()) {
    throw UsageError(
        "on a resident tree, {} must need all nodes of its component of the Slurm job, and no more",
        program.arguments.front());
  }
  placement.node_count = std::exchange(placement.hosts, {}).size();
}

// As in srun, each program has its component, and a single program the first. A job that does not
// fit that way uses all hosts in order, as in mpirun.
void assign_components(Environment environment, size_t component_count, RunRequest& request) {
  std::vector<ProgramRequest> programs = request.job.programs;
  const PlacementRequest& job_placement = request.placement;
  const auto get_hosts = [&](size_t index) {
    return find_allocation(environment, request.job.get_cpus_per_rank(programs[index]))
        .components[index];
  };
  if (std::optional<uint32_t>* rank_count = find_job_rank_count(request)) {
    const HostList hosts = get_hosts(0);
    if (job_placement.spare_node_count == 0 && job_placement.node_count <= hosts.size() &&
        *rank_count <= count_slots(hosts, job_placement)) {
      request.tree.hosts = hosts;
      const uint32_t count =
          apply_component_settings(environment, 0, hosts, request.placement, request.job.binding);
      if (!*rank_count && count < count_slots(hosts, job_placement)) *rank_count = count;
    }
    return;
  }
  if (programs.size() > component_count || programs.front().has_placeholders ||
      job_placement.member_count > 1 || job_placement.spare_node_count != 0) {
    return;
  }
  BindingRequest binding = request.job.binding;
  for (size_t index = 0; index < programs.size(); ++index) {
    ProgramRequest& program = programs[index];
    PlacementRequest placement = program.placement.value_or(job_placement);
    if (placement.hosts.empty()) {
      placement.hosts = get_hosts(index);
      const uint32_t slot_count = count_slots(placement.hosts, placement);
      if (program.rank_count > slot_count && !job_placement.allows_oversubscription) return;
      placement.has_distribution |= job_placement.has_distribution;
      program.rank_count = program.rank_count.value_or(
          apply_component_settings(environment, index, placement.hosts, placement, binding));
    }
    if (request.tree_path) select_next_nodes(program, placement);
    program.placement = std::move(placement);
  }
  request.job.programs = std::move(programs);
  request.job.binding = std::move(binding);
}

std::string get_component_suffix(const Allocation& allocation,
                                 const std::vector<ProgramRequest>& programs, size_t index) {
  if (allocation.components.empty()) return "";
  return fmt::format("_HET_GROUP_{}", programs[index].placement ? index : 0);
}

void apply_gpu_binding(Environment environment, const Allocation& allocation, JobRequest& job) {
  if (job.has_gpu_option) return;
  for (size_t index = 0; index < job.programs.size(); ++index) {
    auto binding =
        find_slurm_gpu_binding(environment, get_component_suffix(allocation, job.programs, index));
    // Outside a job, Slurm has assigned no GPUs.
    if (os::find_variable(environment, "SLURM_JOB_ID")) {
      job.programs[index].gpu_binding = std::move(binding);
    }
  }
}

// A bound rank gets the CPUs that the job has for a task, unless its node has more ranks than
// tasks.
void apply_cpus_per_task(Environment environment, const Allocation& allocation,
                         RunRequest& request) {
  BindingRequest& binding = request.job.binding;
  const auto spec = make_binding(binding, /*has_cpu_counts=*/false);
  const uint32_t max_slot_count =
      get_slot_count(std::ranges::max(allocation.hosts, {}, get_slot_count));
  if (!spec || spec->mask_level > wire::TopologyLevel::Core || binding.cpus_per_rank ||
      !binding.listed_cpus.empty() || request.placement.ranks_per_node > max_slot_count) {
    return;
  }
  std::vector<ProgramRequest>& programs = request.job.programs;
  for (size_t index = 0; index < programs.size(); ++index) {
    const auto count = find_count(
        environment, "SLURM_CPUS_PER_TASK" + get_component_suffix(allocation, programs, index),
        kMaxCpusPerRank);
    if (programs[index].cpus_per_rank || count <= 1U) continue;
    programs[index].cpus_per_rank = count;
    // Slurm may count hardware threads.
    if (binding.default_unit == wire::CpuUnit::Core) {
      binding.default_unit = wire::CpuUnit::Automatic;
    }
  }
}

// Whether SLURM_NTASKS is the size of the step or banyan job that has submitted this Slurm job.
// That job inherits the value unless it has its own, which differs from its slots only with
// --ntasks-per-node.
bool has_enclosing_job_counts(Environment environment, const Allocation& allocation) {
  const bool is_in_rank = os::find_variable(environment, "BANYAN_RANK").has_value();
  if (!is_submitted_by_step(environment) || !allocation.components.empty() ||
      (is_in_rank && !os::find_variable(environment, "BANYAN_SLURM_JOB_ID")) ||
      os::find_variable(environment, "SLURM_NTASKS") !=
          os::find_variable(environment, is_in_rank ? "BANYAN_SIZE" : "SLURM_STEP_NUM_TASKS")) {
    return false;
  }
  const HostList& hosts = allocation.hosts;
  const auto task_count = find_task_count(environment);
  return task_count < hosts.size() || task_count > count_slots(hosts, {}) ||
         find_count(environment, "SLURM_NTASKS_PER_NODE", kMaxRanksPerNode) !=
             get_slot_count(hosts.front());
}

// Whether each of a resident tree's nodes is another host of the allocation.
bool is_tree_in_allocation(const HostList& tree_hosts, const Allocation& allocation) {
  std::map<std::string_view, uint32_t> node_counts;
  for (const Host& host : allocation.hosts) node_counts[host.name] = 0;
  return std::ranges::all_of(tree_hosts, [&](const Host& host) {
    return node_counts.contains(host.name) && ++node_counts[host.name] == 1;
  });
}

// Lowers the slots that a resident tree has taken from the allocation, as a cold launch does.
void limit_tree_slots(Environment environment, const Allocation& allocation, RunRequest& request,
                      HostList& tree_hosts) {
  const HostList limited_hosts =
      find_allocation(environment, request.job.get_min_cpus_per_rank()).hosts;
  std::map<std::string_view, size_t> indexes;
  for (size_t index = 0; index < limited_hosts.size(); ++index) {
    indexes[limited_hosts[index].name] = index;
  }
  for (Host& host : tree_hosts) {
    const size_t index = indexes.at(host.name);
    if (host != allocation.hosts[index] || host == limited_hosts[index]) continue;
    host.slot_count = limited_hosts[index].slot_count;
    request.placement.keeps_rank_counts = true;
  }
  add_cpu_counts(environment, tree_hosts);
}

// A job that a rank or a script queues has the CPUs and GPUs per task that the Slurm job requests.
void apply_task_requests(Environment environment, RunRequest& request, const HostList& tree_hosts) {
  if (!os::find_variable(environment, "SLURM_JOB_NODELIST")) return;
  // Only the counts of the hosts depend on these, which would cost a call of scontrol for each
  // step.
  std::vector<std::string> variables(environment.begin(), environment.end());
  std::erase_if(variables, [](const std::string& entry) {
    return entry.starts_with("SLURM_GPUS_PER_TASK") || entry.starts_with("SLURM_TRES_PER_TASK");
  });
  const Allocation allocation = find_allocation(variables);
  if (!allocation.is_slurm || !is_tree_in_allocation(tree_hosts, allocation)) return;
  apply_cpus_per_task(environment, allocation, request);
  apply_gpu_binding(environment, allocation, request.job);
}

}  // namespace

void apply_slurm_counts(Environment environment, RunRequest& request, HostList& tree_hosts) {
  const bool is_in_job = os::find_variable(environment, "SLURM_JOB_ID").has_value();
  // In a rank of an enclosing job, the counts are that job's.
  if (is_in_enclosing_rank()) {
    if (request.job.is_queued) apply_task_requests(environment, request, tree_hosts);
    return;
  }
  const bool has_other_nodes = request.tree.has_local_nodes || request.tree.nodes_per_host > 1 ||
                               (!is_in_job && (request.tree_path || !request.tree.hosts.empty()));
  const Allocation allocation = has_other_nodes ? Allocation() : find_allocation(environment);
  if (!is_tree_in_allocation(tree_hosts, allocation)) return;
  if (!allocation.is_slurm) {
    apply_gpu_binding(environment, allocation, request.job);
    return;
  }
  const bool has_own_hosts = !request.tree.hosts.empty();
  const bool has_own_shape = request.tree_path && tree_hosts != allocation.get_default_hosts();
  if (request.tree_path) limit_tree_slots(environment, allocation, request, tree_hosts);
  const bool uses_counts = !has_own_hosts && !has_enclosing_job_counts(environment, allocation);
  if (uses_counts && allocation.components.empty()) {
    apply_changed_counts(environment, allocation.get_default_hosts(),
                         has_own_shape ? tree_hosts : HostList(), request);
  } else if (uses_counts && !has_own_shape) {
    assign_components(environment, allocation.components.size(), request);
  }
  if (allocation.has_unknown_gpus && !has_own_hosts && !request.tree_path &&
      !request.placement.ranks_per_node) {
    throw UsageError("{}", kUnknownGpusMessage);
  }
  apply_cpus_per_task(environment, allocation, request);
  apply_gpu_binding(environment, allocation, request.job);
}

}  // namespace banyan::cli
