// The state that the classes of core/queue share.
#pragma once

#include "core/children/child_admission.hpp"
#include "core/queue/state/queue_recorder.hpp"
#include "core/queue/state/queued_job_table.hpp"
#include "core/root.hpp"

namespace banyan {

struct QueuePorts {
  // Frames of launcher.fbs, with the job's id and not the run's.
  std::function<void(SubmissionId, JobId, const Frame&)> send_to_submitter;
  std::function<int64_t()> get_wall_time_ms;
  DecisionLog::FlushFunction flush_events;  // only in a resident tree
  // While this is false, the submission's next job keeps its position and does not start.
  std::function<bool(SubmissionId)> can_start_job = [](SubmissionId) { return true; };
  // The submitter has not yet consumed all output that it was sent.
  std::function<bool(SubmissionId)> is_output_pending = [](SubmissionId) { return false; };
  // A run has ended with the status of SIGTERM. It precedes the admission of the next one.
  std::function<void()> on_run_terminated = [] {};
  // A run has ended, and its job waits again.
  std::function<void()> on_job_requeued = [] {};
  // Both only in a resident tree. Without the first, the queue ends with the tree.
  QueueWriterSet::WriteFunction write_queue;
  std::function<std::vector<std::string>()> get_host_names;
};

struct QueueContext {
  QueueContext(Scheduler& scheduler, QueuePorts ports, std::function<void()> schedule_admission)
      : scheduler(scheduler),
        ports(std::move(ports)),
        schedule_admission(std::move(schedule_admission)) {}

  const wire::SubmitOptionsT& get_options(const QueuedJob& job) const;
  const std::string& get_name(const wire::JobEntryT& entry) const;
  // The pool that has the job's slots.
  NodePool& get_pool(const QueuedJob& job);
  const NodePool& get_pool(const QueuedJob& job) const;
  // Any other id than that of a spawned job is unchanged.
  JobId find_owner_run(JobId id) const;
  // The job of a running run, or of a spawned job's owner: ranks know only the run's id. Any other
  // id is unchanged.
  JobId resolve_run_id(JobId id) const;
  void save_job(const QueuedJob& job);
  // Runs `task` at once if the tree has not formed.
  void run_after_commit(std::function<void()> task) const;

  Scheduler& scheduler;
  QueuePorts ports;
  std::function<void()> schedule_admission;
  DecisionLog decision_log{scheduler, ports.flush_events};
  LogThrottle throttle{scheduler};
  RankLimits rank_limits{scheduler, schedule_admission};
  // These four are set when the tree has formed.
  Root* root = nullptr;
  std::optional<NodePool> pool;
  std::optional<ChildAdmission> child_admission;
  bool is_cold = false;
  bool is_admitting = false;
  JobLedger ledger;
  QueueRecorder recorder{scheduler, ledger};
  QueuedJobTable jobs;
};

}  // namespace banyan
