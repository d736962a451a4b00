#include "core/launch/spawn_planner.hpp"

#include <algorithm>
#include <utility>

namespace banyan {
namespace {

// Each spawn also costs its parent CPU time, which no concurrency setting overlaps.
constexpr uint32_t kMaxRoundWidth = 64;

uint32_t count_rounds(uint32_t slot_count, uint32_t width) {
  uint32_t round_count = 0;
  for (uint64_t process_count = 1; process_count <= slot_count; process_count *= width + 1) {
    ++round_count;
  }
  return round_count;
}

uint32_t choose_round_width(uint32_t slot_count, uint32_t max_width) {
  const uint32_t round_count = count_rounds(slot_count, max_width);
  uint32_t width = 1;
  while (count_rounds(slot_count, width) > round_count) ++width;
  return width;
}

}  // namespace

SpawnPlanner::SpawnPlanner(uint32_t concurrency)
    : max_round_width_(std::clamp(concurrency, 1U, kMaxRoundWidth)) {}

void SpawnPlanner::add_slots(IndexRange slots) {
  if (slots.size() == 0) return;
  free_slots_.insert(slots);
  spawns_left_in_round_ = 0;
}

IndexRange SpawnPlanner::take_subtree() {
  if (const auto slot = direct_slots_.find_next(0)) {
    direct_slots_.erase(*slot);
    return {*slot, *slot + 1};
  }
  const uint32_t slot_count = free_slots_.size();
  if (spawns_left_in_round_ == 0) {
    spawns_left_in_round_ = choose_round_width(slot_count, max_round_width_);
  }
  // Equal shares for the round's remaining children and this process, which is already running and
  // so keeps the remainder.
  const uint32_t share = (slot_count + 1) / (spawns_left_in_round_ + 1);
  --spawns_left_in_round_;
  const IndexRange longest_run = std::ranges::max(free_slots_.get_ranges(), {}, &IndexRange::size);
  const IndexRange subtree{longest_run.end - std::clamp(share, 1U, longest_run.size()),
                           longest_run.end};
  free_slots_ = free_slots_ - IndexSet(subtree);
  return subtree;
}

uint32_t SpawnPlanner::take_prefix(IndexRange slots) {
  const uint32_t end = std::min(slots.end, free_slots_.find_next_absent(slots.first));
  free_slots_ = free_slots_ - IndexSet({slots.first, end});
  return end;
}

IndexSet SpawnPlanner::take_all_slots() {
  return std::exchange(free_slots_, {}) | std::exchange(direct_slots_, {});
}

}  // namespace banyan
