#include "core/children/child_placement.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <queue>

namespace banyan {
namespace {

class Placer {
 public:
  explicit Placer(std::vector<FreeSlots> slots) : slots_(std::move(slots)) {
    std::ranges::sort(slots_, {},
                      [](const FreeSlots& entry) { return std::pair(entry.kind, entry.node); });
  }

  // Returns the ranks by node, which are fewer than the demand's if the slots do not suffice.
  std::map<NodeIndex, uint32_t> place_demand(const RankDemand& demand) {
    counts_.clear();
    missing_count_ = demand.rank_count;
    if (demand.nodes) {
      spread_ranks([&](const FreeSlots& entry) { return demand.nodes->contains(entry.node); },
                   [this](const FreeSlots& entry) { return counts_[entry.node]; });
      return counts_;
    }
    fill_slots([](const FreeSlots& entry) { return entry.kind < SlotKind::kUnlimited; });
    spread_ranks([](const FreeSlots& entry) { return entry.kind == SlotKind::kUnlimited; },
                 [this](const FreeSlots& entry) {
                   return entry.node_rank_count + added_counts_[entry.node];
                 });
    fill_slots([](const FreeSlots&) { return true; });
    return counts_;
  }

  bool has_missing_ranks() const { return missing_count_ != 0; }

 private:
  void take_slots(FreeSlots& entry, uint32_t count) {
    if (count == 0) return;
    entry.count -= count;
    missing_count_ -= count;
    counts_[entry.node] += count;
    if (entry.kind != SlotKind::kHeld) added_counts_[entry.node] += count;
  }

  void fill_slots(const auto& is_usable) {
    for (FreeSlots& entry : slots_) {
      if (is_usable(entry)) take_slots(entry, std::min(entry.count, missing_count_));
    }
  }

  // Each rank goes to the usable entry with the lowest load.
  void spread_ranks(const auto& is_usable, const auto& get_load) {
    if (missing_count_ == 0) return;
    using Candidate = std::pair<uint32_t, size_t>;  // the load, and the index in slots_
    std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
    for (size_t index = 0; index < slots_.size(); ++index) {
      if (is_usable(slots_[index])) candidates.emplace(get_load(slots_[index]), index);
    }
    while (missing_count_ != 0 && !candidates.empty()) {
      const auto [load, index] = candidates.top();
      candidates.pop();
      FreeSlots& entry = slots_[index];
      if (entry.count == 0) continue;
      // Another entry of the node may have raised its load.
      if (load == get_load(entry)) take_slots(entry, 1);
      candidates.emplace(get_load(entry), index);
    }
  }

  std::vector<FreeSlots> slots_;
  std::map<NodeIndex, uint32_t> added_counts_;  // to FreeSlots::node_rank_count, by all demands
  // Both of the current demand.
  std::map<NodeIndex, uint32_t> counts_;
  uint32_t missing_count_ = 0;
};

}  // namespace

std::optional<std::vector<wire::MapBlock>> place_child_ranks(std::span<const RankDemand> demands,
                                                             std::vector<FreeSlots> slots) {
  // The demands with the fewest nodes come first, so that no other takes their slots.
  std::vector<size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) {
    return demands[index].nodes ? demands[index].nodes->size() : UINT32_MAX;
  });
  Placer placer(std::move(slots));
  std::vector<std::map<NodeIndex, uint32_t>> counts(demands.size());
  for (const size_t index : order) {
    counts[index] = placer.place_demand(demands[index]);
    if (placer.has_missing_ranks()) return std::nullopt;
  }
  std::vector<wire::MapBlock> blocks;
  for (const auto& node_counts : counts) {
    for (const auto& [node, count] : node_counts) {
      if (count != 0) append_node_ranks(blocks, node, count);
    }
  }
  return blocks;
}

}  // namespace banyan
