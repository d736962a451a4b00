// Paces one process's spawns.
//
// A spawn counts against the concurrency until its child calls back or is overdue. With a spawn
// delay it counts for exactly that delay instead, at whose end the child starts. The slots reserved
// for an overdue child go back to the planner; if it calls back later, it gets those that are left.
//
// The further slots of a host go to its first daemon. If that fails, they go to its second, and if
// that is overdue too, they stay reserved for it: each later spawn on a slow host would end later.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/launch/launch_ports.hpp"
#include "core/launch/spawn_planner.hpp"

namespace banyan {

class SpawnQueue {
 public:
  SpawnQueue(Scheduler& scheduler, const wire::TreeOptionsT& options,
             std::function<void(IndexRange)> start_child, const HostSlotFinder& find_host_slots);

  // No child gets the subset direct_slots. callback_latency is a first estimate, or zero if there
  // is none.
  void add_slots(IndexRange slots, const IndexSet& direct_slots, Duration callback_latency);
  // As add_slots, but starts no child before it returns.
  void add_orphaned_slots(IndexRange slots);
  void add_direct_slots(const IndexSet& slots);
  // Returns the child's subtree, or nullopt if no callback is expected from `slot`.
  std::optional<IndexRange> accept_callback(SlotIndex slot);
  // Removes the started spawn of `slot`. The slots reserved for it go back to the planner.
  void remove_spawn(SlotIndex slot);
  // Removes and returns those of `slots` that no spawn reserves.
  IndexSet withdraw_slots(IndexRange slots) { return planner_.take_slots(slots); }
  // As withdraw_slots, but first removes the spawns of `slots`, and returns their slots too.
  IndexSet abandon_slots(IndexRange slots);
  // While the caller defers callbacks, no child is overdue.
  void set_callbacks_deferred(bool are_deferred);
  // Begins no further spawn. Those in flight continue.
  void stop_spawning() { is_stopped_ = true; }

  bool empty() const { return planner_.empty() && !has_pending_spawns(); }
  bool has_pending_spawns() const { return !delayed_spawns_.empty() || !started_spawns_.empty(); }
  bool is_awaiting_callback(SlotIndex slot) const { return started_spawns_.contains(slot); }
  IndexSet get_slots_awaiting_callback() const;
  void record_callback_latency(Duration latency);
  Duration get_mean_callback_latency() const;
  Duration get_overdue_timeout() const;
  // Requires is_awaiting_callback(slot).
  TimePoint get_start_time(SlotIndex slot) const {
    return started_spawns_.at(slot).child_start_time;
  }

 private:
  struct Spawn {
    IndexRange subtree;
    TimePoint child_start_time;
    bool is_overdue = false;
    IndexRange held_slots;  // of an overdue spawn, on its own host
  };

  void update_spawns();
  void schedule_update();
  bool can_begin_spawn() const;
  void begin_spawn();
  void release_reservation(Spawn& spawn);
  // Of its reservation, or of its held slots.
  TimePoint get_release_time(const Spawn& spawn) const;

  Scheduler& scheduler_;
  uint32_t concurrency_;
  bool is_flat_;  // no child gets a subtree
  bool are_callbacks_deferred_ = false;
  bool is_stopped_ = false;
  Duration spawn_delay_;
  std::function<void(IndexRange)> start_child_;
  HostSlotFinder find_host_slots_;
  SpawnPlanner planner_;
  std::deque<Spawn> delayed_spawns_;
  std::map<SlotIndex, Spawn> started_spawns_;
  size_t overdue_count_ = 0;
  Duration min_latency_{};
  Duration latency_sum_{};
  uint32_t latency_count_ = 0;
  Timer timer_;
};

}  // namespace banyan
