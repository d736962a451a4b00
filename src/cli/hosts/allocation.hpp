// The hosts that a batch scheduler has allocated to the enclosing job.
#pragma once

#include <functional>
#include <span>

#include "cli/hosts/host_list.hpp"

namespace banyan::cli {

inline constexpr std::string_view kUnknownGpusMessage =
    "the job has GPUs per task and unequal task counts, but scontrol has not listed the GPUs of "
    "its "
    "nodes; give --ppn, or --hosts with slot counts";

struct Allocation {
  const HostList& get_default_hosts() const { return step_hosts.empty() ? hosts : step_hosts; }

  HostList hosts;       // empty outside an allocation
  HostList step_hosts;  // of the enclosing Slurm step; empty unless it has fewer hosts than the job
  std::vector<HostList> components;  // of a heterogeneous Slurm job; `hosts` has all of them
  bool is_slurm = false;
  bool has_unknown_gpus =
      false;  // the slots depend on the hosts' GPUs, which scontrol has not listed
};

// Calls parse(value) if the variable is set and not empty, and returns whether it did. Adds the
// variable's name to a UsageError.
bool parse_variable(std::span<const std::string> environment, std::string_view name,
                    const std::function<void(const std::string&)>& parse);

// The CPUs of the enclosing Slurm job, counting at most kMaxRanksPerNode on each host.
uint32_t count_slurm_cpus(std::span<const std::string> environment);

// Unlike find_allocation, it reads no file, which may exist only on the allocation's first host.
bool is_in_allocation(std::span<const std::string> environment);

// Reads the variables of Slurm or another scheduler. Under Slurm a host has at most its CPU
// count divided by cpus_per_rank slots. Throws UsageError, which names the variable.
Allocation find_allocation(std::span<const std::string> environment, uint32_t cpus_per_rank = 1);

// Sets the cpu_count of those `hosts` that are in the enclosing Slurm job.
void add_cpu_counts(std::span<const std::string> environment, HostList& hosts);

}  // namespace banyan::cli
