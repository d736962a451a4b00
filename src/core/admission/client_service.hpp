// The root's side of resident.fbs: it serves the clients of a resident tree.
//
//   ClientHello, TreeDescription          on every link
//   SubmitOptions, JobSpec...             opens a submission, or resumes it on a new link or root
//   CommitRequest, RequestsCommitted      until then the client repeats its requests on each link
//   RankOutput, OutputReceipt             nodes keep output until the launcher has consumed it
//   JobFinished                           after its commit
//
// Every request is idempotent. Detached jobs need no client. Attached ones start only while their
// launcher is connected, and are killed if it has exited or does not reconnect in time.
//
// Above a limit on links, clients that only wait are told to poll. They keep their places.
#pragma once

#include <set>

#include "core/base/transport.hpp"
#include "core/join/join_coordinator.hpp"
#include "core/queue/job_queue.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan {

class ClientService : private LinkHandler {
 public:
  struct Ports {
    StatusSource collect_status;
    std::function<void(const wire::LogRequestT&, std::function<void(const std::string&)>)>
        read_event_log;
    std::function<void(const std::vector<std::string>& hosts)> set_event_hosts;
    // These two are for JoinCoordinator, and for the daemons that join.
    std::function<void(const Joins&)> request_joins;
    wire::TreeOptionsT tree_options;
    std::string root_host;
    size_t max_link_count = SIZE_MAX;
    // The lines of the event log whose write has failed.
    std::function<std::string()> get_unwritten_events;
    // Of the events that the root keeps in memory. Above a limit, submissions are refused.
    std::function<size_t()> get_unwritten_event_bytes = [] { return 0; };
  };

  // Keeps the tree's description for the ClientService of this root and of later ones.
  static void save_description(Root& root, const wire::TreeDescriptionT& description);

  // Until release_queue, or the first client, no job starts and the queue store is not written:
  // `banyan start` has yet to record that this tree owns the queue. Call it before the constructor.
  static void hold_queue(Root& root);

  // Attaches `queue` to `root`. On a new root, construct it before the runs are restored.
  ClientService(Transport& transport, Root& root, JobQueue& queue, Ports ports);

  // In a cold launch, whose queue is already attached: accepts clients, which submit steps.
  ClientService(Transport& transport, Root& root, JobQueue& queue, Ports ports,
                wire::TreeDescriptionT description);

  // On a new root, call this once the runs are restored.
  void accept_clients();
  void release_queue();
  const wire::TreeDescriptionT& get_description() const { return description_; }
  // Indexed by node.
  const std::vector<std::string>& get_host_names() const { return joins_.get_hosts().get_names(); }
  // Adds the joining, replaced and reserve nodes.
  void complete_status(wire::TreeStatusT& status) const;
  // Ends the jobs and then the tree. Once the stop is committed, any later root completes it. With
  // keeps_queue, detached jobs lose only their current attempt, and wait in the queue store.
  void stop_tree(std::string_view cause, bool keeps_queue);
  // Sends the unwritten events to the clients that have requested the stop. Runs `task` after
  // their receipts or a timeout, or at once if nothing is sent.
  void send_unwritten_events(std::function<void()> task);
  // Call when the daemons have stopped.
  void report_tree_stopped();

  // For JobQueue::Ports.
  void route_job_frame(SubmissionId submission_id, JobId job_id, const Frame& frame);
  void stop_tree_if_idle();
  bool can_start_job(SubmissionId submission_id) const;
  bool is_output_pending(SubmissionId submission_id) const;

 private:
  static constexpr const char* kHoldKey = "hold";
  static constexpr const char* kStopKey = "stop";
  static constexpr const char* kStopReason = "the tree was stopped";
  // A job list, event log or queue is sent in parts of about this size.
  static constexpr size_t kAnswerPartBytes = size_t{1} << 20;

  struct Client {
    SubmissionId submission_id = 0;
    std::set<JobId> watched_jobs;
    bool has_other_version = false;
    bool knows_stable_protocol = false;
    bool has_requested_stop = false;
    bool accepts_queue = false;  // it can store a QueueContent, and has not been sent one
    uint32_t pending_log_receipt_count = 0;
    uint64_t abort_count = 0;
    bool is_waiting = false;    // its requests are committed
    bool is_dismissed = false;  // it has been told to poll
    uint32_t unanswered_heartbeat_count = 0;
    uint64_t sent_output_count = 0;
    uint64_t consumed_output_count = 0;
  };
  // A submission and its submitter. Times are counted in heartbeats, so that a pause of the root
  // expires none.
  struct Session {
    bool is_detached = false;
    LinkId link = 0;  // 0: none
    uint32_t absence_count = 0;
    uint32_t max_absence_count = 0;
    std::string absence_cause;
    bool is_abandoned = false;
    // Other clients have ended these jobs, which must not wait for a stalled launcher.
    std::set<JobId> killed_jobs;
    uint32_t stall_count = 0;
  };

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void add_link_handlers();
  void add_job_handlers();
  void add_tree_handlers();
  void greet_client(LinkId link, const wire::ClientHelloT& hello);
  void confirm_requests(LinkId link, const wire::CommitRequestT& request);
  void send_frame(LinkId link, const Frame& frame);
  void run_after_commit(std::function<void()> task);
  void run_after_quorum(std::function<void()> task);
  void send_after_commit(LinkId link, const Frame& frame);
  void send_after_quorum(LinkId link, const Frame& frame);
  void send_heartbeats();
  void close_link(LinkId link, const std::string& detail);
  void send_job_list(LinkId link);
  void send_event_log(LinkId link, std::string_view content);
  void watch_job(LinkId link, JobId job_id);
  void record_kill(SubmissionId requester, JobId job_id);
  void start_stopping();
  bool is_drained() const;
  void store_final_queue();
  void stop_daemons_once_saved();
  void hand_over_queue();
  void stop_daemons_once_logged();
  void send_job_states(LinkId link, const wire::JobQueryT& query);
  bool may_receive_detached_jobs() const;
  void check_log_receipts();
  void expect_returning_clients();

  JoinCoordinator::Ports make_join_ports();
  void add_join_handlers();
  // Of the nodes that are no longer joining.
  std::vector<uint32_t> list_slot_counts() const;
  void update_pool();
  Frame make_contacts_frame(IndexRange nodes) const;
  void add_promoted_nodes(IndexRange nodes);
  Frame make_description_frame(bool is_compact) const;
  const Frame& get_description_frame();

  void restore_session(SubmissionId submission_id);
  uint32_t get_silence_count(const Session& session) const;
  void save_absence(SubmissionId submission_id);
  void erase_absence(SubmissionId submission_id);
  void open_session(LinkId link, const wire::SubmitOptionsT& options);
  void resume_jobs(LinkId link, SubmissionId submission_id);
  void submit_job(LinkId link, const wire::JobSpecT& spec);
  void consume_output(LinkId link, const wire::OutputReceiptT& receipt);
  void unlink_session(Client& client, uint32_t max_absence_count, const std::string& cause);
  void end_session(SubmissionId submission_id);
  void abandon_jobs(SubmissionId submission_id);
  void check_sessions();
  void dismiss_surplus_clients();
  std::optional<uint64_t> find_waiting_order(const Client& client) const;

  Transport& transport_;
  Root& root_;
  JobQueue& queue_;
  Ports ports_;
  wire::TreeDescriptionT description_;
  JoinCoordinator joins_{root_.control_tree, description_, make_join_ports()};
  std::optional<Frame> description_frame_;
  std::pair<uint64_t, IndexSet> description_key_;  // that frame's view epoch and drained nodes
  Dispatcher<LinkId> requests_;
  std::map<LinkId, Client> clients_;
  std::map<SubmissionId, Session> sessions_;
  std::map<JobId, std::set<LinkId>> watchers_;
  bool is_stopping_ = false;
  bool keeps_queue_ = false;
  bool is_storing_final_queue_ = false;
  bool awaits_queue_receipt_ = false;  // unless the root's own write succeeds
  bool has_stop_request_ = false;
  bool has_log_receipt_ = false;
  Timer heartbeat_timer_{root_.control_tree.mesh.get_scheduler()};
  Timer dismissal_timer_{root_.control_tree.mesh.get_scheduler()};
  Timer stop_timer_{root_.control_tree.mesh.get_scheduler()};
  std::vector<std::function<void()>> log_receipt_tasks_;
  Timer log_receipt_timer_{root_.control_tree.mesh.get_scheduler()};
  // While it is pending, a ClientHello without a version gets no answer.
  Timer refusal_timer_{root_.control_tree.mesh.get_scheduler()};
  Timer return_timer_{root_.control_tree.mesh.get_scheduler()};
};

}  // namespace banyan
