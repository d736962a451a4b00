// Blocks a submission's jobs until other jobs have succeeded.
//
// A dependency needs no record of its state. One that the ledger has forgotten has succeeded: the
// results of a failed job's dependents pass the throttle before the removal of its record does.
#pragma once

#include <deque>

#include "core/dependencies/dependency_graph.hpp"
#include "core/queue/state/queue_context.hpp"

namespace banyan {

class JobDependencies {
 public:
  // JobOutcomes::finish_job_throttled.
  using FinishFunction = std::function<void(QueuedJob&, wire::JobFinishedT)>;

  JobDependencies(QueueContext& context, FinishFunction finish_job)
      : context_(context), finish_job_(std::move(finish_job)) {}

  bool depends_on_parent(const QueuedJob& job) const;
  // Returns the reason if the submission depends on an unknown job.
  std::optional<std::string> check_dependencies(const wire::SubmitOptionsT& options);
  void add_dependencies(SubmissionId submission_id);
  bool is_blocked(SubmissionId submission_id) const;
  // `job` if it has no unfinished dependency. Otherwise its direct and indirect dependencies that
  // have none.
  std::vector<QueuedJob*> list_unblocked_jobs(QueuedJob& job) const;
  void resolve_dependents(const wire::JobEntryT& entry);
  // Ends the loaded jobs whose dependencies have failed.
  void fail_loaded_dependents();
  void remove_submission(SubmissionId submission_id) { graph_.remove_submission(submission_id); }
  const DependencyGraph& get_graph() const { return graph_; }

 private:
  void unblock_jobs(SubmissionId submission_id);
  void fail_dependents();

  QueueContext& context_;
  FinishFunction finish_job_;
  DependencyGraph graph_;
  std::deque<SubmissionId> failed_submissions_;  // whose jobs are still blocked
  bool is_failing_dependents_ = false;
};

}  // namespace banyan
