#pragma once

#include <map>
#include <set>

#include "simulation/context.hpp"
#include "wire/messaging_generated.h"

namespace banyan::simulation {

// One thread of a simulated process. It can block while the other thread runs.
class EventLoop final : public Scheduler {
 public:
  explicit EventLoop(test::SimulatedProcess& process) : process_(process) {}

  TimePoint get_time() const override { return process_.get_time(); }
  TaskId schedule_task(Duration delay, std::function<void()> task) override;
  void cancel_task(TaskId task_id) override;

  // Holds all events until unblock_thread. `continuation` then runs before them.
  void block_thread(std::function<void()> continuation);
  void unblock_thread();
  bool is_blocked() const { return is_blocked_; }
  bool has_held_events() const { return !held_events_.empty(); }
  void hold_event(std::function<void()> event) { held_events_.emplace_back(0, std::move(event)); }

 private:
  test::SimulatedProcess& process_;
  bool is_blocked_ = false;
  std::list<std::pair<TaskId, std::function<void()>>> held_events_;
};

// Reports the frames that a process sends, and runs its link events on an EventLoop.
class ObservedTransport final : public Transport, private LinkHandler {
 public:
  ObservedTransport(Context& context, NodeIndex node, EventLoop& loop, Transport& transport)
      : context_(context), node_(node), loop_(loop), transport_(transport) {}

  void set_handler(LinkHandler* handler) override;
  LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) override;
  void send_frame(LinkId link, Frame frame) override;
  void close_link(LinkId link) override;
  void abort_link(LinkId link) override;
  bool is_link_stalled(LinkId link) const override { return transport_.is_link_stalled(link); }

 private:
  void on_link_connected(LinkId link) override;
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;
  template <typename Event>
  void run_event(LinkId link, const Event& event);

  Context& context_;
  NodeIndex node_;
  EventLoop& loop_;
  Transport& transport_;
  LinkHandler* handler_ = nullptr;
  std::set<LinkId> closed_links_;  // those that may have held events
  std::map<LinkId, test::ProcessIndex> peers_by_opened_link_;
  std::set<std::pair<test::ProcessIndex, wire::Lane>> used_route_links_;
};

}  // namespace banyan::simulation
