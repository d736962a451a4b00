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

// The number of processes that run `duration` after one began to spawn serially. A descendant at
// depth k has waited for k start latencies, and there are C(n, k) paths of at most n delays to it.
double count_processes(Duration duration, SpawnCosts costs) {
  double process_count = 0;
  for (int64_t depth = 0; depth * (costs.delay + costs.start_latency) <= duration; ++depth) {
    const int64_t delay_count = (duration - depth * costs.start_latency) / costs.delay;
    double path_count = 1;
    for (int64_t index = 0; index < depth; ++index) {
      path_count *= static_cast<double>(delay_count - index);
      path_count /= static_cast<double>(index + 1);
    }
    process_count += path_count;
  }
  return process_count;
}

// The first child's share of the serial schedule that starts `slot_count` slots soonest.
uint32_t compute_serial_share(uint32_t slot_count, SpawnCosts costs) {
  Duration insufficient{};
  Duration sufficient = count_rounds(slot_count, 1) * (costs.delay + costs.start_latency);
  while (sufficient - insufficient > Duration(1)) {
    const Duration middle = (insufficient + sufficient) / 2;
    (count_processes(middle, costs) > slot_count ? sufficient : insufficient) = middle;
  }
  const double child_count = count_processes(sufficient - costs.delay - costs.start_latency, costs);
  return static_cast<uint32_t>((slot_count + 1) * child_count / count_processes(sufficient, costs));
}

}  // namespace

SpawnPlanner::SpawnPlanner(uint32_t concurrency, HostSlotFinder find_host_slots)
    : find_host_slots_(std::move(find_host_slots)),
      max_round_width_(std::clamp(concurrency, 1U, kMaxRoundWidth)) {}

void SpawnPlanner::add_slots(IndexRange slots) {
  if (slots.size() == 0) return;
  free_slots_.insert(slots);
  spawns_left_in_round_ = 0;
}

void SpawnPlanner::release_slots(IndexRange slots) {
  twice_released_slots_ |= released_slots_ & IndexSet(slots);
  released_slots_ |= IndexSet(slots);
  add_slots(slots);
}

IndexRange SpawnPlanner::take_subtree(SpawnCosts costs) {
  if (free_slots_.empty()) {
    const uint32_t slot = direct_slots_.find_next(0).value();
    direct_slots_.erase(slot);
    return {slot, slot + 1};
  }
  const IndexRange longest_run = std::ranges::max(free_slots_.get_ranges(), {}, &IndexRange::size);
  // Other hosts come first, so the schedule is that of one slot per host.
  const uint32_t host_size = find_host_slots_(longest_run.end - 1).size();
  const uint32_t slot_count = std::max(free_slots_.size() / host_size, 1U);
  if (spawns_left_in_round_ == 0) {
    spawns_left_in_round_ = choose_round_width(slot_count, max_round_width_);
  }
  // Equal shares for the round's remaining children and this process, which is already running and
  // so keeps the remainder.
  uint32_t share = (slot_count + 1) / (spawns_left_in_round_ + 1);
  if (max_round_width_ == 1 && costs.delay > Duration::zero()) {
    share = compute_serial_share(slot_count, costs);
  }
  --spawns_left_in_round_;
  share *= host_size;
  // Adjacent hosts often fail together, as in a rack. Trying them in turn would hold up the run.
  if (twice_released_slots_.contains(longest_run.first)) {
    share = std::min(share, longest_run.size() / 2);
  }
  const IndexRange subtree{
      align_to_host(longest_run.end - std::clamp(share, 1U, longest_run.size()), longest_run),
      longest_run.end};
  free_slots_ = free_slots_ - IndexSet(subtree);
  return subtree;
}

// Returns the nearer end of the host of `slot`, within `run`. A host whose first slot is outside
// `run` has been tried already, so it gets no other host.
uint32_t SpawnPlanner::align_to_host(uint32_t slot, IndexRange run) const {
  const IndexRange host = find_host_slots_(slot);
  if (host.end >= run.end) return std::max(host.first, run.first);
  return host.first < run.first || host.end - slot < slot - host.first ? host.end : host.first;
}

uint32_t SpawnPlanner::take_prefix(IndexRange slots) {
  const uint32_t end = std::min(slots.end, free_slots_.find_next_absent(slots.first));
  free_slots_ = free_slots_ - IndexSet({slots.first, end});
  return end;
}

IndexSet SpawnPlanner::take_slots(IndexRange slots) {
  IndexSet taken_slots = (free_slots_ | direct_slots_) & IndexSet(slots);
  free_slots_ = free_slots_ - taken_slots;
  direct_slots_ = direct_slots_ - taken_slots;
  return taken_slots;
}

}  // namespace banyan
