#include "core/queue/state/queue_context.hpp"

namespace banyan {

const wire::SubmitOptionsT& QueueContext::get_options(const QueuedJob& job) const {
  return ledger.get_submissions().at(job.entry.submission_id).get_options();
}

const std::string& QueueContext::get_name(const wire::JobEntryT& entry) const {
  const std::string& name = ledger.get_submissions().at(entry.submission_id).get_options().name;
  return name.empty() ? entry.program : name;
}

NodePool& QueueContext::get_pool(const QueuedJob& job) {
  return job.parent_reservation ? job.parent_reservation->pool : *pool;
}

const NodePool& QueueContext::get_pool(const QueuedJob& job) const {
  return job.parent_reservation ? job.parent_reservation->pool : *pool;
}

JobId QueueContext::find_owner_run(JobId id) const {
  const Job* job = root == nullptr ? nullptr : root->job_table.find_job(id);
  return job == nullptr ? id : get_owner_id(*job);
}

JobId QueueContext::resolve_run_id(JobId id) const {
  const auto run = jobs.running_jobs.find(find_owner_run(id));
  return run == jobs.running_jobs.end() ? id : run->second->entry.job_id;
}

void QueueContext::save_job(const QueuedJob& job) {
  ledger.save_job(job.entry);
  recorder.record_job(job.entry);
}

void QueueContext::run_after_commit(std::function<void()> task) const {
  root == nullptr ? task() : root->control_tree.announcer.run_after_commit(std::move(task));
}

}  // namespace banyan
