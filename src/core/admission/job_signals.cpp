// The part of JobQueue that signals jobs. Suspension is state of a submission, and termination
// overrides it: EndJob continues the ranks, and no SIGSTOP follows it.
#include <fmt/format.h>

#include <csignal>

#include "core/admission/job_queue.hpp"

namespace banyan {
namespace {

constexpr std::string_view kSuspensionKeyPrefix = "suspension/";

std::string get_suspension_key(SubmissionId submission_id) {
  return fmt::format("{}{}", kSuspensionKeyPrefix, submission_id);
}

}  // namespace

bool JobQueue::signal_job(wire::SignalJobT request) {
  const auto run_id = find_run_id(request.job_id);
  if (!run_id) return false;
  const std::string_view phase = root_->jobs.get_phase_name(*run_id);
  const bool stops_ranks = request.signal_number == SIGSTOP || request.signal_number == SIGTSTP;
  if (phase == "preparing" || (phase == "ending" && stops_ranks)) return false;
  request.job_id = *run_id;
  root_->jobs.signal_job(request);
  return true;
}

// A request that a launcher repeats to a new root signals the ranks again, because the record may
// have been committed without the signals.
void JobQueue::set_submission_suspended(SubmissionId submission_id, bool is_suspended) {
  const JobLedger::Submission* submission = ledger_.find_submission(submission_id);
  if (submission == nullptr) return;
  const bool is_resident = root_ != nullptr && !translate_map_;
  std::erase_if(suspended_submissions_, [&](SubmissionId id) {
    const bool is_obsolete = id == submission_id || ledger_.find_submission(id) == nullptr;
    if (is_obsolete && is_resident) {
      root_->control_tree.records.erase_record(get_suspension_key(id));
    }
    return is_obsolete;
  });
  if (is_suspended) suspended_submissions_.insert(submission_id);
  if (is_suspended && is_resident) {
    root_->control_tree.records.set_record(
        get_suspension_key(submission_id),
        make_frame(wire::SuspendSubmissionT{.submission_id = submission_id, .is_suspended = true}));
  }
  for (const JobId job_id : submission->job_ids) {
    signal_job({.job_id = job_id, .signal_number = is_suspended ? SIGSTOP : SIGCONT});
  }
  schedule_admission();
}

// The previous root may have started a run without stopping it.
void JobQueue::load_suspensions() {
  const auto& records = root_->control_tree.records.get_records();
  for (auto entry = records.lower_bound(std::string(kSuspensionKeyPrefix));
       entry != records.end() && entry->first.starts_with(kSuspensionKeyPrefix); ++entry) {
    if (const auto* record = get_header<wire::SuspendSubmission>(entry->second.frame)) {
      suspended_submissions_.insert(record->submission_id());
    }
  }
  for (const auto& [run_id, job] : running_jobs_) {
    if (is_suspended(*job)) signal_job({.job_id = job->entry.job_id, .signal_number = SIGSTOP});
  }
}

void JobQueue::observe_run_frame(JobId run_id, const Frame& frame) {
  if (const auto* result = get_header<wire::JobFinished>(frame)) {
    const Job* job = find_running_job(run_id);
    if (job != nullptr && !job->entry.is_cancelled &&
        result->exit_status() == kSignalStatusBase + SIGTERM) {
      ports_.on_run_terminated();
    }
  } else if (const auto* phase = get_header<wire::PhaseEnded>(frame)) {
    const Job* job = find_running_job(run_id);
    if (phase->phase() != wire::Phase::Prepared || job == nullptr || !job->run_map) return;
    rank_limits_.complete_preparation(run_id, job->run_map->get_all_nodes());
    // The suspension began while the run was preparing. A node stops each rank as it starts.
    if (is_suspended(*job)) signal_job({.job_id = job->entry.job_id, .signal_number = SIGSTOP});
  }
}

}  // namespace banyan
