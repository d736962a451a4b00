// Reshapes or refuses the waiting jobs that their pool cannot hold even when it is idle.
#pragma once

#include "core/queue/job_outcomes.hpp"

namespace banyan {

class OversizedJobs {
 public:
  OversizedJobs(QueueContext& context, NodeSelector& nodes, JobOutcomes& outcomes)
      : context_(context), nodes_(nodes), outcomes_(outcomes) {}

  void refuse_oversized_jobs();
  void defer_detached_refusals();
  bool refuse_if_oversized(QueuedJob& job, bool is_new = false);

 private:
  bool defer_refusal(QueuedJob& job);
  bool refuse_if_orphaned(QueuedJob& job);

  QueueContext& context_;
  NodeSelector& nodes_;
  JobOutcomes& outcomes_;
  // A queued detached job that ceases to fit before this time is refused at this time.
  TimePoint deferred_refusal_time_;
  TimePoint next_refusal_time_;  // while refusal_timer_ is pending
  Timer refusal_timer_{context_.scheduler};
};

}  // namespace banyan
