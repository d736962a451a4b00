// Chooses GPUs of their own for a node's ranks.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"

namespace banyan {

struct GpuCandidate {
  std::string key;  // equal for the entries that name one GPU, in all launches on the machine
  IndexSet near_cpus;
};

struct GpuDemand {
  std::span<const GpuCandidate> candidates;
  uint32_t gpu_count = 0;
  IndexSet cpus;  // empty if the rank is not bound
};

// Returns, for each rank, the ascending indexes of up to gpu_count of its candidates. Every rank
// first takes those that are near its CPUs, and then any.
std::vector<std::vector<size_t>> select_gpus(
    std::span<const GpuDemand> demands,
    const std::function<bool(const std::string& key)>& is_usable);

}  // namespace banyan
