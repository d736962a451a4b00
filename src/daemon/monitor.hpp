// The thread that accepts connections and runs the membership protocol. It does nothing else, so
// its share of a busy core is enough to answer heartbeats.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <optional>
#include <thread>

#include "core/membership/root_membership.hpp"
#include "core/mesh/reliable_mesh.hpp"
#include "net/asio_scheduler.hpp"

namespace banyan {

// Runs `task` after the transport has written the frames that the current event queues.
void schedule_after_flush(Scheduler& scheduler, std::function<void()> task);

// Unless noted, member functions belong to the main thread.
class MonitorThread {
 public:
  MonitorThread() = default;
  ~MonitorThread() { stop_thread(); }

  asio::io_context& get_context() { return context_; }
  // Does nothing if the thread is running.
  // Before start_membership. `handler` runs on the monitor thread.
  void set_event_handler(std::function<void(const Event&)> handler) {
    scheduler_.set_event_handler(std::move(handler));
  }
  void start_thread();
  void stop_thread();
  // From now on views pass between the membership protocol and `mesh`, in both directions.
  // `callbacks` run on the monitor thread; those that concern the mesh are replaced.
  void start_membership(asio::io_context& main_context, ReliableMesh& mesh, Transport& transport,
                        std::shared_ptr<const NodeTable> table, MembershipCallbacks callbacks,
                        std::optional<wire::CandidacyT> candidacy);
  // The calls that follow take effect after `delay`, or at the first query.
  void defer_calls(Scheduler& main_scheduler, Duration delay);
  void end_startup();
  // These four are for the root.
  void record_confirmation(const IndexSet& nodes, TimePoint request_time,
                           std::function<void()> on_recorded);
  IndexSet get_suspects() { return query_nodes(&RootMembership::get_suspects); }
  IndexSet get_silent_nodes() { return query_nodes(&RootMembership::get_silent_nodes); }
  IndexSet get_unreachable_dead_nodes() {
    return query_nodes(&RootMembership::get_unreachable_dead_nodes);
  }
  std::optional<TimePoint> find_last_answer_time(const IndexSet& nodes);
  void request_joins(const Joins& joins);
  void set_nodes_suspended(bool is_suspended);
  void stop_membership();
  // Also stops accepting connections, but leaves the links open, so that no peer reconnects.
  void stop_event_loop() { context_.stop(); }
  // On the monitor thread: runs `task` once the membership frames that are queued have been
  // written.
  void run_after_flush(std::function<void()> task) {
    schedule_after_flush(scheduler_, std::move(task));
  }

 private:
  void post_task(std::function<void()> task);
  void post_deferred_tasks();
  void run_event_batch();
  // Blocks until `query` has run on the monitor thread. It does not run without a RootMembership.
  void run_query(const std::function<void(const RootMembership&)>& query);
  IndexSet query_nodes(IndexSet (RootMembership::*get_nodes)() const);
  RootMembership* find_root_membership() {
    return dynamic_cast<RootMembership*>(membership_.get());
  }

  asio::io_context context_{1};
  net::AsioScheduler scheduler_{context_};
  std::unique_ptr<Membership> membership_;  // on the monitor thread, until stop_membership
  asio::io_context* main_context_ = nullptr;
  std::atomic<bool> has_suspects_ = false;
  std::optional<std::vector<std::function<void()>>> deferred_tasks_;
  std::jthread thread_;
};

}  // namespace banyan
