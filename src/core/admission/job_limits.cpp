// The part of JobQueue that enforces a job's two time limits. The queue ends a waiting job, and the
// JobCoordinator a run.
#include <fmt/format.h>

#include "core/admission/job_queue.hpp"

namespace banyan {

using std::chrono::milliseconds;

void JobQueue::start_time_limit(Job& job) {
  if (job.entry.spec->time_limit_ms == 0) return;
  const Duration age = scheduler_.get_time() - job.submission_time;
  job.time_limit_timer.start(milliseconds(job.entry.spec->time_limit_ms) - age, [this, &job] {
    job.entry.is_cancelled = true;
    if (job.run_map) return;
    abort_job_throttled(
        {.job_id = job.entry.job_id,
         .exit_status = kTimeLimitStatus,
         .reason = fmt::format("{}{}", kTimeLimitReason,
                               root_ == nullptr ? "" : " while the job was queued")});
  });
}

void JobQueue::set_run_time_limit(const Job& job, wire::JobSpecT& spec) const {
  reduce_time_limit(spec, scheduler_.get_time() - job.submission_time);
  if (spec.time_limit_ms != 0 && spec.time_limit_ms <= spec.attempt_time_limit_ms) {
    spec.attempt_time_limit_ms = 0;
  }
  if (spec.attempt_time_limit_ms != 0) spec.time_limit_ms = spec.attempt_time_limit_ms;
}

void JobQueue::schedule_warning_signal(Job& job, Duration run_age) {
  const wire::JobSpecT& spec = *job.entry.spec;
  job.is_warning_due = false;
  if (spec.warning_signal_number == 0) return;
  std::optional<Duration> remaining_time;
  if (spec.time_limit_ms != 0) {
    remaining_time = job.submission_time + milliseconds(spec.time_limit_ms) - scheduler_.get_time();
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
void JobQueue::send_due_warning_signal(Job& job) {
  if (!job.is_warning_due || !root_->jobs.is_running(job.get_run_id())) return;
  job.is_warning_due = false;
  signal_job({.job_id = job.entry.job_id,
              .signal_number = job.entry.spec->warning_signal_number,
              .request_id = job.get_run_id()});
}

}  // namespace banyan
