// A compute node's side of the launch protocol (spawn_tree.hpp).
#pragma once

#include <set>

#include "core/launch/spawn_tree.hpp"
#include "core/topology/incarnation.hpp"

namespace banyan {

// The incarnation of a daemon that has read `ticket`.
inline uint64_t make_daemon_incarnation(const wire::TicketT& ticket, uint64_t random_bits) {
  return make_incarnation(ticket.first_incarnation_prefix + ticket.slot, random_bits);
}

class DaemonLaunch final : public SpawnTree {
 public:
  // Calls back the parent at once. The ticket needs options and a parent_endpoint.
  DaemonLaunch(const LaunchPorts& ports, const NodeEntry& self, const wire::TicketT& ticket,
               LaunchCallbacks callbacks);
  ~DaemonLaunch() override;

 private:
  enum class State : uint8_t { kCallingBack, kSpawning, kComplete, kReportingFailure, kFinished };

  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;
  void on_tick() override;
  void on_progress(wire::LaunchProgressT progress) override;
  void on_spawn_failed(SlotIndex slot, const std::string& cause) override;
  void on_subtree_failed(SlotIndex slot, const std::string& cause) override;

  bool has_remote_spawns() const;
  void check_stalled_spawns();
  void return_slots(const IndexSet& slots, const IndexSet& abandoned_slots = {});
  void send_callback();
  void handle_callback_reply(const Frame& frame);
  void handle_commit(const Frame& frame);
  void send_progress();
  void close_parent_link();
  void fail_launch(const std::string& reason);

  Transport& transport_;
  LaunchCallbacks callbacks_;
  SlotIndex slot_;
  uint64_t incarnation_;
  uint16_t port_;
  Endpoint parent_endpoint_;
  uint64_t parent_incarnation_;
  Frame callback_frame_;
  uint32_t callback_retry_count_ = 0;
  LinkId parent_link_ = 0;
  State state_ = State::kCallingBack;
  uint32_t parent_silent_tick_count_ = 0;
  uint32_t stalled_tick_count_ = 0;
  uint32_t reported_round_ = 0;
  wire::LaunchProgressT unreported_;
  TimePoint last_progress_time_;
  std::set<std::string> failed_hosts_;
  Timer callback_timer_;
  Timer failure_timer_;
  Timer progress_timer_;
};

}  // namespace banyan
