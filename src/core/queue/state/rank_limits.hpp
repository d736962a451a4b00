// What nodes have told the queue about their GPUs and CPUs, by refusing runs that need them.
//
// Only a node knows which of them a job may use. Jobs of one JobSpec.resource_class need the same
// per rank, so a refusal limits the ranks of that class on that node: for good, or until a job
// frees resources there. A node that has refused a run prepares such runs one at a time, so that it
// refuses about one per job that ends, and a later job does not take what an earlier one waits for.
#pragma once

#include <map>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"
#include "wire/job_generated.h"

namespace banyan {

// The class 0 has no limits.
class RankLimits {
 public:
  // `on_raised` runs when a limit may have risen.
  RankLimits(Scheduler& scheduler, std::function<void()> on_raised)
      : on_raised_(std::move(on_raised)), expiry_timer_(scheduler) {}

  // The most ranks that the node would take if it were idle, and now.
  uint32_t get_capacity(uint64_t resource_class, NodeIndex node) const;
  uint32_t get_free_count(uint64_t resource_class, NodeIndex node) const;

  void start_preparation(JobId run_id, uint64_t resource_class, const IndexSet& nodes);
  void complete_preparation(JobId run_id, const IndexSet& nodes);
  // has_other_ranks: the queue has another run on the node, whose end will call release_resources.
  void record_refusal(NodeIndex node, const wire::JobRefusedT& refusal, bool has_other_ranks);
  // The run has ended, or its ranks have.
  void release_resources(JobId run_id, uint64_t resource_class, const IndexSet& nodes);
  // They are dead.
  void forget_nodes(const IndexSet& nodes);

 private:
  using CountsByClass = std::map<uint64_t, uint32_t>;
  struct NodeLimits {
    CountsByClass capacities;
    CountsByClass free_counts;
    JobId preparing_run_id = 0;
    bool has_recent_release = false;  // since that run has started
  };

  template <typename Function>
  void visit_nodes(const IndexSet& nodes, Function function);
  void expire_limits();

  std::function<void()> on_raised_;
  std::map<NodeIndex, NodeLimits> nodes_;  // those that have refused a run
  // Those with holders whose end the queue may not see.
  IndexSet expiring_nodes_;
  Duration expiry_delay_{};
  Timer expiry_timer_;
};

}  // namespace banyan
