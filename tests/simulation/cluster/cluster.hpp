#pragma once

#include "simulation/cluster/backup_process.hpp"
#include "simulation/cluster/daemon_process.hpp"
#include "simulation/cluster/root_process.hpp"

namespace banyan::simulation {

// All processes of one simulation. Construction starts the launch.
class Cluster {
 public:
  // In a set of nodes, the roots that follow the first one have the indexes from this one on.
  static constexpr NodeIndex kFirstSuccessor = kMaxNodeCount;

  explicit Cluster(Context& context) : context_(context), hosts_{context.network} {
    const RootStarter start_hosted_root =
        [this](const NodeTable& table, const wire::CandidacyT& candidacy) -> TreeProcess& {
      return add_successor(table, candidacy);
    };
    hosts_.run_daemon = [&, start_hosted_root](test::SimulatedProcess& process,
                                               const wire::TicketT& ticket) {
      if (const uint32_t node_count = context.scenario.nodes_per_machine) {
        context.network.move_process(process, ticket.slot / node_count);
      }
      daemons_.emplace(ticket.slot,
                       start_daemon(context, hosts_, process, ticket, start_hosted_root));
    };
    hosts_.choose_behavior = [&](test::ProcessIndex, const wire::TicketT& ticket) {
      // The checkers take a failure as final, so a repeated spawn must not revive the node.
      const IndexSet ranks(context.scenario.get_ranks(ticket.slot));
      if (context.truth.find_failure_time(ranks) != TimePoint::max()) {
        return test::SpawnBehavior{.process_count = 0};
      }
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
    if (context.scenario.is_streamed) backup_ = std::make_unique<BackupProcess>(context);
  }

  RootProcess& get_root() { return *root_; }
  // The scenario must be streamed.
  BackupProcess& get_backup() { return *backup_; }

  // A node has no daemon before its spawn, and two after a doubled spawn.
  std::vector<DaemonProcess*> find_daemons(NodeIndex node) {
    std::vector<DaemonProcess*> daemons;
    for (auto [entry, end] = daemons_.equal_range(node); entry != end; ++entry) {
      daemons.push_back(entry->second.get());
    }
    return daemons;
  }

  void set_successor_handler(std::function<void()> handler) { on_successor_ = std::move(handler); }

  // The running root with the highest term, which may be a candidate.
  NodeIndex find_newest_root() const {
    std::pair<Term, NodeIndex> newest{0, kRootNode};
    for (const auto& [index, successor] : successors_) {
      if (successor.process->get_process().is_alive()) {
        newest = std::max(newest, {successor.term, index});
      }
    }
    return newest.second;
  }

  // The running roots that `nodes` host.
  IndexSet find_hosted_roots(const IndexSet& nodes) const {
    IndexSet roots;
    for (const auto& [index, successor] : successors_) {
      if (nodes.contains(get_host_node(successor.term)) &&
          successor.process->get_process().is_alive()) {
        roots.insert(index);
      }
    }
    return roots;
  }

  // `nodes` and the processes that share a machine with one of them.
  IndexSet add_machine_processes(IndexSet nodes) const {
    for (const auto& [index, successor] : successors_) {
      if (nodes.contains(index)) nodes.insert(get_host_node(successor.term));
    }
    return nodes | find_hosted_roots(nodes);
  }

  // `nodes` may contain roots.
  std::vector<TreeProcess*> find_processes(const IndexSet& nodes) {
    std::vector<TreeProcess*> processes;
    if (nodes.contains(kRootNode)) processes.push_back(root_.get());
    for (const NodeIndex node : nodes.to_vector()) {
      std::ranges::copy(find_daemons(node), std::back_inserter(processes));
      if (successors_.contains(node)) processes.push_back(successors_.at(node).process.get());
    }
    return processes;
  }

 private:
  struct Successor {
    Term term;
    std::unique_ptr<RootProcess> process;
  };

  TreeProcess& add_successor(const NodeTable& table, const wire::CandidacyT& candidacy) {
    const Term term = get_epoch_term(candidacy.view->epoch);
    const auto index = static_cast<NodeIndex>(kFirstSuccessor + successors_.size());
    context_.trace_event(TraceLevel::kCluster, "node {} starts root {} for term {:x}",
                         get_host_node(term), index, term);
    successors_[index] = {term, start_successor(context_, hosts_, table, candidacy)};
    on_successor_();
    return *successors_[index].process;
  }

  Context& context_;
  test::SimulatedHosts hosts_;
  std::unique_ptr<RootProcess> root_;
  std::unique_ptr<BackupProcess> backup_;
  std::multimap<NodeIndex, std::unique_ptr<DaemonProcess>> daemons_;
  std::map<NodeIndex, Successor> successors_;
  std::function<void()> on_successor_;
};

}  // namespace banyan::simulation
