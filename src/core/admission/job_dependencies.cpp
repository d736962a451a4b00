// The part of JobQueue that blocks a submission's jobs until other jobs have succeeded.
//
// A dependency needs no record of its state. One that the ledger has forgotten has succeeded: the
// results of a failed job's dependents pass the throttle before the removal of its record does.
#include <fmt/format.h>

#include "core/admission/job_queue.hpp"
#include "core/stored_queue/stored_queue.hpp"

namespace banyan {

JobId JobQueue::find_owner_run(JobId id) const {
  const banyan::Job* job = root_ == nullptr ? nullptr : root_->job_table.find_job(id);
  return job == nullptr ? id : get_owner_id(*job);
}

JobId JobQueue::resolve_run_id(JobId id) const {
  const auto run = running_jobs_.find(find_owner_run(id));
  return run == running_jobs_.end() ? id : run->second->entry.job_id;
}

bool JobQueue::depends_on_parent(const Job& job) const {
  return !get_options(job).is_detached &&
         dependencies_.has_dependency(job.entry.submission_id,
                                      resolve_run_id(job.entry.spec->parent_job_id));
}

std::optional<std::string> JobQueue::check_dependencies(const wire::SubmitOptionsT& options) {
  if (dependencies_.has_submission(options.submission_id)) return std::nullopt;
  for (const JobId job_id : options.dependency_ids) {
    if (ledger_.find_job(resolve_run_id(job_id)) != nullptr) continue;
    return fmt::format("the tree does not know job {}, which is a dependency", job_id);
  }
  return std::nullopt;
}

void JobQueue::add_dependencies(SubmissionId submission_id) {
  if (dependencies_.has_submission(submission_id)) return;
  wire::SubmitOptionsT& options = ledger_.get_mutable_options(submission_id);
  std::set<JobId> pending_ids;
  for (JobId& job_id : options.dependency_ids) {
    job_id = resolve_run_id(job_id);
    const wire::JobEntryT* job = ledger_.find_job(job_id);
    if (job == nullptr) continue;
    if (job->spec) {
      pending_ids.insert(job_id);
    } else if (job->result->exit_status != 0 && options.dependency_failure.empty()) {
      options.dependency_failure = describe_failed_dependency(job_id, job->result->exit_status);
    }
  }
  if (pending_ids.empty() || !options.dependency_failure.empty()) {
    options.dependency_ids = {};
    return;
  }
  dependencies_.add_submission(submission_id, std::move(pending_ids));
}

bool JobQueue::is_blocked(SubmissionId submission_id) const {
  return dependencies_.has_submission(submission_id) ||
         !ledger_.find_submission(submission_id)->get_options().dependency_failure.empty();
}

void JobQueue::resolve_dependents(const wire::JobEntryT& entry) {
  const std::vector<SubmissionId> submission_ids = dependencies_.remove_job(entry.job_id);
  if (submission_ids.empty()) return;
  if (!ledger_.find_submission(entry.submission_id)->get_options().is_detached) {
    recorder_.record_attached_result(entry);
  }
  const int exit_status = entry.result->exit_status;
  for (const SubmissionId submission_id : submission_ids) {
    if (exit_status == 0 && !dependencies_.get_dependencies(submission_id).empty()) continue;
    dependencies_.remove_submission(submission_id);
    wire::SubmitOptionsT& options = ledger_.get_mutable_options(submission_id);
    options.dependency_ids = {};
    if (exit_status == 0) {
      unblock_jobs(submission_id);
    } else {
      options.dependency_failure = describe_failed_dependency(entry.job_id, exit_status);
      failed_submissions_.push_back(submission_id);
    }
  }
  fail_dependents();
}

void JobQueue::unblock_jobs(SubmissionId submission_id) {
  for (const JobId job_id : ledger_.find_submission(submission_id)->job_ids) {
    Job* job = find_job(job_id);
    if (job != nullptr && blocked_jobs_.erase(job->entry.order) != 0) {
      enqueue_job(*job);
    }
  }
  schedule_admission();
}

// A loop, because a chain of dependencies may be as long as the queue.
void JobQueue::fail_dependents() {
  if (std::exchange(is_failing_dependents_, true)) return;
  for (; !failed_submissions_.empty(); failed_submissions_.pop_front()) {
    const JobLedger::Submission* submission = ledger_.find_submission(failed_submissions_.front());
    if (submission == nullptr) continue;
    for (const JobId job_id : submission->job_ids) {
      Job* job = find_job(job_id);
      if (job == nullptr || !blocked_jobs_.contains(job->entry.order)) continue;
      finish_job_throttled(*job, {.exit_status = kLaunchFailureStatus,
                                  .reason = submission->get_options().dependency_failure});
    }
  }
  is_failing_dependents_ = false;
}

}  // namespace banyan
