#include "core/queue/state/queued_job_table.hpp"

#include <ranges>

namespace banyan {

QueuedJob* QueuedJobTable::find_job(JobId job_id) {
  const auto entry = all_jobs.find(job_id);
  return entry == all_jobs.end() ? nullptr : &entry->second;
}

QueuedJob* QueuedJobTable::find_running_job(JobId run_id) {
  const auto entry = running_jobs.find(run_id);
  return entry == running_jobs.end() ? nullptr : entry->second;
}

std::optional<JobId> QueuedJobTable::find_run_id(JobId job_id) const {
  const auto entry = all_jobs.find(job_id);
  if (entry == all_jobs.end() || !entry->second.run_map) return std::nullopt;
  return entry->second.get_run_id();
}

bool QueuedJobTable::is_step(JobId run_id) const {
  const auto entry = running_jobs.find(run_id);
  return entry != running_jobs.end() && entry->second->entry.spec->is_step;
}

void QueuedJobTable::enqueue_job(QueuedJob& job) {
  waiting_jobs.emplace(job.get_queue_key(), &job);
  if (job.entry.spec->is_step) waiting_steps.emplace(job.get_queue_key(), &job);
}

void QueuedJobTable::dequeue_job(const QueuedJob& job) {
  waiting_steps.erase(job.get_queue_key());
  waiting_jobs.erase(job.get_queue_key());
  blocked_jobs.erase(job.entry.order);
}

std::vector<JobId> QueuedJobTable::get_unfinished_jobs() const {
  std::vector<JobId> job_ids;
  job_ids.reserve(all_jobs.size());
  // A dependent precedes its dependencies, so that its own cause ends it.
  for (const auto& [order, job] : std::views::reverse(blocked_jobs)) {
    job_ids.push_back(job->entry.job_id);
  }
  for (const auto& [key, job] : waiting_jobs) job_ids.push_back(job->entry.job_id);
  for (const auto& [run_id, job] : running_jobs) job_ids.push_back(job->entry.job_id);
  return job_ids;
}

// From 1. It counts from both ends, because a new job is usually near one.
size_t QueuedJobTable::find_queue_position(const QueuedJob& job) const {
  auto earlier = waiting_jobs.lower_bound(job.get_queue_key());
  auto later = earlier;
  for (size_t count = 0;; ++count, --earlier, ++later) {
    if (earlier == waiting_jobs.begin()) return count + 1;
    if (later == waiting_jobs.end()) return waiting_jobs.size() - count + 1;
  }
}

}  // namespace banyan
