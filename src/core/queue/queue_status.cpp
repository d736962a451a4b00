#include "core/queue/queue_status.hpp"

#include <fmt/format.h>

namespace banyan {

void QueueStatus::report_waiting_jobs(SubmissionId submission_id) {
  const std::vector<JobId>& job_ids = context_.ledger.find_submission(submission_id)->job_ids;
  std::vector<const QueuedJob*> jobs;
  for (const JobId job_id : job_ids) {
    const QueuedJob* job = context_.jobs.find_job(job_id);
    if (job != nullptr && !job->run_map) jobs.push_back(job);
  }
  if (jobs.empty()) return;
  const QueuedJob& first = *jobs.front();
  const char* resource = first.needs_drained_node ? "drained nodes to be resumed" : "free slots";
  if (first.refusal_time) resource = "dead nodes to be replaced";
  const std::string cause = first.entry.spec->is_step
                                ? "the slots of other steps"
                                : fmt::format("{} (position {} in the queue)", resource,
                                              context_.jobs.find_queue_position(first));
  const std::string text = fmt::format(
      "{}waiting for {}",
      job_ids.size() == 1 ? "" : fmt::format("{} of {} members are ", jobs.size(), job_ids.size()),
      dependencies_.get_graph().has_submission(submission_id)
          ? fmt::format("{} other job(s) to succeed",
                        dependencies_.get_graph().get_dependencies(submission_id).size())
          : cause);
  notifier_.log_job_event(first.entry, "job_queued", {}, text);
  notifier_.send_warning(first, text);
}

void QueueStatus::complete_status(wire::TreeStatusT& status) const {
  status.queue_store_failure = context_.recorder.describe_failure();
  if (context_.pool) {
    status.drained_nodes = (context_.pool->get_drained_nodes() -
                            context_.root->control_tree.mesh.get_view().dead_nodes)
                               .to_wire();
    context_.pool->describe_slots(status);
  }
  for (const auto& job : status.jobs) {
    if (const auto parent = context_.jobs.running_jobs.find(job->parent_job_id);
        parent != context_.jobs.running_jobs.end()) {
      job->parent_job_id = parent->second->entry.job_id;
    }
    const auto entry = context_.jobs.running_jobs.find(job->job_id);
    if (entry == context_.jobs.running_jobs.end()) continue;
    job->job_id = entry->second->entry.job_id;
    job->is_detached = context_.get_options(*entry->second).is_detached;
  }
  const auto add_job_status = [&](const QueuedJob& job) {
    status.jobs.push_back(
        make_job_status(*job.entry.spec, context_.root == nullptr ? "launching" : "queued"));
    status.jobs.back()->is_detached = context_.get_options(job).is_detached;
  };
  for (const auto& [key, job] : context_.jobs.waiting_jobs) add_job_status(*job);
  for (const auto& [order, job] : context_.jobs.blocked_jobs) add_job_status(*job);
}

std::unique_ptr<wire::JobSummaryT> QueueStatus::summarize_job(const wire::JobEntryT& entry) const {
  auto summary = std::make_unique<wire::JobSummaryT>(wire::JobSummaryT{
      .job_id = entry.job_id,
      .member_index = entry.member_index,
      .name = context_.get_name(entry),
      .program = entry.program,
      .is_detached =
          context_.ledger.get_submissions().at(entry.submission_id).get_options().is_detached,
      .rank_count = entry.rank_count,
      .phase = "queued",
      .attempt_count = entry.retry_count,
      .submission_time_ms = entry.submission_time_ms,
      .start_time_ms = entry.start_time_ms,
      .end_time_ms = entry.end_time_ms,
      .priority =
          context_.ledger.get_submissions().at(entry.submission_id).get_options().priority});
  if (context_.jobs.blocked_jobs.contains(entry.order) &&
      dependencies_.get_graph().has_submission(entry.submission_id)) {
    summary->pending_dependency_count =
        dependencies_.get_graph().get_dependencies(entry.submission_id).size();
  }
  if (!entry.spec) {
    summary->phase = "finished";
    summary->attempt_count = entry.result->attempt_count;
    summary->nodes = entry.result->nodes;
    summary->exit_status = entry.result->exit_status;
    summary->reason = entry.result->reason;
  } else if (const QueuedJob& job = context_.jobs.all_jobs.at(entry.job_id); job.run_map) {
    summary->phase = context_.root->jobs.get_phase_name(job.get_run_id());
    summary->nodes = job.run_map->get_all_nodes().to_wire();
    ++summary->attempt_count;
  }
  return summary;
}

}  // namespace banyan
