// Signals jobs. Suspension is state of a submission, and termination overrides it: EndJob continues
// the ranks, and no SIGSTOP follows it.
#pragma once

#include "core/queue/state/queue_context.hpp"

namespace banyan {

class JobSignals {
 public:
  explicit JobSignals(QueueContext& context) : context_(context) {}

  // Returns false if the job has no ranks to receive the signal.
  bool signal_job(wire::SignalJobT request) const;
  // While a submission is suspended, none of its jobs is admitted, and the ranks of those that are
  // not being ended are stopped.
  void set_submission_suspended(SubmissionId submission_id, bool is_suspended);
  void load_suspensions();
  void schedule_warning_signal(QueuedJob& job, Duration run_age);
  void send_due_warning_signal(QueuedJob& job) const;
  bool is_suspended(const QueuedJob& job) const {
    return suspended_submissions_.contains(job.entry.submission_id);
  }

 private:
  QueueContext& context_;
  std::set<SubmissionId> suspended_submissions_;
};

}  // namespace banyan
