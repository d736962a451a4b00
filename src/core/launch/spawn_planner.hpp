// Chooses which slot a process spawns next, and how many of the following slots to reserve for that
// child. With `concurrency` spawns at a time, the number of processes can grow by a factor of
// concurrency + 1 per round. The planner uses the smallest factor that needs no extra round, so the
// tree is binomial at concurrency 1, and otherwise no wider than is useful. A serial parent that
// does not wait for its children to start is ahead of them, and so keeps more than half.
#pragma once

#include <functional>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"

namespace banyan {

struct SpawnCosts {
  Duration delay;          // how long a spawn occupies its parent; zero: until the callback
  Duration start_latency;  // from the end of the delay to the callback
};

// The consecutive slots, `slot` among them, that one daemon on their host should start by itself.
using HostSlotFinder = std::function<IndexRange(uint32_t slot)>;

class SpawnPlanner {
 public:
  SpawnPlanner(uint32_t concurrency, HostSlotFinder find_host_slots);

  void add_slots(IndexRange slots);
  // Adds the slots that were reserved for a child that is overdue or has failed.
  void release_slots(IndexRange slots);
  // Adds slots that this process must spawn itself, each without a subtree. They come last, since
  // no other spawn waits for them.
  void add_direct_slots(const IndexSet& slots) { direct_slots_ |= slots; }
  bool empty() const { return free_slots_.empty() && direct_slots_.empty(); }

  // Removes a contiguous subtree, whose first slot is the child. Requires !empty().
  IndexRange take_subtree(SpawnCosts costs);
  // Removes the longest prefix of `slots` that is still free, and returns its end.
  uint32_t take_prefix(IndexRange slots);
  // Removes and returns those of `slots` that the planner has.
  IndexSet take_slots(IndexRange slots);

 private:
  uint32_t align_to_host(uint32_t slot, IndexRange run) const;

  HostSlotFinder find_host_slots_;
  uint32_t max_round_width_;
  uint32_t spawns_left_in_round_ = 0;
  IndexSet free_slots_;
  IndexSet direct_slots_;
  IndexSet released_slots_;
  IndexSet twice_released_slots_;
};

}  // namespace banyan
