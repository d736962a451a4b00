#include "cli/hosts/allocation.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "cli/hosts/slurm_gpus.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/text_file.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/types.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

// `text` is one count per host, such as "128(x3),64". Lowers each slot count to count / divisor.
void limit_slot_counts(std::string_view text, uint32_t divisor, HostList& hosts) {
  size_t index = 0;
  for (std::string_view field : split_fields(text, ",")) {
    size_t repeat_count = 1;
    if (const size_t offset = field.find("(x");
        offset != std::string_view::npos && field.ends_with(')')) {
      repeat_count =
          parse_integer(field.substr(offset + 2, field.size() - offset - 3), 1, kMaxNodeCount);
      field = field.substr(0, offset);
    }
    const auto count = static_cast<uint32_t>(parse_integer(field, 1, UINT32_MAX)) / divisor;
    for (const size_t end = index + repeat_count; index < end; ++index) {
      if (index >= hosts.size()) continue;
      hosts[index].slot_count =
          std::clamp(count, 1U, hosts[index].slot_count.value_or(kMaxRanksPerNode));
    }
  }
  if (index != hosts.size()) {
    throw UsageError("{:?} describes {} hosts, but the node list has {}", text, index,
                     hosts.size());
  }
}

// "a 64 b 64"
HostList parse_lsf_hosts(const std::string& text) {
  const auto fields = split_fields(text, " \t");
  if (fields.size() % 2 != 0) throw UsageError("expected pairs of a host and a slot count");
  std::string list;
  for (size_t index = 0; index < fields.size(); index += 2) {
    list += fmt::format("{}:{},", fields[index], fields[index + 1]);
  }
  return parse_host_list(list);
}

// Lines of "HOST SLOTS QUEUE BINDING".
HostList read_grid_engine_hosts(const std::string& path) {
  std::string list;
  parse_lines(read_text_file(path), path, [&](std::string_view line) {
    const auto fields = split_fields(line, " \t");
    if (fields.empty()) return;
    if (fields.size() < 2) throw UsageError("expected a host and a slot count");
    list += fmt::format("{}:{},", fields[0], parse_slot_count(fields[1]));
  });
  return parse_host_list(list);
}

HostList parse_slurm_hosts(const std::string& text) { return parse_host_list(text); }

// The job's hosts, with their CPU counts as slot counts.
HostList list_slurm_cpus(std::span<const std::string> environment) {
  HostList hosts;
  if (parse_variable(environment, "SLURM_JOB_NODELIST",
                     [&](const std::string& value) { hosts = parse_host_list(value); })) {
    parse_variable(environment, "SLURM_JOB_CPUS_PER_NODE",
                   [&](const std::string& value) { limit_slot_counts(value, 1, hosts); });
  }
  return hosts;
}

// srun sets SLURM_TASKS_PER_NODE to the counts of its step, unless it has --preserve-env.
HostList find_step_hosts(std::span<const std::string> environment, const HostList& job_hosts) {
  if (os::find_variable(environment, "SLURM_STEP_TASKS_PER_NODE") !=
      os::find_variable(environment, "SLURM_TASKS_PER_NODE")) {
    return {};
  }
  HostList hosts;
  parse_variable(environment, "SLURM_STEP_NODELIST",
                 [&](const std::string& value) { hosts = parse_host_list(value); });
  if (hosts.empty() || hosts.size() >= job_hosts.size()) return {};
  std::map<std::string_view, const Host*> job_entries;
  for (const Host& host : job_hosts) job_entries.emplace(host.name, &host);
  for (Host& host : hosts) {
    if (!job_entries.contains(host.name)) return {};
    host = *job_entries.at(host.name);
  }
  return hosts;
}

// `suffix` is that of a component's variables.
void limit_slots_to_cpus(std::span<const std::string> environment, const std::string& suffix,
                         uint32_t cpus_per_rank, HostList& hosts) {
  if (cpus_per_rank == 1) return;
  parse_variable(environment, "SLURM_JOB_CPUS_PER_NODE" + suffix,
                 [&](const std::string& value) { limit_slot_counts(value, cpus_per_rank, hosts); });
}

// Slurm computes SLURM_TASKS_PER_NODE without regard to the GPUs. Returns the counts that
// --gpus-per-task implies if they have the same sum, else `task_counts`. Returns nullopt if the
// counts are unequal and the GPUs are unknown.
std::optional<std::string> match_tasks_to_gpus(std::span<const std::string> environment,
                                               const std::string& suffix,
                                               const std::string& task_counts, HostList hosts) {
  const uint32_t gpus_per_task = find_gpus_per_task(environment, suffix);
  if (gpus_per_task == 0 || hosts.size() < 2) return task_counts;
  const auto& gpu_counts = query_gpu_counts(environment, suffix);
  for (Host& host : hosts) host.slot_count.reset();
  limit_slot_counts(task_counts, 1, hosts);
  if (const auto [fewest, most] = std::ranges::minmax(hosts, {}, &Host::slot_count);
      gpu_counts.empty() && fewest.slot_count != most.slot_count) {
    return std::nullopt;
  }
  std::vector<uint32_t> matched_counts;
  int64_t count_difference = 0;
  for (const Host& host : hosts) {
    const auto entry = gpu_counts.find(host.name);
    if (entry == gpu_counts.end() || entry->second < gpus_per_task) return task_counts;
    matched_counts.push_back(entry->second / gpus_per_task);
    count_difference += int64_t{matched_counts.back()} - host.slot_count.value_or(0);
  }
  return count_difference == 0 ? fmt::to_string(fmt::join(matched_counts, ",")) : task_counts;
}

void limit_slots_to_tasks(std::span<const std::string> environment, const std::string& suffix,
                          HostList& hosts, Allocation& allocation) {
  parse_variable(environment, "SLURM_TASKS_PER_NODE" + suffix, [&](const std::string& value) {
    const auto counts = match_tasks_to_gpus(environment, suffix, value, hosts);
    allocation.has_unknown_gpus |= !counts;
    limit_slot_counts(counts.value_or(value), 1, hosts);
  });
}

Allocation find_heterogeneous_allocation(std::span<const std::string> environment,
                                         uint32_t cpus_per_rank) {
  Allocation allocation{.is_slurm = true};
  std::string all_hosts;
  for (HostList hosts;; hosts.clear()) {
    const std::string suffix = fmt::format("_HET_GROUP_{}", allocation.components.size());
    parse_variable(environment, "SLURM_JOB_NODELIST" + suffix,
                   [&](const std::string& value) { hosts = parse_host_list(value); });
    if (hosts.empty()) break;
    limit_slots_to_cpus(environment, suffix, cpus_per_rank, hosts);
    limit_slots_to_tasks(environment, suffix, hosts, allocation);
    for (const Host& host : hosts) {
      all_hosts += fmt::format("{}:{},", host.name, host.slot_count.value_or(1));
    }
    allocation.components.push_back(hosts);
  }
  if (!all_hosts.empty()) allocation.hosts = parse_host_list(all_hosts);
  return allocation;
}

struct HostSource {
  std::string_view variable;
  HostList (*parse)(const std::string& value);
};

constexpr auto kHostSources = std::to_array<HostSource>({{"SLURM_JOB_NODELIST", parse_slurm_hosts},
                                                         {"PBS_NODEFILE", read_host_file},
                                                         {"LSB_MCPU_HOSTS", parse_lsf_hosts},
                                                         {"LSB_DJOB_HOSTFILE", read_host_file},
                                                         {"PE_HOSTFILE", read_grid_engine_hosts},
                                                         {"COBALT_NODEFILE", read_host_file},
                                                         {"LOADL_HOSTFILE", read_host_file}});

}  // namespace

bool parse_variable(std::span<const std::string> environment, std::string_view name,
                    const std::function<void(const std::string&)>& parse) {
  const std::string value(os::find_variable(environment, name).value_or(""));
  try {
    if (!value.empty()) parse(value);
  } catch (const UsageError& error) {
    throw UsageError("{}: {}", name, error.what());
  }
  return !value.empty();
}

uint32_t count_slurm_cpus(std::span<const std::string> environment) {
  uint32_t count = 0;
  for (const Host& host : list_slurm_cpus(environment)) {
    count += host.slot_count.value_or(kMaxRanksPerNode);
  }
  return count;
}

void add_cpu_counts(std::span<const std::string> environment, HostList& hosts) {
  std::map<std::string, std::optional<uint32_t>> cpu_counts;
  for (const Host& host : list_slurm_cpus(environment)) cpu_counts[host.name] = host.slot_count;
  for (Host& host : hosts) host.cpu_count = cpu_counts[host.name];
}

bool is_in_allocation(std::span<const std::string> environment) {
  return std::ranges::any_of(kHostSources, [&](const HostSource& source) {
    return !os::find_variable(environment, source.variable).value_or("").empty();
  });
}

Allocation find_allocation(std::span<const std::string> environment, uint32_t cpus_per_rank) {
  if (os::find_variable(environment, "SLURM_JOB_NODELIST_HET_GROUP_1")) {
    return find_heterogeneous_allocation(environment, cpus_per_rank);
  }
  Allocation allocation;
  for (const HostSource& source : kHostSources) {
    if (parse_variable(environment, source.variable,
                       [&](const std::string& value) { allocation.hosts = source.parse(value); })) {
      allocation.is_slurm = source.parse == parse_slurm_hosts;
      break;
    }
  }
  if (!allocation.is_slurm) return allocation;
  limit_slots_to_cpus(environment, "", cpus_per_rank, allocation.hosts);
  allocation.step_hosts = find_step_hosts(environment, allocation.hosts);
  limit_slots_to_tasks(environment, "",
                       allocation.step_hosts.empty() ? allocation.hosts : allocation.step_hosts,
                       allocation);
  return allocation;
}

}  // namespace banyan::cli
