#include "core/queue/job_dependencies.hpp"

#include <fmt/format.h>

#include "core/stored_queue/stored_queue.hpp"

namespace banyan {

bool JobDependencies::depends_on_parent(const QueuedJob& job) const {
  return !context_.get_options(job).is_detached &&
         graph_.has_dependency(job.entry.submission_id,
                               context_.resolve_run_id(job.entry.spec->parent_job_id));
}

std::optional<std::string> JobDependencies::check_dependencies(
    const wire::SubmitOptionsT& options) {
  if (graph_.has_submission(options.submission_id)) return std::nullopt;
  for (const JobId job_id : options.dependency_ids) {
    if (context_.ledger.find_job(context_.resolve_run_id(job_id)) != nullptr) continue;
    return fmt::format("the tree does not know job {}, which is a dependency", job_id);
  }
  return std::nullopt;
}

void JobDependencies::add_dependencies(SubmissionId submission_id) {
  if (graph_.has_submission(submission_id)) return;
  wire::SubmitOptionsT& options = context_.ledger.get_mutable_options(submission_id);
  std::set<JobId> pending_ids;
  for (JobId& job_id : options.dependency_ids) {
    job_id = context_.resolve_run_id(job_id);
    const wire::JobEntryT* job = context_.ledger.find_job(job_id);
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
  graph_.add_submission(submission_id, std::move(pending_ids));
}

bool JobDependencies::is_blocked(SubmissionId submission_id) const {
  return graph_.has_submission(submission_id) ||
         !context_.ledger.find_submission(submission_id)->get_options().dependency_failure.empty();
}

std::vector<QueuedJob*> JobDependencies::list_unblocked_jobs(QueuedJob& job) const {
  std::vector<QueuedJob*> unblocked_jobs;
  std::set<SubmissionId> visited_submissions;
  for (std::vector<QueuedJob*> stack{&job}; !stack.empty();) {
    QueuedJob* next_job = stack.back();
    stack.pop_back();
    const SubmissionId submission_id = next_job->entry.submission_id;
    if (!graph_.has_submission(submission_id)) {
      unblocked_jobs.push_back(next_job);
    } else if (visited_submissions.insert(submission_id).second) {
      for (const JobId job_id : graph_.get_dependencies(submission_id)) {
        if (QueuedJob* dependency = context_.jobs.find_job(job_id)) stack.push_back(dependency);
      }
    }
  }
  std::ranges::sort(unblocked_jobs, {}, &QueuedJob::get_queue_key);
  const auto duplicates = std::ranges::unique(unblocked_jobs);
  unblocked_jobs.erase(duplicates.begin(), duplicates.end());
  return unblocked_jobs;
}

void JobDependencies::resolve_dependents(const wire::JobEntryT& entry) {
  const std::vector<SubmissionId> submission_ids = graph_.remove_job(entry.job_id);
  if (submission_ids.empty()) return;
  if (!context_.ledger.find_submission(entry.submission_id)->get_options().is_detached) {
    context_.recorder.record_attached_result(entry);
  }
  const int exit_status = entry.result->exit_status;
  for (const SubmissionId submission_id : submission_ids) {
    if (exit_status == 0 && !graph_.get_dependencies(submission_id).empty()) continue;
    graph_.remove_submission(submission_id);
    wire::SubmitOptionsT& options = context_.ledger.get_mutable_options(submission_id);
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

void JobDependencies::unblock_jobs(SubmissionId submission_id) {
  for (const JobId job_id : context_.ledger.find_submission(submission_id)->job_ids) {
    QueuedJob* job = context_.jobs.find_job(job_id);
    if (job != nullptr && context_.jobs.blocked_jobs.erase(job->entry.order) != 0) {
      context_.jobs.enqueue_job(*job);
    }
  }
  context_.schedule_admission();
}

// A loop, because a chain of dependencies may be as long as the queue.
void JobDependencies::fail_dependents() {
  if (std::exchange(is_failing_dependents_, true)) return;
  for (; !failed_submissions_.empty(); failed_submissions_.pop_front()) {
    const JobLedger::Submission* submission =
        context_.ledger.find_submission(failed_submissions_.front());
    if (submission == nullptr) continue;
    for (const JobId job_id : submission->job_ids) {
      QueuedJob* job = context_.jobs.find_job(job_id);
      if (job == nullptr || !context_.jobs.blocked_jobs.contains(job->entry.order)) continue;
      finish_job_(*job, {.exit_status = kLaunchFailureStatus,
                         .reason = submission->get_options().dependency_failure});
    }
  }
  is_failing_dependents_ = false;
}

void JobDependencies::fail_loaded_dependents() {
  for (const auto& [submission_id, submission] : context_.ledger.get_submissions()) {
    if (submission.unfinished_count != 0 && !submission.get_options().dependency_failure.empty()) {
      failed_submissions_.push_back(submission_id);
    }
  }
  fail_dependents();
}

}  // namespace banyan
