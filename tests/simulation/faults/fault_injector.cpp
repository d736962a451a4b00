#include "simulation/faults/fault_injector.hpp"

#include <csignal>

namespace banyan::simulation {
namespace {

using enum FaultKind;

// The outage that the loss of a resident tree's root counts as.
constexpr Duration kRootLossDuration = 5s;
const IndexSet kAllNodes({0, kMaxNodeCount});

std::string describe_fault(const Fault& fault) {
  // In the order of FaultKind.
  constexpr std::array kNames{"crash ranks",
                              "finalize ranks",
                              "crash",
                              "lose the machine of",
                              "freeze",
                              "partition",
                              "block packets to",
                              "block packets from",
                              "pause",
                              "black out",
                              "blackhole between",
                              "blackhole one way between",
                              "leave the higher only the path between",
                              "reset the links of",
                              "delay packets",
                              "kill the launcher",
                              "pause in turn",
                              "starve the machines",
                              "replace the backup",
                              "pause the backup"};
  static_assert(kNames.size() == static_cast<size_t>(kPauseBackup) + 1);
  return fmt::format("{} {{{}}}{}, duration {:g} s", kNames.at(static_cast<size_t>(fault.kind)),
                     (fault.targets - IndexSet::from_indexes({kRootNode})).to_string(),
                     fault.targets.contains(kRootNode) ? " and the root" : "",
                     to_seconds(fault.duration));
}

}  // namespace

void FaultInjector::inject_fault(const Fault& fault) {
  GroundTruth& truth = context_.truth;
  const bool needs_gap = !truth.outages.empty() && !(truth.outages.back().is_root_loss &&
                                                     context_.scenario.has_outage_in_election);
  if ((fault.kind == kPause || fault.kind == kBlackout) && needs_gap) {
    const Duration delay =
        truth.outages.back().end_time + context_.scenario.min_outage_gap - context_.get_time();
    if (delay > 0s) {
      context_.get_scheduler().schedule_task(delay, [this, &fault] { inject_fault(fault); });
      return;
    }
  }
  const Fault& resolved_fault = resolve_targets(fault);
  context_.trace_event(TraceLevel::kCluster, "FAULT {}", describe_fault(resolved_fault));
  if (fault.kind != kDelayPackets && (fault.kind != kPause || fault.duration > kToleratedOutage)) {
    for (Context& job : context_.jobs) {
      job.truth.has_only_pauses = false;
      job.truth.may_launch_fail = true;
    }
  }
  apply_fault(resolved_fault);
}

const Fault& FaultInjector::resolve_targets(const Fault& fault) {
  Fault& resolved_fault = resolved_faults_.emplace_back(fault);
  IndexSet& targets = resolved_fault.targets;
  if (targets.contains(kRootNode) && !context_.scenario.targets_first_root) {
    targets.erase(kRootNode);
    targets.insert(cluster_.find_newest_root());
  }
  if (is_machine_fault(fault.kind)) targets = cluster_.add_machine_processes(targets);
  if (context_.scenario.is_resident && is_partition(fault.kind) && has_quorum(targets)) {
    // The same partition, seen from the side that must end.
    IndexSet processes({0, context_.scenario.node_count});
    processes.insert(cluster_.find_newest_root());
    targets = processes - targets;
    if (fault.kind != kPartition) {
      resolved_fault.kind = fault.kind == kBlockInbound ? kBlockOutbound : kBlockInbound;
    }
  }
  return resolved_fault;
}

bool FaultInjector::has_quorum(const IndexSet& processes) const {
  const uint32_t voter_count = ((processes & kAllNodes) - context_.truth.faulty_nodes).size();
  return 2 * voter_count + (processes.contains(cluster_.find_newest_root()) ? 1 : 0) >
         context_.scenario.node_count - context_.truth.newest_view.dead_nodes.size();
}

void FaultInjector::apply_fault(const Fault& fault) {
  switch (fault.kind) {
    case kCrashRank:
    case kFinalizeRank:
      for (Context& job : context_.jobs) {
        end_ranks(job, fault.targets, {.signal_number = fault.kind == kCrashRank ? SIGKILL : 0});
      }
      return;
    case kCrash:
    case kLoseMachine:
      record_node_failure(fault, /*is_certain=*/true);
      for (TreeProcess* process : cluster_.find_processes(fault.targets)) {
        process->exit_process("an injected fault", /*is_silent=*/fault.kind == kLoseMachine);
      }
      return;
    case kFreeze:
    case kPartition:
    case kBlockInbound:
    case kBlockOutbound:
      record_node_failure(fault, /*is_certain=*/true);
      faults_awaiting_verdict_.emplace_back(&fault, context_.truth.newest_view.get_term());
      suspend_targets(fault);
      return;
    case kPause:
    case kBlackout:
      start_outage(fault);
      return;
    case kBlackhole:
    case kBlackholeOneWay:
    case kSingleRelay:
      suspend_targets(fault);
      return;
    case kResetLinks:
      for (const auto index : get_process_indexes(fault.targets).to_vector()) {
        context_.network.reset_links(index);
      }
      return;
    case kDelayPackets:
      context_.network.get_conditions().jitter = 50ms;
      context_.get_scheduler().schedule_task(fault.duration,
                                             [this] { context_.network.get_conditions() = {}; });
      return;
    case kKillLauncher:
      cluster_.get_root().close_launcher_socket();
      return;
    case kPauseInTurn:
      for (const NodeIndex node : fault.targets.to_vector()) {
        const RollingPauses& pauses = context_.scenario.rolling_pauses;
        schedule_pause(node,
                       context_.network.draw_duration(std::max(pauses.max_gap, pauses.duration)),
                       context_.get_time() + fault.duration);
      }
      return;
    case kStarveMachines:
      for (NodeIndex node = 0; node < context_.scenario.node_count;
           node += context_.scenario.nodes_per_machine) {
        schedule_starvation(node / context_.scenario.nodes_per_machine,
                            context_.get_time() + fault.duration);
      }
      return;
    case kReplaceBackup:
      cluster_.get_backup().replace_server();
      return;
    case kPauseBackup:
      cluster_.get_backup().pause_for(fault.duration);
      return;
  }
}

void FaultInjector::schedule_pause(NodeIndex node, Duration delay, TimePoint end_time) {
  if (context_.get_time() + delay >= end_time) return;
  context_.get_scheduler().schedule_task(delay, [=, this] {
    if (context_.truth.faulty_nodes.contains(node) || context_.find_end_time()) return;
    const auto& [duration, min_gap, max_gap] = context_.scenario.rolling_pauses;
    for (Context& job : context_.jobs) {
      job.truth.rolling_pause_times.emplace(node, context_.get_time());
    }
    for (DaemonProcess* daemon : cluster_.find_daemons(node)) {
      daemon->get_process().pause_for(duration);
    }
    schedule_pause(node, duration + min_gap + context_.network.draw_duration(max_gap - min_gap),
                   end_time);
  });
}

void FaultInjector::schedule_starvation(uint32_t machine_index, TimePoint end_time) {
  if (context_.get_time() >= end_time) return;
  const Duration duration = 1s + context_.network.draw_duration(4s);
  context_.network.starve_machine(machine_index, duration);
  context_.get_scheduler().schedule_task(
      duration + 2s + context_.network.draw_duration(2s),
      [=, this] { schedule_starvation(machine_index, end_time); });
}

void FaultInjector::end_ranks(Context& job, const IndexSet& ranks, RankExit exit) {
  const IndexSet running_ranks = ranks & job.truth.running_ranks;
  job.truth.faulty_ranks |= running_ranks;
  job.truth.failures.push_back({job.get_time(), running_ranks, exit.signal_number != 0});
  for (const Rank rank : running_ranks.to_vector()) {
    for (DaemonProcess* daemon : cluster_.find_daemons(job.scenario.get_node(rank))) {
      daemon->end_rank(job.scenario.job.id, rank, exit);
    }
  }
}

void FaultInjector::record_node_failure(const Fault& fault, bool is_certain) {
  const IndexSet& nodes = fault.targets;
  const IndexSet roots = (nodes - kAllNodes) | cluster_.find_hosted_roots(nodes);
  if (!roots.empty()) record_root_loss(roots);
  const bool is_root_running = !roots.empty() && is_partition(fault.kind);
  for (Context& job : context_.jobs) {
    GroundTruth& truth = job.truth;
    IndexSet ranks;
    for (const NodeIndex node : nodes.to_vector()) {
      if (cluster_.find_daemons(node).empty()) continue;
      truth.faulty_nodes.insert(node);
      ranks.insert(job.scenario.get_ranks(node));
    }
    truth.faulty_ranks |= ranks;
    if (is_certain) {
      truth.failures.push_back({context_.get_time(), ranks, /*is_death=*/true, is_root_running});
    }
    // Half of the nodes suffice only together with their root.
    const bool has_lost_root = std::ranges::any_of(truth.outages, &Outage::is_root_loss);
    truth.may_lose_quorum =
        job.scenario.is_resident &&
        2 * truth.faulty_nodes.size() + (has_lost_root ? 1 : 0) > job.scenario.node_count;
  }
}

void FaultInjector::record_root_loss(const IndexSet& roots) {
  const TimePoint now = context_.get_time();
  if (!context_.scenario.is_resident) {
    if (!context_.truth.job_end_time) context_.truth.job_end_time = now;
    context_.get_scheduler().schedule_task(
        8s, [this] { cluster_.get_root().exit_process("the launcher killed it"); });
    return;
  }
  for (Context& job : context_.jobs) {
    job.truth.outages.push_back({now, now + kRootLossDuration, {}, /*is_root_loss=*/true});
  }
  // A frozen root that no verdict resumes must still end by itself.
  context_.get_scheduler().schedule_task(20s, [this, roots] {
    for (TreeProcess* root : cluster_.find_processes(roots)) root->get_process().resume();
  });
}

void FaultInjector::start_outage(const Fault& fault) {
  const TimePoint now = context_.get_time();
  for (Context& job : context_.jobs) {
    job.truth.outages.push_back({now, now + fault.duration, fault.targets});
  }
  if (fault.duration > kToleratedOutage) record_node_failure(fault, /*is_certain=*/false);
  suspend_targets(fault);
  schedule_recovery(fault);
}

void FaultInjector::suspend_targets(const Fault& fault) {
  if (fault.kind != kFreeze && fault.kind != kPause) {
    blocked_paths_.emplace_back(&fault, get_blocked_paths(fault));
    update_network();
    return;
  }
  paused_processes_.emplace_back(&fault, get_process_indexes(fault.targets));
  for (TreeProcess* process : cluster_.find_processes(fault.targets)) {
    process->get_process().pause();
    if (fault.kind == kFreeze) process->send_canaries();
  }
}

void FaultInjector::handle_verdict(const View& view) {
  std::erase_if(faults_awaiting_verdict_, [&](const auto& entry) {
    const auto& [fault, term] = entry;
    if (!view.dead_nodes.contains(fault->targets & kAllNodes)) return false;
    if (!kAllNodes.contains(fault->targets) && view.get_term() <= term) return false;
    schedule_recovery(*fault);
    return true;
  });
}

void FaultInjector::schedule_recovery(const Fault& fault) {
  context_.get_scheduler().schedule_task(fault.duration, [this, &fault] {
    context_.trace_event(TraceLevel::kCluster, "END OF FAULT {}", describe_fault(fault));
    const auto is_of_fault = [&](const auto& entry) { return entry.first == &fault; };
    std::erase_if(blocked_paths_, is_of_fault);
    update_network();
    std::erase_if(paused_processes_, is_of_fault);
    IndexSet indexes = get_process_indexes(fault.targets);
    for (const auto& entry : paused_processes_) indexes = indexes - entry.second;
    for (const auto index : indexes.to_vector()) context_.network.get_process(index).resume();
    for (TreeProcess* process :
         cluster_.find_processes(fault.targets & context_.truth.faulty_nodes)) {
      process->send_canaries();
    }
  });
}

IndexSet FaultInjector::get_process_indexes(const IndexSet& nodes) {
  IndexSet indexes;
  for (TreeProcess* process : cluster_.find_processes(nodes)) {
    indexes.insert(process->get_process().get_index());
  }
  return indexes;
}

FaultInjector::Paths FaultInjector::get_blocked_paths(const Fault& fault) {
  const IndexSet all_processes({0, UINT32_MAX});
  IndexSet inside = get_process_indexes(
      is_machine_fault(fault.kind) ? cluster_.add_machine_processes(fault.targets) : fault.targets);
  IndexSet outside = fault.kind == kBlackout ? all_processes : all_processes - inside;
  if (fault.kind == kBlackhole || fault.kind == kBlackholeOneWay) {
    const NodeIndex end = fault.targets.to_vector().at(context_.network.draw_integer(2));
    outside = get_process_indexes(IndexSet::from_indexes({end}));
    inside = inside - outside;
  }
  if (fault.kind == kSingleRelay) {
    inside = get_process_indexes(IndexSet::from_indexes({fault.targets.to_vector().back()}));
  }
  if (fault.kind == kBlockInbound) return {{outside, inside}};
  if (fault.kind == kBlockOutbound || fault.kind == kBlackholeOneWay) return {{inside, outside}};
  return {{inside, outside}, {outside, inside}};
}

void FaultInjector::block_new_root() {
  for (auto& [fault, paths] : blocked_paths_) {
    if (is_machine_fault(fault->kind)) paths = get_blocked_paths(*fault);
  }
  update_network();
}

void FaultInjector::update_network() {
  context_.network.heal_partitions();
  for (const auto& [fault, paths] : blocked_paths_) {
    for (const auto& [sources, destinations] : paths) {
      context_.network.block_one_way(sources, destinations);
    }
  }
}

}  // namespace banyan::simulation
