// The nodes as the job queue sees them: their slots, their load, and which ones take no jobs.
#pragma once

#include <set>

#include "core/children/slot_pool.hpp"
#include "core/control/control_tree.hpp"
#include "core/queue/state/decision_log.hpp"
#include "core/queue/state/rank_limits.hpp"
#include "core/topology/job_map.hpp"
#include "wire/status_generated.h"

namespace banyan {

// Failures of jobs never take more than one in this many live nodes out of use. A smaller tree may
// have one drained.
inline constexpr uint32_t kNodesPerBadNode = 4;

// What a resident tree has, and gains when nodes join.
struct ResidentNodes {
  std::vector<uint32_t> slot_counts;  // by node
  // Both as in wire::TreeDescription.
  uint32_t regular_node_count = 0;
  uint32_t spare_node_count = 0;
};

class NodePool final : public SlotPool {
 public:
  // slot_counts is indexed by node. Loads the drained nodes from the records of `tree`.
  NodePool(ControlTree& tree, DecisionLog& decision_log, const RankLimits& rank_limits,
           std::vector<uint32_t> slot_counts);

  // Has the slots of `map`, none of which a drain affects.
  NodePool(ControlTree& tree, DecisionLog& decision_log, const RankLimits& rank_limits,
           const JobMap& map);

  // Adds a slot for each rank of `map`.
  void add_slots(const JobMap& map);
  void update_nodes(ResidentNodes nodes);
  // Without the reserve.
  IndexSet get_live_nodes() const override;
  // Of the highest live nodes, the drained ones first. So a death releases one that takes jobs, and
  // a join takes no node out of use.
  IndexSet get_reserve_nodes() const override;
  // Indexed by node; 0 outside of `nodes`.
  std::vector<uint32_t> get_slot_counts(const IndexSet& nodes, uint64_t resource_class) const;
  std::vector<uint32_t> get_free_slot_counts(const IndexSet& nodes, uint64_t resource_class) const;
  uint32_t get_max_slot_count(const IndexSet& nodes, uint64_t resource_class) const;
  // Those that have a job, also if they are dead.
  IndexSet find_job_nodes() const;
  uint32_t get_rank_count(NodeIndex node) const override { return rank_counts_.at(node); }
  // In a cold launch, whose slots are otherwise only those of its jobs. Indexed by node.
  void set_child_slot_counts(std::vector<uint32_t> counts) {
    child_slot_counts_ = std::move(counts);
  }
  uint32_t get_child_slot_count(NodeIndex node) const override {
    return std::max(slot_counts_.at(node),
                    node < child_slot_counts_.size() ? child_slot_counts_[node] : 0);
  }
  void borrow_slots(NodeIndex node, uint32_t count) override { rank_counts_.at(node) += count; }
  void return_slots(NodeIndex node, uint32_t count) override { rank_counts_.at(node) -= count; }
  void describe_slots(wire::TreeStatusT& status) const {
    status.slot_counts = slot_counts_;
    status.used_slot_counts = rank_counts_;
  }
  // Whether the job would fit if `nodes` were idle. run_size is as in allocate_slots.
  bool can_hold(const JobMap& shape, uint64_t resource_class, uint32_t run_size,
                const IndexSet& nodes) const;
  // Prefers the least loaded of `nodes`, so that the loss of a node costs as few jobs as possible,
  // or with prefers_own_nodes those of `shape`. Suspects come last.
  std::optional<std::vector<wire::MapBlock>> choose_nodes(
      const JobMap& shape, uint64_t resource_class, uint32_t run_size, const IndexSet& nodes,
      bool prefers_own_nodes, const std::function<IndexSet()>& get_suspects);

  void add_job(const JobMap& map);
  // The job's ranks have exited. It holds its nodes' other resources until remove_job.
  void free_slots(const JobMap& map);
  void remove_job(const JobMap& map);
  // A node's load is the number of its jobs plus that of their ranks. `nodes` have refused a job
  // that would have raised it above max_load. A node without a job takes any.
  void limit_load(const IndexSet& nodes, uint32_t max_load);
  // Whether the live nodes of `map` would not refuse it, except for good.
  bool is_within_load_limits(const JobMap& map, uint64_t resource_class) const;

  const IndexSet& get_drained_nodes() const override { return drained_nodes_; }
  void set_drained(const IndexSet& nodes, bool is_drained, std::string_view cause);

  // The evidence for draining a node. record_success returns the nodes that it has drained.
  void record_failure(JobId job_id, const IndexSet& cause_nodes);
  IndexSet record_success(JobId job_id, const IndexSet& nodes, const IndexSet& earlier_cause_nodes);

 private:
  // A node's failures since its last success.
  struct FailureSeries {
    uint64_t first_attempt_success_count;  // of the whole tree, at the first failure
    std::set<JobId> failed_jobs;
    uint32_t recovered_job_count = 0;  // that then succeeded elsewhere
  };

  uint32_t get_slot_count(NodeIndex node, uint64_t resource_class) const {
    return std::min(slot_counts_[node], rank_limits_.get_capacity(resource_class, node));
  }
  uint32_t get_free_slot_count(NodeIndex node, uint64_t resource_class) const;
  const IndexSet& update_suspects(const std::function<IndexSet()>& get_suspects);
  // The most ranks of one further job that the node is not known to refuse.
  uint32_t get_acceptable_rank_count(NodeIndex node) const;

  ControlTree& tree_;
  DecisionLog& decision_log_;
  const RankLimits& rank_limits_;
  std::vector<uint32_t> slot_counts_;
  std::vector<uint32_t> child_slot_counts_;
  std::vector<uint32_t> rank_counts_;
  std::vector<uint32_t> job_counts_;
  std::map<NodeIndex, uint32_t> load_limits_;
  uint32_t regular_node_count_ = 0;
  uint32_t spare_node_count_ = 0;
  IndexSet drained_nodes_;
  IndexSet suspects_;
  TimePoint suspects_expiry_time_;
  std::map<NodeIndex, FailureSeries> failures_;
  uint64_t first_attempt_success_count_ = 0;
};

}  // namespace banyan
