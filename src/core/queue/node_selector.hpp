// Decides which nodes a job may use: by its excluded hosts, its earlier attempts, and the failures
// of its submission's other jobs.
#pragma once

#include "core/join/host_index.hpp"
#include "core/queue/job_notifier.hpp"

namespace banyan {

class NodeSelector {
 public:
  NodeSelector(QueueContext& context, const JobNotifier& notifier)
      : context_(context), notifier_(notifier) {}

  IndexSet get_excluded_nodes(const QueuedJob& job) const;
  void avoid_nodes(const QueuedJob& job, const IndexSet& cause_nodes);
  IndexSet get_avoided_nodes(const QueuedJob& job) const;
  std::optional<IndexSet> select_usable_nodes(const QueuedJob& job) const;
  bool reshape_job(QueuedJob& job, const IndexSet& nodes);
  std::optional<std::vector<wire::MapBlock>> place_step(const QueuedJob& job,
                                                        const IndexSet& nodes);
  void record_node_outcome(const QueuedJob& job, const wire::JobFinishedT& result);
  // Call when nodes have joined.
  void clear_caches();
  // Call when its last job has finished.
  void forget_submission(SubmissionId submission_id);

 private:
  // Of a submission that has unfinished jobs.
  struct NodeOutcomes {
    IndexSet cause_nodes;
    IndexSet successful_nodes;
  };

  QueueContext& context_;
  const JobNotifier& notifier_;
  std::map<SubmissionId, NodeOutcomes> node_outcomes_;
  // Both are caches of get_excluded_nodes, and valid until the next join.
  mutable std::optional<HostIndex> host_index_;
  mutable std::map<SubmissionId, IndexSet> excluded_nodes_;
};

}  // namespace banyan
