// Takes a job from its submission to its one result, in a cold launch and in a resident tree.
//
//   blocked   until its dependencies have succeeded
//   waiting   for the tree to form, for free slots, or for a lost node's lease to expire
//   running   as a *run* of the JobCoordinator, whose id is the job's plus its run_index
//   finished  the JobLedger has the result
//
// A job waits again if a node refuses its run for lack of resources, or if the run fails and the
// job has retries left. Jobs start by priority, then in the order of submission. In a cold launch a
// job's first attempt has its own nodes, and the slots are those of all first attempts.
#pragma once

#include "core/admission/decision_log.hpp"
#include "core/admission/input_history.hpp"
#include "core/admission/input_progress.hpp"
#include "core/admission/job_ledger.hpp"
#include "core/admission/node_pool.hpp"
#include "core/admission/queue_recorder.hpp"
#include "core/children/child_admission.hpp"
#include "core/dependencies/dependency_graph.hpp"
#include "core/join/host_index.hpp"
#include "core/root.hpp"
#include "core/stored_queue/stored_queue.hpp"

namespace banyan {

class JobQueue {
 public:
  struct Ports {
    // Frames of launcher.fbs, with the job's id and not the run's.
    std::function<void(SubmissionId, JobId, const Frame&)> send_to_submitter;
    std::function<int64_t()> get_wall_time_ms;
    DecisionLog::FlushFunction flush_events;  // only in a resident tree
    // While this is false, the submission's next job holds its place and does not start.
    std::function<bool(SubmissionId)> can_start_job = [](SubmissionId) { return true; };
    // The submitter has not yet consumed all output that it was sent.
    std::function<bool(SubmissionId)> is_output_pending = [](SubmissionId) { return false; };
    // A run has ended with the status of SIGTERM. It precedes the admission of the next one.
    std::function<void()> on_run_terminated = [] {};
    // A run has ended, and its job waits again.
    std::function<void()> on_job_requeued = [] {};
    // Both only in a resident tree. Without the first, the queue ends with the tree.
    QueueRecorder::WriteFunction write_queue;
    std::function<std::vector<std::string>()> get_host_names;
  };
  // Renumbers a submitted map for the tree that has formed, or returns why the job cannot run.
  using MapTranslator = std::function<std::optional<std::string>(std::vector<wire::MapBlock>&)>;

  JobQueue(Scheduler& scheduler, Ports ports);

  // Fills in the ports through which the JobCoordinator reports to this queue.
  JobCoordinator::Ports add_coordinator_ports(JobCoordinator::Ports ports);
  // slot_counts is indexed by node, and has the slots that only retries use. child_slot_counts is
  // as in NodePool.
  void start_cold_tree(Root& root, MapTranslator translate_map, std::vector<uint32_t> slot_counts,
                       std::vector<uint32_t> child_slot_counts = {});
  // Both end every job of a cold launch, present and future.
  void abort_all_jobs(int exit_status, const std::string& reason);
  void fail_cold_tree(const std::string& reason);
  // On the first root, before attach_resident_tree: copies an earlier tree's queue to the records.
  void import_queue(Root& root, StoredQueue queue, std::function<void()> on_imported);
  // Loads the queue from the records; on a new root, before it restores the runs. slot_counts is as
  // in wire::TreeDescription. Nothing starts before start_admission.
  void attach_resident_tree(Root& root, std::vector<uint32_t> slot_counts);
  // From this call on, the detached jobs are copied to the queue store.
  void start_recording();
  void start_admission();
  void stop_admission() { is_admitting_ = false; }
  // Call when Ports::can_start_job may have changed.
  void schedule_admission();

  // Returns the reason if the queue has no room for the jobs that it does not have yet. Otherwise
  // reserves that room until close_submission.
  std::optional<std::string> open_submission(const wire::SubmitOptionsT& options);
  void close_submission(SubmissionId submission_id);
  // spec.map gives the job's shape. Ignores a known job.
  void add_job(SubmissionId submission_id, wire::JobSpecT spec);
  // These five ignore a finished job.
  void abort_job(wire::AbortJobT request);
  // For a cause that may end thousands of jobs. A waiting job leaves the queue at once, but its
  // result, and with it the update of its record, is a task of get_throttle().
  void abort_job_throttled(wire::AbortJobT request);
  // Ends the job's run, if it has one, as a failed attempt. A run without ranks does not count.
  void interrupt_job(wire::AbortJobT request);
  // Returns false if the job has no ranks to receive the signal.
  bool signal_job(wire::SignalJobT request);
  void send_input(JobId job_id, const Frame& frame);
  void discard_output(JobId job_id);
  // While a submission is suspended, none of its jobs is admitted, and the ranks of those that are
  // not being ended are stopped.
  void set_submission_suspended(SubmissionId submission_id, bool is_suspended);
  void update_nodes(ResidentNodes nodes);
  void set_nodes_drained(const IndexSet& nodes, bool is_drained);

  JobLedger& get_ledger() { return ledger_; }
  LogThrottle& get_throttle() { return throttle_; }
  DecisionLog& get_decision_log() { return decision_log_; }
  QueueRecorder& get_recorder() { return recorder_; }
  const IndexSet& get_drained_nodes() const { return pool_->get_drained_nodes(); }
  IndexSet get_reserve_nodes() const { return pool_->get_reserve_nodes(); }
  // With those of spawned jobs.
  IndexSet find_job_nodes() const;
  // The job of a running run, or of a spawned job's owner: ranks know only the run's id. Any other
  // id is unchanged.
  JobId resolve_run_id(JobId id) const;
  std::optional<JobId> find_run_id(JobId job_id) const;
  std::vector<JobId> get_unfinished_jobs() const;
  // A connected submitter has announced detached jobs that have not arrived.
  bool expects_detached_jobs() const;
  bool is_step(JobId run_id) const;
  bool is_idle() const { return jobs_.empty(); }
  bool has_only_waiting_detached_jobs() const;
  bool has_running_job(SubmissionId id) const { return run_counts_.contains(id); }
  // Adds the drained nodes, the slots and the waiting jobs, and gives the running ones their own
  // ids.
  void complete_status(wire::TreeStatusT& status) const;
  std::unique_ptr<wire::JobSummaryT> summarize_job(const wire::JobEntryT& entry) const;

 private:
  // The slots of a run that reserves them.
  struct Reservation {
    NodePool pool;
    IndexSet nodes;
    std::set<JobId> step_ids;  // unfinished
    bool is_closed = false;    // its script has ended
  };
  // An unfinished job.
  struct Job {
    Job(wire::JobEntryT& entry, Scheduler& scheduler);
    JobId get_run_id() const { return entry.job_id + entry.run_index; }
    uint64_t get_resource_class() const { return entry.spec->resource_class; }

    wire::JobEntryT& entry;
    JobMap shape;
    std::optional<JobMap> run_map;                    // while it runs
    std::shared_ptr<Reservation> reservation;         // likewise, if it reserves slots
    std::shared_ptr<Reservation> parent_reservation;  // of a step, unless that had ended before
    bool has_freed_slots = false;
    bool is_pinned = false;  // to the nodes of `shape`
    bool needs_drained_node = false;
    std::optional<TimePoint> refusal_time;  // while the live nodes are too few for it
    bool is_withdrawn = false;              // its run was interrupted before any rank started
    bool is_warning_due = false;
    int32_t priority = 0;
    bool lacks_resources = false;      // a node of its last run can never hold its ranks
    bool is_overloading_node = false;  // a step whose last run a node has refused for its load
    std::string shortage_reason;       // of the last such run
    TimePoint submission_time;
    InputHistory input;
    std::optional<InputProgress> input_progress;  // of the run, from its first report
    Timer time_limit_timer;
    Timer warning_timer;
    Timer lease_timer;
  };
  // While its submitter is connected.
  struct OpenSubmission {
    uint32_t missing_job_count = 0;
    // The submitted placement of the members, which assumes an idle tree, is then the best one.
    bool has_found_tree_idle = false;
    bool has_reported_refusal = false;
  };
  // Of a submission that has unfinished jobs.
  struct NodeOutcomes {
    IndexSet cause_nodes;
    IndexSet successful_nodes;
  };
  // Pinned jobs come first.
  using QueueKey = std::tuple<bool, int64_t, uint64_t>;

  static QueueKey get_queue_key(const Job& job) {
    return {!job.is_pinned, -int64_t{job.priority}, job.entry.order};
  }
  const wire::SubmitOptionsT& get_options(const Job& job) const;
  IndexSet get_excluded_nodes(const Job& job) const;
  const std::string& get_name(const wire::JobEntryT& entry) const;
  Job* find_job(JobId job_id);
  Job* find_running_job(JobId run_id);
  // Any other id than that of a spawned job is unchanged.
  JobId find_owner_run(JobId id) const;
  void attach_root(Root& root, std::vector<uint32_t> slot_counts);
  ChildAdmission::Ports make_child_ports();
  Job& track_job(wire::JobEntryT& entry, Duration age);
  void enqueue_job(Job& job);
  // Takes the job out of waiting_jobs_ or blocked_jobs_.
  void dequeue_job(const Job& job);
  void save_job(const Job& job);
  size_t find_queue_position(const Job& job) const;
  void add_remaining_slots(const JobMap& submitted_map);
  bool pin_job(Job& job);
  void report_waiting_jobs(SubmissionId submission_id);
  // Runs `task` at once if the tree has not formed.
  void run_after_commit(std::function<void()> task) const;
  void send_after_commit(const Job& job, const Frame& frame) const;
  void send_warning(const Job& job, std::string text) const;
  void log_job_event(const wire::JobEntryT& entry, std::string type, IndexSet nodes,
                     const std::string& text, std::optional<int> exit_status = {});

  // Returns the reason if the submission depends on an unknown job.
  std::optional<std::string> check_dependencies(const wire::SubmitOptionsT& options);
  void add_dependencies(SubmissionId submission_id);
  bool depends_on_parent(const Job& job) const;
  bool is_blocked(SubmissionId submission_id) const;
  void resolve_dependents(const wire::JobEntryT& entry);
  void unblock_jobs(SubmissionId submission_id);
  void fail_dependents();

  void start_time_limit(Job& job);
  void set_run_time_limit(const Job& job, wire::JobSpecT& spec) const;
  void schedule_warning_signal(Job& job, Duration run_age);
  void send_due_warning_signal(Job& job);

  // Ends the attempts that an earlier tree has left, and the jobs whose dependencies have failed.
  void settle_loaded_jobs();
  void end_interrupted_attempt(JobId job_id);

  void load_suspensions();
  bool is_suspended(const Job& job) const {
    return suspended_submissions_.contains(job.entry.submission_id);
  }
  void observe_run_frame(JobId run_id, const Frame& frame);

  void deliver_input(const Job& job, const Frame& frame);
  void handle_input_progress(NodeIndex origin, const wire::InputProgressT& report);
  void report_input_progress(Job& job);

  // The one that has the job's slots.
  NodePool& get_pool(const Job& job);
  const NodePool& get_pool(const Job& job) const;
  void open_reservation(Job& job);
  // Ends the steps, and refuses later ones.
  void close_reservation(Job& job);
  void attach_step(Job& job);
  bool refuse_if_orphaned(Job& job);
  std::optional<std::vector<wire::MapBlock>> place_step(const Job& job, const IndexSet& nodes);
  void admit_steps();

  bool is_waiting_for_slots(const Job& job) const;
  bool admit_child_jobs();
  void admit_jobs(const Job* preferred_job = nullptr);
  void refuse_oversized_jobs();
  void defer_detached_refusals();
  bool defer_refusal(Job& job);
  bool reshape_job(Job& job, const IndexSet& nodes);
  bool refuse_if_oversized(Job& job, bool is_new = false);
  std::optional<IndexSet> select_usable_nodes(const Job& job) const;
  void avoid_nodes(const Job& job, const IndexSet& cause_nodes);
  IndexSet get_avoided_nodes(const Job& job) const;
  std::vector<std::string> make_run_environment(const Job& job) const;
  void start_run(Job& job, std::vector<wire::MapBlock> blocks);
  void add_run(Job& job, JobMap map, Duration age = {});
  void free_slots(Job& job);

  void route_frame(JobId run_id, const Frame& frame);
  void replay_input(const Job& job);
  void handle_input_consumed(Job& job, wire::InputConsumedT message);
  void end_run(Job& job, wire::JobFinishedT result);
  void record_node_outcome(const Job& job, const wire::JobFinishedT& result);
  void record_shortage(NodeIndex node, const wire::JobRefusedT& refusal);
  void handle_refusal(Job& job, const wire::JobFinishedT& result);
  void end_attempt(Job& job, const wire::JobFinishedT& result);
  void requeue_job(Job& job);
  void wait_for_lease(Job& job);
  void finish_job_throttled(Job& job, wire::JobFinishedT result);
  void finish_job(Job& job, wire::JobFinishedT result);

  Scheduler& scheduler_;
  Ports ports_;
  DecisionLog decision_log_{scheduler_, ports_.flush_events};
  LogThrottle throttle_{scheduler_};
  Root* root_ = nullptr;
  RankLimits rank_limits_{scheduler_, [this] { schedule_admission(); }};
  std::optional<NodePool> pool_;
  std::optional<ChildAdmission> child_admission_;
  MapTranslator translate_map_;  // only in a cold launch
  std::optional<wire::AbortJobT> tree_failure_;
  std::set<SubmissionId> suspended_submissions_;
  // Attached jobs with a JobSpec.parent_job_id, by their order. Finished ones are erased lazily.
  std::map<uint64_t, JobId> child_jobs_;
  bool is_admitting_ = false;
  TimePoint creation_time_;
  Duration tree_launch_duration_{};  // of a cold launch; it counts against the launch timeout
  JobLedger ledger_;
  QueueRecorder recorder_{scheduler_, ledger_};
  std::map<SubmissionId, OpenSubmission> open_submissions_;
  std::map<SubmissionId, NodeOutcomes> node_outcomes_;
  // Both are caches of get_excluded_nodes, and valid until the next join.
  mutable std::optional<HostIndex> host_index_;
  mutable std::map<SubmissionId, IndexSet> excluded_nodes_;
  size_t reserved_job_count_ = 0;
  std::map<JobId, Job> jobs_;
  size_t attached_job_count_ = 0;  // of jobs_
  std::map<QueueKey, Job*> waiting_jobs_;
  std::map<QueueKey, Job*> waiting_steps_;  // those of waiting_jobs_
  std::map<uint64_t, Job*> blocked_jobs_;   // by order
  DependencyGraph dependencies_;
  std::deque<SubmissionId> failed_submissions_;  // whose jobs are still blocked
  bool is_failing_dependents_ = false;
  std::map<JobId, Job*> running_jobs_;           // by run id
  std::map<SubmissionId, uint32_t> run_counts_;  // without zeros
  Timer admission_timer_;
  // A queued detached job that ceases to fit before this time is refused at this time.
  TimePoint deferred_refusal_time_;
  TimePoint next_refusal_time_;  // while refusal_timer_ is pending
  Timer refusal_timer_{scheduler_};
};

}  // namespace banyan
