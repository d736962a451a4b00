#include "core/store/lost_puts.hpp"

#include <algorithm>

namespace banyan {

void LostPuts::add_put(Rank rank, uint32_t put_index, uint32_t version,
                       const IndexSet& lacking_nodes) {
  std::vector<Loss>& losses = losses_[rank];
  if (losses.empty() || losses.back().version != version ||
      losses.back().report_sequence != kUnreported) {
    losses.push_back({version, lacking_nodes});
  }
  losses.back().put_indexes.insert(put_index);
}

bool LostPuts::has_put(const Entry& entry, const IndexSet& nodes, const IndexSet& versions) const {
  const auto losses = losses_.find(entry.rank);
  return losses != losses_.end() && std::ranges::any_of(losses->second, [&](const Loss& loss) {
           return entry.sequence < loss.report_sequence && !versions.contains(loss.version) &&
                  loss.put_indexes.intersects({0, entry.put_count}) &&
                  !(loss.lacking_nodes & nodes).empty();
         });
}

void LostPuts::mark_delivered(const IndexSet& nodes, const IndexSet& versions) {
  for (auto& [rank, losses] : losses_) {
    for (Loss& loss : losses) {
      if (versions.contains(loss.version)) loss.lacking_nodes = loss.lacking_nodes - nodes;
    }
  }
}

void LostPuts::mark_reported(const Entry& entry) {
  const auto losses = losses_.find(entry.rank);
  if (losses == losses_.end()) return;
  const IndexSet earlier_indexes({0, entry.put_count});
  std::vector<Loss> reported_losses;
  for (Loss& loss : losses->second) {
    if (loss.report_sequence <= entry.sequence) continue;
    reported_losses.push_back(
        {loss.version, loss.lacking_nodes, loss.put_indexes & earlier_indexes, entry.sequence});
    loss.put_indexes = loss.put_indexes - earlier_indexes;
  }
  losses->second.insert(losses->second.begin(), reported_losses.begin(), reported_losses.end());
}

void LostPuts::erase_reported_puts(uint64_t first_sequence) {
  for (auto& [rank, losses] : losses_) {
    std::erase_if(losses, [&](const Loss& loss) {
      return loss.put_indexes.empty() || loss.report_sequence <= first_sequence;
    });
  }
  std::erase_if(losses_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace banyan
