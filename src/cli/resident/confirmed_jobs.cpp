#include "cli/resident/confirmed_jobs.hpp"

#include "cli/resident/store_process.hpp"
#include "cli/text/diagnostic.hpp"

namespace banyan::cli {

void ConfirmedJobs::add_job(JobId job_id) {
  if (job_ids_.insert(job_id).second) log_sync_.add_submission(job_id, submission_id_);
}

bool ConfirmedJobs::store_jobs(const TreeClient& tree, std::chrono::seconds timeout) {
  if (!std::exchange(has_unstored_jobs_, false)) return true;
  const auto failure = wait_for_stored_queue(tree, log_sync_, timeout);
  if (!failure) return true;
  print_diagnostic(
      "banyan: {} job(s) are queued but not stored: {}. They start once the tree can write its "
      "queue store, and are lost if it ends first\n",
      job_ids_.size(), *failure);
  return false;
}

}  // namespace banyan::cli
