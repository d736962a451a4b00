// The part of JobCoordinator that records why a job ends, and explains it.
#include <fmt/format.h>

#include <csignal>

#include "core/base/host_ranges.hpp"
#include "core/job/job_coordinator.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxHostRangeCount = 4;
// Equal messages are collected until none has arrived for this long.
constexpr std::chrono::milliseconds kCollectionInterval{200};

wire::FailureT make_failure(const JobMap& map, const wire::RanksFailedT& report) {
  // Any node may report a pending abort, so the rank's node need not be the origin.
  return {.kind = wire::FailureKind::Rank,
          .exit_status = report.exit_status,
          .text = report.cause,
          .nodes = IndexSet::from_indexes({map.get_node(report.rank)}).to_wire(),
          .rank = report.rank,
          .dead_ranks = report.dead_ranks,
          .ends_job = report.ends_job};
}

wire::FailureT make_failure(NodeIndex origin, const wire::AbortJobT& request) {
  return {.kind = wire::FailureKind::NodeError,
          .exit_status = request.exit_status,
          .text = request.reason,
          .nodes = IndexSet::from_indexes({origin}).to_wire(),
          .ends_job = true};
}

}  // namespace

void JobCoordinator::add_root_failure(Run& run, const wire::FailureT& failure) {
  const bool is_first = run.failures.empty();
  run.failures.add_root_failure(failure, tree_.mesh.get_scheduler().get_time());
  if (run.phase != Phase::kEnding) run.failures.set_end_trigger(failure);
  apply_failure(run, failure, is_first);
}

void JobCoordinator::add_node_failure(Run& run, NodeIndex origin, const wire::FailureT& failure) {
  const bool is_first = run.failures.empty() && !is_tolerated(run.job.spec, failure);
  run.has_unsaved_failures |= run.select_failures(failure).add_node_failure(
      origin, failure, tree_.reporter.get_report_time(), tree_.mesh.get_scheduler().get_time());
  apply_failure(run, failure, is_first);
}

void JobCoordinator::apply_failure(Run& run, const wire::FailureT& failure, bool is_first) {
  const IndexSet dead_ranks = IndexSet::from_wire(failure.dead_ranks);
  const IndexSet failed_ranks = dead_ranks - run.job.finished_ranks;
  if (run.phase != Phase::kEnding && !run.failed_ranks.contains(failed_ranks)) {
    run.failed_ranks |= failed_ranks;
    run.has_unsaved_failures = true;
  }
  run.unannounced_dead_ranks |= dead_ranks - run.job.dead_ranks;
  if (!failed_ranks.empty()) {
    for (Run* child : list_children(run)) withdraw_orphaned_child(*child);
  }
  if (!is_first) return;
  save_record(run);
  report_failure(run.job.id);
  pass_failure_to_parent(run, /*ends_parent=*/false);
}

void JobCoordinator::handle_failures(NodeIndex origin, const wire::RanksFailedT& report) {
  Run* run = find_run(report.job_id);
  if (run == nullptr) return;
  const wire::FailureT failure = make_failure(run->job.map, report);
  const bool is_first = run->failures.empty() && !is_tolerated(run->job.spec, failure);
  add_node_failure(*run, origin, failure);
  // On one node, the report is its own acknowledgement.
  if (is_first && run->job.map.get_all_nodes().size() > 1) {
    tree_.announcer.announce_frame(run->job.map.get_all_nodes(),
                                   make_frame(wire::AcknowledgeFailureT{.job_id = report.job_id}),
                                   Durability::kTransient);
  }
  if (report.ends_job) {
    if (run->phase != Phase::kEnding) run->failures.set_end_trigger(failure);
    run->due_signal_number = SIGTERM;
  }
  run->has_unsaved_failures |=
      report.has_pending_exit != run->nodes_with_pending_exit.contains(origin);
  if (report.has_pending_exit) {
    run->nodes_with_pending_exit.insert(origin);
  } else {
    run->nodes_with_pending_exit.erase(origin);
  }
  end_failed_job_if_due(*run);
  if (!run->death_timer.is_pending()) announce_deaths(*run);
}

void JobCoordinator::handle_node_error(NodeIndex origin, const wire::AbortJobT& request) {
  Run* run = find_run(request.job_id);
  if (run == nullptr) return;
  const wire::FailureT failure = make_failure(origin, request);
  add_node_failure(*run, origin, failure);
  if (run->phase != Phase::kEnding && !request.enforces_failure_policy) {
    run->failures.set_end_trigger(failure);
  }
  if (run->phase != Phase::kPreparing ||
      IndexSet::from_wire(run->failures.get_cause().nodes) == run->job.map.get_all_nodes()) {
    run->due_signal_number = request.signal_number;
    end_failed_job_if_due(*run);
    return;
  }
  // No rank runs yet, and EndJob would cancel the checks that other nodes have in progress.
  run->deadline_timer.start(
      kCollectionInterval,
      [this, run, signal_number = request.signal_number] { end_job(*run, signal_number); });
}

void JobCoordinator::handle_failure_age(NodeIndex origin, const wire::FailureAgeT& report) {
  Run* run = find_run(report.job_id);
  if (run == nullptr || !(report.failure || report.error)) return;
  const wire::FailureT failure = report.failure ? make_failure(run->job.map, *report.failure)
                                                : make_failure(origin, *report.error);
  JobFailures& failures = run->select_failures(failure);
  if (failures.empty()) return;
  const wire::FailureTime previous_time = failures.get_failure_time();
  failures.add_failure_age(origin, failure, report, tree_.reporter.get_report_time());
  run->has_unsaved_failures |= failures.get_failure_time().time_us() != previous_time.time_us();
}

void JobCoordinator::report_failure(JobId job_id) {
  const Run* run = find_run(job_id);
  // A job that is preparing or refused may be queued again.
  if (run == nullptr || run->failures.empty() || run->phase == Phase::kPreparing ||
      run->result.node_job_capacity != 0) {
    return;
  }
  // The nodes of a NodeError are not all known yet.
  const bool has_reason = run->failures.get_cause().kind != wire::FailureKind::NodeError;
  ports_.send_to_launcher(
      job_id, make_frame(wire::JobFailedT{.job_id = job_id,
                                          .reason = has_reason ? make_result(*run).reason : "",
                                          .failure_time = run->failures.get_failure_time()}));
}

// A core dump, a long kill timeout or blocked output can delay the result by minutes.
void JobCoordinator::report_slow_end(Run& run) const {
  run.slow_end_timer.cancel();
  if (run.is_end_requested || run.is_finish_deferred || run.failures.empty()) return;
  const wire::JobFinishedT result = make_result(run);
  if (!result.has_started) return;  // a failed launch has no work to wait for
  const std::string text = result.reason + "; waiting for the job's processes and output";
  send_to_launcher(run, make_frame(wire::WarningT{.job_id = run.job.id, .text = text}));
}

void JobCoordinator::add_warning(Run& run, const std::string& text, const IndexSet& nodes) {
  if (!run.warnings.add_warning(text, nodes)) return;
  run.has_unsaved_failures = true;
  run.warning_timer.start(kCollectionInterval, [this, &run] { send_warnings(run); });
}

void JobCoordinator::send_warnings(Run& run) {
  for (std::string& line : run.warnings.close_lines(make_node_describer())) {
    send_to_launcher(run,
                     make_frame(wire::WarningT{.job_id = run.job.id, .text = std::move(line)}));
  }
}

// Only a node that is live at the end confirms that its ranks have exited with 0.
bool JobCoordinator::has_survivors(const Run& run) {
  return run.family.has_surviving_child ||
         !(run.failed_ranks | run.job.map.get_ranks(run.get_lost_nodes()))
              .contains(run.job.map.get_all_ranks());
}

wire::JobFinishedT JobCoordinator::make_result(const Run& run) const {
  wire::JobFinishedT result = run.result;
  result.job_id = run.job.id;
  result.warnings = run.warnings.get_lines();
  IndexSet dead_ranks = run.failed_ranks;
  // A spawned job may consist of one replacement, whose death its parent survives.
  const bool tolerates_deaths = has_survivors(run) ||
                                (is_spawned(run.job.spec) && does_parent_outlive(run.job.spec)) ||
                                !run.failures.empty();
  const JobFailures& failures = tolerates_deaths ? run.failures : run.tolerated_deaths;
  if (tolerates_deaths && !run.tolerated_deaths.empty() &&
      !(dead_ranks.empty() && run.tolerated_deaths.get_lost_nodes().empty())) {
    result.warnings.push_back(fmt::format(
        "continued{}: {}",
        dead_ranks.empty() ? ""
                           : fmt::format(" without rank{} {}", dead_ranks.size() == 1 ? "" : "s",
                                         dead_ranks.to_short_string()),
        run.tolerated_deaths.format_reason(run.job.map, make_node_describer())));
  }
  if (!failures.empty()) {
    const wire::FailureT cause = failures.get_cause();
    result.exit_status = cause.exit_status;
    result.reason = failures.format_reason(run.job.map, make_node_describer());
    if (!tolerates_deaths) result.reason += "; no rank has survived";
    if (!run.killed_nodes.empty()) {
      result.reason += fmt::format(
          "; sent SIGKILL to ranks on {}, which had not exited in time (--kill-timeout)",
          describe_nodes(run.killed_nodes));
    }
    result.cause_nodes = cause.nodes;
    result.failure_time = failures.get_failure_time();
    // A rank's own failure is no failure of the launch, although it can precede the JobStarted
    // vote.
    result.has_started |=
        cause.kind == wire::FailureKind::Rank || cause.kind == wire::FailureKind::Child;
    dead_ranks |= IndexSet::from_wire(cause.dead_ranks) - run.job.finished_ranks;
  }
  result.dead_ranks = dead_ranks.to_wire();
  return result;
}

// Every live node's ranks have succeeded in time, and only their votes were late.
void JobCoordinator::withdraw_time_limit(Run& run) {
  if (run.failures.empty() || run.failures.get_cause().kind != wire::FailureKind::TimeLimit ||
      run.is_output_discarded || !run.get_lost_nodes().empty() || run.result.child_count != 0) {
    return;
  }
  run.failures.withdraw_time_limit();
  run.result.rank_states.clear();
  run.result.has_started = true;
}

void JobCoordinator::handle_time_limit(Run& run) {
  limit_core_dumps(run);
  add_root_failure(run, {.kind = wire::FailureKind::TimeLimit,
                         .exit_status = kTimeLimitStatus,
                         .text = run.job.spec.attempt_time_limit_ms == 0 ? kTimeLimitReason
                                                                         : kAttemptTimeLimitReason,
                         .ends_job = true});
  if (!describe_ranks_ || (run.phase != Phase::kStarting && run.phase != Phase::kRunning)) {
    end_job(run, SIGTERM);
    return;
  }
  describe_ranks_(run.job.id, [this, job_id = run.job.id](std::string text) {
    Run* described_run = find_run(job_id);
    if (described_run == nullptr) return;
    described_run->result.rank_states = std::move(text);
    end_job(*described_run, SIGTERM);
  });
}

void JobCoordinator::record_usage(Run& run, const wire::JobDrainedT& total) const {
  wire::JobFinishedT& result = run.result;
  run.killed_nodes = IndexSet::from_wire(total.killed_nodes);
  result.totals = total.totals;
  result.daemon_maximum = total.maximum;
  result.cpu_time_us = total.cpu_time_us;
  result.peak_memory_bytes = total.peak_memory_bytes;
  result.largest_ranks.clear();  // a previous root may have recorded them
  result.largest_rank_hosts.clear();
  for (const wire::RankMemory& entry : total.largest_ranks) {
    if (!run.job.map.get_all_nodes().contains(entry.node())) continue;
    result.largest_ranks.push_back(entry);
    result.largest_rank_hosts.push_back(ports_.get_host_name(entry.node()));
  }
}

NodeDescriber JobCoordinator::make_node_describer() const {
  return std::bind_front(&JobCoordinator::describe_nodes, this);
}

std::vector<std::string> JobCoordinator::get_host_names(const IndexSet& nodes) const {
  std::vector<std::string> hosts;
  for (const NodeIndex node : nodes.to_vector()) hosts.push_back(ports_.get_host_name(node));
  return hosts;
}

std::string JobCoordinator::describe_nodes(const IndexSet& nodes) const {
  return fmt::format("{} (node{} {})",
                     format_host_ranges(get_host_names(nodes), kMaxHostRangeCount),
                     nodes.size() == 1 ? "" : "s", nodes.to_short_string());
}

}  // namespace banyan
