#include "simulation/faults/fault_injector.hpp"

#include <csignal>

namespace banyan::simulation {
namespace {

using enum FaultKind;

// The fault model requires that nodes answer a heartbeat between two outages.
constexpr Duration kMinOutageGap = 2s;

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
                              "reset the links of",
                              "delay packets",
                              "kill the launcher"};
  static_assert(kNames.size() == static_cast<size_t>(kKillLauncher) + 1);
  return fmt::format("{} {{{}}}{}, duration {:g} s", kNames.at(static_cast<size_t>(fault.kind)),
                     (fault.targets - IndexSet::from_indexes({kRootNode})).to_string(),
                     fault.targets.contains(kRootNode) ? " and the root" : "",
                     to_seconds(fault.duration));
}

}  // namespace

void FaultInjector::inject_fault(const Fault& fault) {
  GroundTruth& truth = context_.truth;
  if ((fault.kind == kPause || fault.kind == kBlackout) && !truth.outages.empty()) {
    const Duration delay = truth.outages.back().end_time + kMinOutageGap - context_.get_time();
    if (delay > 0s) {
      context_.get_scheduler().schedule_task(delay, [this, &fault] { inject_fault(fault); });
      return;
    }
  }
  context_.trace_event(TraceLevel::kCluster, "FAULT {}", describe_fault(fault));
  if (fault.kind != kDelayPackets && (fault.kind != kPause || fault.duration > kToleratedOutage)) {
    truth.has_only_pauses = false;
    truth.may_launch_fail = true;
  }
  apply_fault(fault);
}

void FaultInjector::apply_fault(const Fault& fault) {
  switch (fault.kind) {
    case kCrashRank:
      end_ranks(fault.targets, {.signal_number = SIGKILL});
      return;
    case kFinalizeRank:
      end_ranks(fault.targets, {});
      return;
    case kCrash:
    case kLoseMachine:
      record_node_failure(fault.targets, /*is_certain=*/true);
      for (TreeProcess* process : cluster_.find_processes(fault.targets)) {
        process->exit_process("an injected fault", /*is_silent=*/fault.kind == kLoseMachine);
      }
      return;
    case kFreeze:
    case kPartition:
    case kBlockInbound:
    case kBlockOutbound:
      record_node_failure(fault.targets, /*is_certain=*/true);
      faults_awaiting_verdict_.push_back(&fault);
      suspend_targets(fault);
      return;
    case kPause:
    case kBlackout:
      start_outage(fault);
      return;
    case kBlackhole:
    case kBlackholeOneWay:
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
  }
}

void FaultInjector::end_ranks(const IndexSet& ranks, RankExit exit) {
  const IndexSet running_ranks = ranks & context_.truth.running_ranks;
  context_.truth.faulty_ranks |= running_ranks;
  context_.truth.failures.push_back({context_.get_time(), running_ranks, exit.signal_number != 0});
  for (const Rank rank : running_ranks.to_vector()) {
    for (DaemonProcess* daemon : cluster_.find_daemons(context_.scenario.get_node(rank))) {
      daemon->end_rank(rank, exit);
    }
  }
}

void FaultInjector::record_node_failure(const IndexSet& nodes, bool is_certain) {
  GroundTruth& truth = context_.truth;
  IndexSet ranks;
  for (const NodeIndex node : nodes.to_vector()) {
    if (cluster_.find_daemons(node).empty()) continue;
    truth.faulty_nodes.insert(node);
    ranks.insert(context_.scenario.get_ranks(node));
  }
  truth.faulty_ranks |= ranks;
  if (is_certain) truth.failures.push_back({context_.get_time(), ranks});
  if (!nodes.contains(kRootNode)) return;
  if (!truth.job_end_time) truth.job_end_time = context_.get_time();
  context_.get_scheduler().schedule_task(
      8s, [this] { cluster_.get_root().exit_process("the launcher killed it"); });
}

void FaultInjector::start_outage(const Fault& fault) {
  const TimePoint now = context_.get_time();
  context_.truth.outages.push_back({now, now + fault.duration, fault.targets});
  if (fault.duration > kToleratedOutage) record_node_failure(fault.targets, /*is_certain=*/false);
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

void FaultInjector::handle_verdict(const IndexSet& dead_nodes) {
  std::erase_if(faults_awaiting_verdict_, [&](const Fault* fault) {
    if (!dead_nodes.contains(fault->targets)) return false;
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
  IndexSet inside = get_process_indexes(fault.targets);
  IndexSet outside = fault.kind == kBlackout ? all_processes : all_processes - inside;
  if (fault.kind == kBlackhole || fault.kind == kBlackholeOneWay) {
    const NodeIndex end = fault.targets.to_vector().at(context_.network.draw_integer(2));
    outside = get_process_indexes(IndexSet::from_indexes({end}));
    inside = inside - outside;
  }
  if (fault.kind == kBlockInbound) return {{outside, inside}};
  if (fault.kind == kBlockOutbound || fault.kind == kBlackholeOneWay) return {{inside, outside}};
  return {{inside, outside}, {outside, inside}};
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
