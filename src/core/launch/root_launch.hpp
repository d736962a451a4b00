// The root's side of the launch protocol (spawn_tree.hpp).
#pragma once

#include "core/launch/spawn_tree.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

class RootLaunch final : public SpawnTree {
 public:
  // Starts spawning at once. tree_spec needs options and at least one host.
  RootLaunch(const LaunchPorts& ports, const NodeEntry& self, const wire::TreeSpecT& tree_spec,
             const std::vector<uint8_t>& key, LaunchCallbacks callbacks);

  // Names the hosts that the launch waits for. Only before the commit or failure.
  std::string describe_progress() const;
  // Only after the commit.
  const std::string& get_host_name(NodeIndex node) const { return get_host(node_slots_.at(node)); }
  // Only after the commit. Changes the indexes in `map` from those of TreeSpec.hosts to those of
  // the committed nodes. Returns the failure of a host that `map` needs and the tree lacks.
  std::optional<std::string> translate_map(std::vector<wire::MapBlock>& map) const;
  // After on_daemons_ready. `table` has those daemons.
  void commit_joined_table(const NodeTable& table);

 private:
  void on_tick() override;
  void on_progress(wire::LaunchProgressT progress) override;
  void on_spawn_failed(SlotIndex slot, const std::string& cause) override;
  void on_subtree_failed(SlotIndex slot, const std::string& cause) override;
  uint32_t get_node_count() const { return slot_count_ - get_options().spare_node_count; }
  // Whether the tree outlives the loss of a node, which must then not cost that node's subtree.
  bool needs_confirmations() const { return tolerates_failures() || get_options().is_resident; }
  void record_failure(SlotIndex slot, const std::string& cause);
  void fail_when_spawns_end();
  std::string describe_unreached_hosts() const;
  void respawn_slots(const wire::LaunchProgressT& progress);
  void update_replacement_timer();
  void restart_stall_timer();
  bool can_commit() const;
  void commit_when_confirmed();
  void assign_nodes();
  void cancel_timers();
  void commit_table();
  void report_ready_daemons();
  IndexSet get_awaited_slots() const;
  void handle_timeout(uint64_t timeout_ms);
  std::string get_failure_cause(SlotIndex slot) const;
  std::string format_failure(SlotIndex slot, const std::string& cause) const;
  std::string format_hosts(const IndexSet& slots) const;

  NodeEntry self_;
  LaunchCallbacks callbacks_;
  uint32_t slot_count_;
  // In a cold launch, the last hosts, which have slot_counts in the TreeSpec and serve only
  // retries.
  uint32_t retry_node_count_ = 0;
  std::map<SlotIndex, NodeEntry> entries_;
  std::vector<SlotIndex> node_slots_;
  std::map<SlotIndex, std::string> failure_causes_;
  std::optional<SlotIndex> fatal_slot_;  // of the first failure that the tree cannot tolerate
  bool has_pending_spawns_ = false;      // valid with fatal_slot_; outlives the SpawnQueue
  IndexSet missing_slots_;
  bool is_joining_ = false;        // from on_daemons_ready on
  bool is_confirming_ = false;     // can_commit has held since the last ConfirmationRequest
  bool has_most_daemons_ = false;  // counting the spares that have called back
  bool has_warned_of_stall_ = false;
  Timer timeout_timer_;
  Timer omission_timer_;     // pending while a silent host without a spare is awaited
  Timer replacement_timer_;  // pending while a host is awaited even if a spare is ready
  Timer silence_timer_;      // pending while callbacks keep arriving
  Timer stall_timer_;
  Timer failure_timer_;  // pending while the results of pending spawns are awaited
};

}  // namespace banyan
