#include "core/queue/open_submissions.hpp"

#include <fmt/format.h>

namespace banyan {

std::optional<std::string> OpenSubmissions::open_submission(const wire::SubmitOptionsT& options) {
  close_submission(options.submission_id);
  const JobLedger::Submission* known = context_.ledger.find_submission(options.submission_id);
  const size_t queued_count =
      context_.jobs.waiting_jobs.size() + context_.jobs.blocked_jobs.size() + reserved_job_count_;
  if (known == nullptr && options.is_resumed) return "the tree has forgotten the jobs";
  if (known == nullptr && queued_count + options.job_count > kMaxQueuedJobCount) {
    return fmt::format("the tree's queue is full: it has {} of {} jobs, and no room for {} more",
                       queued_count, kMaxQueuedJobCount, options.job_count);
  }
  const size_t known_count = known == nullptr ? 0 : known->job_ids.size();
  const auto missing_count =
      static_cast<uint32_t>(options.job_count - std::min<size_t>(known_count, options.job_count));
  if (missing_count != 0) {
    if (auto refusal =
            dependencies_.check_dependencies(known == nullptr ? options : known->get_options())) {
      return refusal;
    }
  }
  reserved_job_count_ += missing_count;
  open_submissions_[options.submission_id] = {
      .missing_job_count = missing_count, .has_found_tree_idle = context_.jobs.all_jobs.empty()};
  context_.ledger.add_submission(options);
  context_.ledger.set_expects_jobs(options.submission_id, missing_count != 0);
  if (missing_count != 0) dependencies_.add_dependencies(options.submission_id);
  // Only now, because a dependency may be among them.
  if (known == nullptr) context_.ledger.forget_old_results(options.submission_id);
  return std::nullopt;
}

void OpenSubmissions::close_submission(SubmissionId submission_id) {
  const auto entry = open_submissions_.extract(submission_id);
  if (!entry) return;
  reserved_job_count_ -= entry.mapped().missing_job_count;
  context_.ledger.set_expects_jobs(submission_id, false);
  const JobLedger::Submission* submission = context_.ledger.find_submission(submission_id);
  if (submission == nullptr || submission->unfinished_count == 0) {
    dependencies_.remove_submission(submission_id);
  }
  if (submission != nullptr && submission->job_ids.empty()) {
    context_.ledger.release_submission(submission_id);
  }
}

bool OpenSubmissions::expects_detached_jobs() const {
  return std::ranges::any_of(open_submissions_, [this](const auto& entry) {
    const JobLedger::Submission* submission = context_.ledger.find_submission(entry.first);
    return entry.second.missing_job_count != 0 && submission != nullptr &&
           submission->get_options().is_detached;
  });
}

OpenSubmission* OpenSubmissions::find_submission(SubmissionId submission_id) {
  const auto entry = open_submissions_.find(submission_id);
  return entry == open_submissions_.end() ? nullptr : &entry->second;
}

bool OpenSubmissions::count_job(OpenSubmission& submission) {
  if (submission.missing_job_count == 0) return false;
  --reserved_job_count_;
  return --submission.missing_job_count == 0;
}

}  // namespace banyan
