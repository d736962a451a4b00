#pragma once

#include "simulation/cluster/cluster.hpp"

namespace banyan::simulation {

// Applies faults to the cluster and records their effects in the ground truth.
class FaultInjector {
 public:
  FaultInjector(Context& context, Cluster& cluster) : context_(context), cluster_(cluster) {
    cluster.set_successor_handler([this] { block_new_root(); });
  }

  void inject_fault(const Fault& fault);
  // Ends the freezes and partitions whose targets `view` excludes.
  void handle_verdict(const View& view);

 private:
  // Source and destination processes.
  using Paths = std::vector<std::pair<IndexSet, IndexSet>>;

  const Fault& resolve_targets(const Fault& fault);
  bool has_quorum(const IndexSet& processes) const;
  void apply_fault(const Fault& fault);
  void end_ranks(Context& job, const IndexSet& ranks, RankExit exit);
  void record_node_failure(const Fault& fault, bool is_certain);
  void record_root_loss(const IndexSet& roots);
  void start_outage(const Fault& fault);
  void suspend_targets(const Fault& fault);
  void schedule_pause(NodeIndex node, Duration delay, TimePoint end_time);
  void schedule_starvation(uint32_t machine_index, TimePoint end_time);
  void schedule_recovery(const Fault& fault);
  IndexSet get_process_indexes(const IndexSet& nodes);
  Paths get_blocked_paths(const Fault& fault);
  // Extends the partitions to a root that has started inside one.
  void block_new_root();
  void update_network();

  Context& context_;
  Cluster& cluster_;
  std::vector<std::pair<const Fault*, IndexSet>> paused_processes_;
  std::list<Fault> resolved_faults_;
  std::vector<std::pair<const Fault*, Term>>
      faults_awaiting_verdict_;  // with the term at the fault
  std::vector<std::pair<const Fault*, Paths>> blocked_paths_;
};

// Injects each fault of the scenario when its trigger fires.
std::unique_ptr<Observer> make_fault_scheduler(Context& context, Cluster& cluster);

}  // namespace banyan::simulation
