// Decides which waiting jobs start.
//
// A step (core/job/reservation.hpp) is an attached job whose pool is the reservation of its parent
// run, in place of the tree. So it waits only for earlier steps of that run, and no other job waits
// for it. Its run is a child of the parent run, which therefore keeps its slots until every step
// has finished.
#pragma once

#include "core/queue/oversized_jobs.hpp"
#include "core/queue/run_starter.hpp"

namespace banyan {

class JobAdmission {
 public:
  JobAdmission(QueueContext& context, NodeSelector& nodes, const JobSignals& signals,
               const JobDependencies& dependencies, JobOutcomes& outcomes,
               OversizedJobs& oversized_jobs, RunStarter& starter)
      : context_(context),
        nodes_(nodes),
        signals_(signals),
        dependencies_(dependencies),
        outcomes_(outcomes),
        oversized_jobs_(oversized_jobs),
        starter_(starter) {}

  // Call when QueuePorts::can_start_job may have changed.
  void schedule_admission();
  void admit_jobs(const QueuedJob* preferred_job = nullptr);

 private:
  bool is_waiting_for_slots(const QueuedJob& job) const;
  void admit_steps();
  // Returns false if the job waits for anything but slots.
  bool start_or_wait_for_slots(QueuedJob& job);
  // Starts `job` or its dependencies as far as they fit. Returns false if one of them waits for
  // anything but slots or a run.
  bool start_unblocked_jobs(QueuedJob& job, std::vector<QueuedJob*>& jobs_without_slots);
  bool can_fit_after_spawned_jobs(std::span<QueuedJob* const> jobs,
                                  const std::set<JobId>& submitter_ids) const;
  bool admit_child_jobs();

  QueueContext& context_;
  NodeSelector& nodes_;
  const JobSignals& signals_;
  const JobDependencies& dependencies_;
  JobOutcomes& outcomes_;
  OversizedJobs& oversized_jobs_;
  RunStarter& starter_;
  Timer admission_timer_{context_.scheduler};
};

}  // namespace banyan
