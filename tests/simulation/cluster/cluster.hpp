#pragma once

#include "simulation/cluster/daemon_process.hpp"
#include "simulation/cluster/root_process.hpp"

namespace banyan::simulation {

// All processes of one simulation. Construction starts the launch.
class Cluster {
 public:
  explicit Cluster(Context& context) : workload_(context.scenario), hosts_{context.network} {
    hosts_.run_daemon = [&](test::SimulatedProcess& process, const wire::TicketT& ticket) {
      daemons_.emplace(ticket.slot, start_daemon(context, hosts_, process, ticket, workload_));
    };
    hosts_.choose_behavior = [&](test::ProcessIndex, const wire::TicketT& ticket) {
      const auto entry = context.scenario.faulty_spawns.find(ticket.slot);
      if (entry == context.scenario.faulty_spawns.end()) {
        return test::SpawnBehavior{.latency = context.network.draw_duration(10ms)};
      }
      context.trace_event(TraceLevel::kCluster, "FAULT the spawn of node {} starts {} daemons",
                          ticket.slot, entry->second.process_count);
      if (entry->second.process_count == 0) context.truth.may_launch_fail = true;
      return entry->second;
    };
    root_ = start_root(context, hosts_);
  }

  RootProcess& get_root() { return *root_; }

  // A node has no daemon before its spawn, and two after a doubled spawn.
  std::vector<DaemonProcess*> find_daemons(NodeIndex node) {
    std::vector<DaemonProcess*> daemons;
    for (auto [entry, end] = daemons_.equal_range(node); entry != end; ++entry) {
      daemons.push_back(entry->second.get());
    }
    return daemons;
  }

  // `nodes` may contain kRootNode.
  std::vector<TreeProcess*> find_processes(const IndexSet& nodes) {
    std::vector<TreeProcess*> processes;
    if (nodes.contains(kRootNode)) processes.push_back(root_.get());
    for (const NodeIndex node : nodes.to_vector()) {
      std::ranges::copy(find_daemons(node), std::back_inserter(processes));
    }
    return processes;
  }

 private:
  Workload workload_;
  test::SimulatedHosts hosts_;
  std::unique_ptr<RootProcess> root_;
  std::multimap<NodeIndex, std::unique_ptr<DaemonProcess>> daemons_;
};

}  // namespace banyan::simulation
