// The unfinished jobs, indexed by their state.
#pragma once

#include <map>

#include "core/queue/state/queued_job.hpp"

namespace banyan {

struct QueuedJobTable {
  QueuedJob* find_job(JobId job_id);
  QueuedJob* find_running_job(JobId run_id);
  std::optional<JobId> find_run_id(JobId job_id) const;
  bool is_step(JobId run_id) const;
  void enqueue_job(QueuedJob& job);
  // Takes the job out of waiting_jobs or blocked_jobs.
  void dequeue_job(const QueuedJob& job);
  std::vector<JobId> get_unfinished_jobs() const;
  size_t find_queue_position(const QueuedJob& job) const;

  std::map<JobId, QueuedJob> all_jobs;
  size_t attached_job_count = 0;  // of all_jobs
  std::map<QueueKey, QueuedJob*> waiting_jobs;
  std::map<QueueKey, QueuedJob*> waiting_steps;  // those of waiting_jobs
  std::map<uint64_t, QueuedJob*> blocked_jobs;   // by order
  std::map<JobId, QueuedJob*> running_jobs;      // by run id
  std::map<SubmissionId, uint32_t> run_counts;   // without zeros
  // Attached jobs with a JobSpec.parent_job_id, by their order. Finished ones are erased lazily.
  std::map<uint64_t, JobId> child_jobs;
};

}  // namespace banyan
