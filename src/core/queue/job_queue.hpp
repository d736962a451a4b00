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
//
// JobQueue adds jobs and attaches the tree. The other classes of this directory do the rest, and
// their headers describe the functions that it forwards.
#pragma once

#include "core/queue/input_router.hpp"
#include "core/queue/job_admission.hpp"
#include "core/queue/queue_status.hpp"
#include "core/stored_queue/stored_queue.hpp"

namespace banyan {

class JobQueue {
 public:
  using Ports = QueuePorts;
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
  void stop_admission() { context_.is_admitting = false; }
  void schedule_admission() { admission_.schedule_admission(); }

  std::optional<std::string> open_submission(const wire::SubmitOptionsT& options) {
    return submissions_.open_submission(options);
  }
  void close_submission(SubmissionId id) { submissions_.close_submission(id); }
  // spec.map gives the job's shape. Ignores a known job.
  void add_job(SubmissionId submission_id, wire::JobSpecT spec);
  void abort_job(wire::AbortJobT request) { outcomes_.abort_job(std::move(request)); }
  void abort_job_throttled(wire::AbortJobT request) {
    outcomes_.abort_job_throttled(std::move(request));
  }
  void interrupt_job(wire::AbortJobT request) { outcomes_.interrupt_job(std::move(request)); }
  bool signal_job(wire::SignalJobT request) { return signals_.signal_job(request); }
  void send_input(JobId job_id, const Frame& frame) { input_.send_input(job_id, frame); }
  void discard_output(JobId job_id, bool is_blocked) {
    outcomes_.discard_output(job_id, is_blocked);
  }
  void confirm_truncation(JobId job_id) { outcomes_.confirm_truncation(job_id); }
  void set_submission_suspended(SubmissionId submission_id, bool is_suspended) {
    signals_.set_submission_suspended(submission_id, is_suspended);
  }
  void update_nodes(ResidentNodes nodes);
  void set_nodes_drained(const IndexSet& nodes, bool is_drained);

  JobLedger& get_ledger() { return context_.ledger; }
  LogThrottle& get_throttle() { return context_.throttle; }
  DecisionLog& get_decision_log() { return context_.decision_log; }
  QueueRecorder& get_recorder() { return context_.recorder; }
  const IndexSet& get_drained_nodes() const { return context_.pool->get_drained_nodes(); }
  IndexSet get_reserve_nodes() const { return context_.pool->get_reserve_nodes(); }
  // With those of spawned jobs.
  IndexSet find_job_nodes() const;
  JobId resolve_run_id(JobId id) const { return context_.resolve_run_id(id); }
  std::optional<JobId> find_run_id(JobId job_id) const { return context_.jobs.find_run_id(job_id); }
  std::vector<JobId> get_unfinished_jobs() const { return context_.jobs.get_unfinished_jobs(); }
  bool expects_detached_jobs() const { return submissions_.expects_detached_jobs(); }
  bool is_step(JobId run_id) const { return context_.jobs.is_step(run_id); }
  bool is_idle() const { return context_.jobs.all_jobs.empty(); }
  bool has_only_waiting_detached_jobs() const;
  bool has_running_job(SubmissionId id) const { return context_.jobs.run_counts.contains(id); }
  void complete_status(wire::TreeStatusT& status) const { status_.complete_status(status); }
  std::unique_ptr<wire::JobSummaryT> summarize_job(const wire::JobEntryT& entry) const {
    return status_.summarize_job(entry);
  }

 private:
  void attach_root(Root& root, std::vector<uint32_t> slot_counts);
  void run_after_stored_start(JobId run_id, std::function<void()> task);
  ChildAdmission::Ports make_child_ports();
  // Ends the attempts that an earlier tree has left, and the jobs whose dependencies have failed.
  void resolve_loaded_jobs();
  // After each change of the nodes.
  void reconsider_waiting_jobs();
  QueuedJob& track_job(wire::JobEntryT& entry, Duration age);
  void attach_step(QueuedJob& job);
  void add_remaining_slots(const JobMap& submitted_map);
  bool pin_job(QueuedJob& job);
  void observe_run_frame(JobId run_id, const Frame& frame);
  void route_frame(JobId run_id, const Frame& frame);

  QueueContext context_;
  JobNotifier notifier_{context_};
  NodeSelector nodes_{context_, notifier_};
  InputRouter input_{context_, notifier_};
  JobSignals signals_{context_};
  JobDependencies dependencies_{context_, [this](QueuedJob& job, wire::JobFinishedT result) {
                                  outcomes_.finish_job_throttled(job, std::move(result));
                                }};
  OpenSubmissions submissions_{context_, dependencies_};
  JobOutcomes outcomes_{context_, notifier_, nodes_, dependencies_, submissions_};
  OversizedJobs oversized_jobs_{context_, nodes_, outcomes_};
  RunStarter starter_{context_, notifier_, signals_};
  JobAdmission admission_{context_,  nodes_,          signals_, dependencies_,
                          outcomes_, oversized_jobs_, starter_};
  QueueStatus status_{context_, notifier_, dependencies_};
  MapTranslator translate_map_;  // only in a cold launch
  std::optional<wire::AbortJobT> tree_failure_;
  TimePoint creation_time_;
};

}  // namespace banyan
