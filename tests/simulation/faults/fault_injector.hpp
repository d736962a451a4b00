#pragma once

#include "simulation/cluster/cluster.hpp"

namespace banyan::simulation {

// Applies faults to the cluster and records their effects in the ground truth.
class FaultInjector {
 public:
  FaultInjector(Context& context, Cluster& cluster) : context_(context), cluster_(cluster) {}

  void inject_fault(const Fault& fault);
  // Ends the freezes and partitions whose targets are all in `dead_nodes`.
  void handle_verdict(const IndexSet& dead_nodes);

 private:
  // Source and destination processes.
  using Paths = std::vector<std::pair<IndexSet, IndexSet>>;

  void apply_fault(const Fault& fault);
  void end_ranks(const IndexSet& ranks, RankExit exit);
  void record_node_failure(const IndexSet& nodes, bool is_certain);
  void start_outage(const Fault& fault);
  void suspend_targets(const Fault& fault);
  void schedule_recovery(const Fault& fault);
  IndexSet get_process_indexes(const IndexSet& nodes);
  Paths get_blocked_paths(const Fault& fault);
  void update_network();

  Context& context_;
  Cluster& cluster_;
  std::vector<std::pair<const Fault*, IndexSet>> paused_processes_;
  std::vector<const Fault*> faults_awaiting_verdict_;
  std::vector<std::pair<const Fault*, Paths>> blocked_paths_;
};

// Injects each fault of the scenario when its trigger fires.
std::unique_ptr<Observer> make_fault_scheduler(Context& context, Cluster& cluster);

}  // namespace banyan::simulation
