#include "cli/resident/confirmed_jobs.hpp"

#include "cli/text/diagnostic.hpp"
#include "core/queue/state/job_ledger.hpp"

namespace banyan::cli {

void ConfirmedJobs::add_job(JobId job_id) {
  if (job_ids_.insert(job_id).second) log_sync_.add_submission(job_id, options_.submission_id);
}

void ConfirmedJobs::add_commit(const wire::TreeDescriptionT& tree,
                               const wire::RequestsCommittedT& commit) {
  term_ = tree.term;
  last_order_ = commit.last_order;
  if (!commit.has_unstored_jobs) stored_count_ = job_ids_.size();
}

void ConfirmedJobs::store_jobs(const wire::TreeDescriptionT& tree) {
  if (std::exchange(stored_count_, job_ids_.size()) == job_ids_.size()) return;
  const QueueOwner owner{tree.queue_id, tree.queue_generation};
  const auto failure = log_sync_.write_to_store(owner, [&](const QueueDirectory& directory) {
    directory.add_submission(owner, term_, last_order_, options_.submission_id,
                             encode_records(tree));
  });
  if (!failure) return;
  print_diagnostic("banyan: {} confirmed job(s) are not stored for `start --resume`: {}\n",
                   job_ids_.size(), *failure);
}

std::string ConfirmedJobs::encode_records(const wire::TreeDescriptionT& tree) const {
  const int64_t time_ms =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  const SubmissionId submission_id = options_.submission_id;
  JobLedger ledger;
  ledger.add_submission(options_);
  for (const JobPlan& job : plan_.jobs) {
    if (!job_ids_.contains(job.spec.job_id)) continue;
    wire::JobEntryT& entry = ledger.add_job(submission_id, job.spec, time_ms);
    entry.is_interrupted = started_job_ids_.contains(entry.job_id);
  }
  const StoredQueue queue{
      .hosts = tree.hosts,
      .submissions = {{submission_id, ledger.find_submission(submission_id)->entry}},
      .jobs = std::move(ledger.get_jobs())};
  return queue.encode_records();
}

}  // namespace banyan::cli
