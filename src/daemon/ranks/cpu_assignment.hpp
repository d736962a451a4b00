// Chooses the CPUs of a node's ranks.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/base/index_set.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

struct HardwareThread {
  uint32_t cpu_number = 0;  // as in an affinity mask
  uint32_t core_index = 0;
  uint32_t l3_cache_index = 0;
  uint32_t numa_index = 0;
  uint32_t socket_index = 0;
};

using CpuList = std::vector<uint32_t>;

struct CpuAssignment {
  std::vector<CpuList> rank_masks;
  CpuList reserved_cpus;  // a subset of the masks if ranks are bound to more than cores
  std::vector<uint32_t> reserving_ranks;  // of each of those; empty for listed CPUs
};

IndexSet get_cpu_numbers(const std::vector<HardwareThread>& topology);

// Gives each rank cpu_counts[index] cores or hardware threads of its own. `topology` is in
// topological order. Returns nullopt if too few are free. Listed CPUs need not be free, but throw
// std::runtime_error unless they are in `topology`.
std::optional<CpuAssignment> assign_cpus(std::vector<HardwareThread> topology,
                                         const std::function<bool(uint32_t cpu_number)>& is_free,
                                         const wire::BindingT& binding,
                                         const std::vector<uint32_t>& cpu_counts);

}  // namespace banyan
