// Stops a resident tree. The daemons end only when nothing that exists only in the root's memory
// would end with them.
#pragma once

#include "core/admission/client_sessions.hpp"

namespace banyan {

class TreeStopper {
 public:
  TreeStopper(Root& root, JobQueue& queue, const ClientPorts& ports, ClientLinks& links,
              ClientSessions& sessions)
      : root_(root), queue_(queue), ports_(ports), links_(links), sessions_(sessions) {}

  // Ends the jobs and then the tree. Once the stop is committed, any later root completes it. With
  // keeps_queue, detached jobs lose only their current attempt, and wait in the queue store.
  void stop_tree(std::string_view cause, bool keeps_queue);
  void expect_returning_clients();
  bool is_drained() const;
  void stop_tree_if_idle();
  // Sends the unwritten events to the clients that have requested the stop. Runs `task` after
  // their receipts or a timeout, or at once if nothing is sent.
  void send_unwritten_events(std::function<void()> task);
  void check_log_receipts();
  // Call when the daemons have stopped.
  void report_tree_stopped();
  void add_handlers(Dispatcher<LinkId>& requests);
  // Returns false unless an earlier root has committed a stop.
  bool resume_recorded_stop();
  bool is_stopping() const { return is_stopping_; }
  bool keeps_queue() const { return keeps_queue_; }
  bool expects_returning_clients() const { return return_timer_.is_pending(); }

 private:
  void start_stopping();
  void store_final_queue();
  void stop_daemons_once_saved();
  const wire::StopRequest* find_request() const;
  void report_unstored_queue();
  void stop_daemons_once_logged();

  Root& root_;
  JobQueue& queue_;
  const ClientPorts& ports_;
  ClientLinks& links_;
  ClientSessions& sessions_;
  bool is_stopping_ = false;
  bool keeps_queue_ = false;
  bool is_storing_final_queue_ = false;
  bool has_log_receipt_ = false;
  Timer stop_timer_{root_.control_tree.mesh.get_scheduler()};
  std::vector<std::function<void()>> log_receipt_tasks_;
  Timer log_receipt_timer_{root_.control_tree.mesh.get_scheduler()};
  Timer return_timer_{root_.control_tree.mesh.get_scheduler()};
};

}  // namespace banyan
