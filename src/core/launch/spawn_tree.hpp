// The launch protocol, up to the commit of the NodeTable:
//
//   parent spawns child with a Ticket
//   child -> parent   Callback        the first for a slot wins; others get a Dismissal
//   parent -> child   Assignment      the hosts of a contiguous subtree, which the child spawns
//   parent -> child   LaunchHeartbeat every 250 ms
//   child -> parent   LaunchProgress  every 250 ms, and at once when the subtree is complete
//   parent -> child   NodeColumns     the table; the child forwards it and releases the link
//
// Before the commit, a failed spawn, a closed link or 10 s of silence sends a LaunchFailure to the
// root. Each process on its path cancels its spawns and closes its children's links, and a daemon
// that loses its parent exits. Silence is counted in heartbeat ticks, so that a process does not
// attribute its own pause to its peers. After one of its own spawns has failed, the root begins no
// other, and briefly awaits those in flight so that its message names every host that fails.
//
// With serial spawns, every level of a deep tree would wait for a handshake. The Ticket then has
// the expected Assignment, and the child spawns at once. It answers no callback until the
// Assignment arrives, and starts over if that is smaller because the child was overdue.
//
// With spare nodes a failure concerns only its slot. It travels in a LaunchProgress, the rest of
// the failed daemon's subtree is returned to the root, and the root puts a spare in its position.
// If the spares suffice, the root evicts a silent daemon early. In such a tree, and in a resident
// one, it commits only after every daemon has answered a ConfirmationRequest, because one that
// froze after its callback would not forward the table.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/launch/launch_ports.hpp"
#include "core/launch/spawn_queue.hpp"

namespace banyan {

inline constexpr Duration kLaunchHeartbeatInterval = std::chrono::milliseconds(250);
inline constexpr std::chrono::seconds kLaunchSilenceTimeout{10};
inline constexpr uint32_t kMaxSilentLaunchTicks = kLaunchSilenceTimeout / kLaunchHeartbeatInterval;

// The parent's side of the protocol, which RootLaunch and DaemonLaunch share.
class SpawnTree : protected LinkHandler {
 public:
  SpawnTree(const SpawnTree&) = delete;
  SpawnTree& operator=(const SpawnTree&) = delete;
  ~SpawnTree() override;

  // The nodes of `table` that this process has spawned. Call it from on_committed.
  std::vector<NodeIndex> list_child_nodes(const NodeTable& table) const;

 protected:
  // Children's tickets take their version, key and options from `ticket`.
  SpawnTree(const LaunchPorts& ports, const NodeEntry& self, const wire::TicketT& ticket);

  virtual void on_tick() {}
  // Daemons of the subtree have called back or failed, or it has returned slots to the root.
  virtual void on_progress(wire::LaunchProgressT progress) = 0;
  virtual void on_spawn_failed(SlotIndex slot, const std::string& cause);
  // The subtree has been aborted because of `slot`. Runs at most once.
  virtual void on_subtree_failed(SlotIndex slot, const std::string& cause) = 0;

  // Defers callbacks and spawn failures until start_subtree.
  void start_expected_subtree(SlotIndex first_slot, std::vector<std::string> hosts,
                              Duration callback_latency);
  void start_subtree(SlotIndex first_slot, std::vector<std::string> hosts,
                     Duration callback_latency);
  void commit_subtree(const Frame& commit);
  void request_confirmations(uint32_t round);
  void evict_daemons(const IndexSet& slots);
  // Earlier daemons of `slots` may still run.
  void mark_slots_repeated(IndexRange slots) { repeated_slots_.insert(slots); }
  void abort_subtree();
  void fail_subtree(SlotIndex slot, const std::string& cause);

  bool tolerates_failures() const {
    return get_options().spare_node_count != 0 || get_options().allows_missing_nodes;
  }
  bool is_subtree_complete() const;
  bool has_started_other_host() const;
  bool awaits_only_other_hosts() const;
  IndexRange get_slots() const {
    return {first_slot_, first_slot_ + static_cast<uint32_t>(hosts_.size())};
  }
  IndexRange find_host_slots(SlotIndex slot) const;
  uint32_t get_requested_round() const { return requested_round_; }
  uint32_t get_confirmed_round() const;
  IndexSet get_unresponsive_slots() const;
  const std::string& get_host(SlotIndex slot) const { return hosts_.at(slot - first_slot_); }
  const wire::TreeOptionsT& get_options() const { return *child_ticket_.options; }
  const LaunchPorts& get_ports() const { return ports_; }
  // Only until the commit or abort.
  SpawnQueue& get_spawn_queue() { return *spawn_queue_; }

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

 private:
  struct Child {
    IndexRange subtree;
    uint64_t incarnation = 0;
    bool is_complete = false;
    uint32_t confirmed_round = 0;
    uint32_t silent_tick_count = 0;
    IndexSet unresponsive_slots;
    IndexSet released_slots;  // failed, or returned to the root
  };

  struct DeferredEvents {
    std::map<LinkId, Frame> callbacks;
    std::map<SlotIndex, std::string> failure_causes;
  };

  bool is_preparing() const { return spawn_queue_ != nullptr; }
  std::unique_ptr<SpawnQueue> create_spawn_queue();
  void queue_hosts(SlotIndex first_slot, std::vector<std::string> hosts, Duration callback_latency);
  wire::AssignmentT make_assignment(IndexRange subtree) const;
  void handle_spawn_failure(SlotIndex slot, const std::string& cause);
  void start_child(IndexRange subtree);
  void handle_callback(LinkId link, const Frame& frame);
  bool handle_child_frame(Child& child, const Frame& frame);
  void schedule_tick();
  void run_tick();
  void fail_child(LinkId link, const std::string& cause);
  void report_failure(SlotIndex slot, const std::string& cause, const IndexSet& orphaned_slots);
  void send_to_children(const Frame& frame);
  void close_child_links();

  LaunchPorts ports_;
  std::string own_name_;  // either end of a link may be at fault, so messages name both
  std::string own_host_;
  wire::TicketT child_ticket_;
  SlotIndex first_slot_ = 0;
  std::vector<std::string> hosts_;
  std::unique_ptr<SpawnQueue> spawn_queue_;
  std::map<LinkId, Child> children_;
  IndexSet repeated_slots_;
  uint32_t requested_round_ = 0;
  std::optional<DeferredEvents> deferred_events_;  // while the subtree is only expected
  Timer timer_;
};

}  // namespace banyan
