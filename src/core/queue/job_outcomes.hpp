// Ends a job or its run, and decides what follows: another run, or the job's result.
#pragma once

#include "core/queue/node_selector.hpp"
#include "core/queue/open_submissions.hpp"

namespace banyan {

inline constexpr const char* kEndedReservationReason =
    "the member that reserves its slots has ended";

class JobOutcomes {
 public:
  JobOutcomes(QueueContext& context, const JobNotifier& notifier, NodeSelector& nodes,
              JobDependencies& dependencies, OpenSubmissions& submissions)
      : context_(context),
        notifier_(notifier),
        nodes_(nodes),
        dependencies_(dependencies),
        submissions_(submissions) {}

  // These four ignore a finished job.
  void abort_job(wire::AbortJobT request);
  // For a cause that may end thousands of jobs. A waiting job leaves the queue at once, but its
  // result, and with it the update of its record, is a task of the LogThrottle.
  void abort_job_throttled(wire::AbortJobT request);
  // Ends the job's run, if it has one, as a failed attempt. A run without ranks does not count.
  void interrupt_job(wire::AbortJobT request);
  void discard_output(JobId job_id, bool is_blocked) const;
  void confirm_truncation(JobId job_id) const;
  // It ends a waiting job. The JobCoordinator ends a run.
  void start_time_limit(QueuedJob& job);
  // Ends the steps, and refuses later ones.
  void close_reservation(QueuedJob& job);
  void free_slots(QueuedJob& job);
  void free_slots_after_failure(QueuedJob& job);
  void end_run(QueuedJob& job, wire::JobFinishedT result);
  void record_shortage(NodeIndex node, const wire::JobRefusedT& refusal);
  void end_attempt(QueuedJob& job, const wire::JobFinishedT& result);
  void end_interrupted_attempt(JobId job_id);
  void wait_for_lease(QueuedJob& job);
  void finish_job_throttled(QueuedJob& job, wire::JobFinishedT result);
  void finish_job(QueuedJob& job, wire::JobFinishedT result);

 private:
  void handle_refusal(QueuedJob& job, const wire::JobFinishedT& result);
  void requeue_job(QueuedJob& job);

  QueueContext& context_;
  const JobNotifier& notifier_;
  NodeSelector& nodes_;
  JobDependencies& dependencies_;
  OpenSubmissions& submissions_;
};

}  // namespace banyan
