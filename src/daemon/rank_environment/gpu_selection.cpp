#include "daemon/rank_environment/gpu_selection.hpp"

#include <algorithm>
#include <set>

namespace banyan {

std::vector<std::vector<size_t>> select_gpus(
    std::span<const GpuDemand> demands, const std::function<bool(const std::string&)>& is_usable) {
  std::vector<std::vector<size_t>> selections(demands.size());
  std::set<std::string_view> visited_keys;
  for (const bool requires_near_gpu : {true, false}) {
    for (size_t local_rank = 0; local_rank < demands.size(); ++local_rank) {
      const auto& [candidates, gpu_count, cpus] = demands[local_rank];
      std::vector<size_t>& indexes = selections[local_rank];
      for (size_t index = 0; index < candidates.size() && indexes.size() < gpu_count; ++index) {
        const auto& [key, near_cpus] = candidates[index];
        if (requires_near_gpu && (near_cpus & cpus).empty()) continue;
        if (visited_keys.insert(key).second && is_usable(key)) indexes.push_back(index);
      }
      std::ranges::sort(indexes);
    }
  }
  return selections;
}

}  // namespace banyan
