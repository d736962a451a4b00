#include "core/queue/job_signals.hpp"

#include <fmt/format.h>
#include <csignal>

namespace banyan {

using std::chrono::milliseconds;

namespace {

constexpr std::string_view kSuspensionKeyPrefix = "suspension/";

std::string get_suspension_key(SubmissionId submission_id) {
  return fmt::format("{}{}", kSuspensionKeyPrefix, submission_id);
}

}  // namespace

bool JobSignals::signal_job(wire::SignalJobT request) const {
  const auto run_id = context_.jobs.find_run_id(request.job_id);
  if (!run_id) return false;
  const std::string_view phase = context_.root->jobs.get_phase_name(*run_id);
  const bool stops_ranks = request.signal_number == SIGSTOP || request.signal_number == SIGTSTP;
  if (phase == "preparing" || (phase == "ending" && stops_ranks)) return false;
  request.job_id = *run_id;
  context_.root->jobs.signal_job(request);
  // The coordinator passes only these two on to the steps. Their launchers ignore the others.
  if (request.signal_number == SIGSTOP || request.signal_number == SIGCONT) {
    context_.root->jobs.get_child_jobs().save_suspension(*run_id);
  } else if (const auto& reservation = context_.jobs.running_jobs.at(*run_id)->reservation) {
    for (const JobId step_id : reservation->step_ids) {
      request.job_id = step_id;
      signal_job(request);
    }
  }
  return true;
}

// A request that a launcher repeats to a new root signals the ranks again, because the record may
// have been committed without the signals.
void JobSignals::set_submission_suspended(SubmissionId submission_id, bool is_suspended) {
  const JobLedger::Submission* submission = context_.ledger.find_submission(submission_id);
  if (submission == nullptr) return;
  const bool is_resident = context_.root != nullptr && !context_.is_cold;
  std::erase_if(suspended_submissions_, [&](SubmissionId id) {
    const bool is_obsolete = id == submission_id || context_.ledger.find_submission(id) == nullptr;
    if (is_obsolete && is_resident) {
      context_.root->control_tree.records.erase_record(get_suspension_key(id));
    }
    return is_obsolete;
  });
  if (is_suspended) suspended_submissions_.insert(submission_id);
  if (is_suspended && is_resident) {
    context_.root->control_tree.records.set_record(
        get_suspension_key(submission_id),
        make_frame(wire::SuspendSubmissionT{.submission_id = submission_id, .is_suspended = true}));
  }
  for (const JobId job_id : submission->job_ids) {
    signal_job({.job_id = job_id, .signal_number = is_suspended ? SIGSTOP : SIGCONT});
  }
  context_.schedule_admission();
}

// The previous root may have started a run without stopping it.
void JobSignals::load_suspensions() {
  const auto& records = context_.root->control_tree.records.get_records();
  for (auto entry = records.lower_bound(std::string(kSuspensionKeyPrefix));
       entry != records.end() && entry->first.starts_with(kSuspensionKeyPrefix); ++entry) {
    if (const auto* record = get_header<wire::SuspendSubmission>(entry->second.frame)) {
      suspended_submissions_.insert(record->submission_id());
    }
  }
  for (const auto& [run_id, job] : context_.jobs.running_jobs) {
    if (is_suspended(*job)) signal_job({.job_id = job->entry.job_id, .signal_number = SIGSTOP});
  }
}

void JobSignals::schedule_warning_signal(QueuedJob& job, Duration run_age) {
  const wire::JobSpecT& spec = *job.entry.spec;
  job.is_warning_due = false;
  if (spec.warning_signal_number == 0) return;
  std::optional<Duration> remaining_time;
  if (spec.time_limit_ms != 0) {
    remaining_time =
        job.submission_time + milliseconds(spec.time_limit_ms) - context_.scheduler.get_time();
  }
  if (spec.attempt_time_limit_ms != 0) {
    remaining_time = std::min<Duration>(remaining_time.value_or(Duration::max()),
                                        milliseconds(spec.attempt_time_limit_ms) - run_age);
  }
  if (!remaining_time) return;
  job.warning_timer.start(
      std::max<Duration>(*remaining_time - milliseconds(spec.warning_lead_time_ms), {}),
      [this, &job] {
        job.is_warning_due = true;
        send_due_warning_signal(job);
      });
}

// A new root sends it again, and the nodes ignore the repeated request_id.
void JobSignals::send_due_warning_signal(QueuedJob& job) const {
  if (!job.is_warning_due || !context_.root->jobs.is_running(job.get_run_id())) return;
  job.is_warning_due = false;
  signal_job({.job_id = job.entry.job_id,
              .signal_number = job.entry.spec->warning_signal_number,
              .request_id = job.get_run_id()});
}

}  // namespace banyan
