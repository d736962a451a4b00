// Describes the queue's jobs for their submitters, `banyan status` and `banyan jobs`.
#pragma once

#include "core/queue/job_dependencies.hpp"
#include "core/queue/job_notifier.hpp"

namespace banyan {

class QueueStatus {
 public:
  QueueStatus(QueueContext& context, const JobNotifier& notifier,
              const JobDependencies& dependencies)
      : context_(context), notifier_(notifier), dependencies_(dependencies) {}

  void report_waiting_jobs(SubmissionId submission_id);
  // Adds the drained nodes, the slots and the waiting jobs, and gives the running ones their own
  // ids.
  void complete_status(wire::TreeStatusT& status) const;
  std::unique_ptr<wire::JobSummaryT> summarize_job(const wire::JobEntryT& entry) const;

 private:
  QueueContext& context_;
  const JobNotifier& notifier_;
  const JobDependencies& dependencies_;
};

}  // namespace banyan
