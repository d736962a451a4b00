#include "core/coordinator/result_builder.hpp"

#include <fmt/format.h>

#include "core/base/host_ranges.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxHostRangeCount = 4;

}  // namespace

wire::JobFinishedT ResultBuilder::make_result(const JobRun& run) const {
  wire::JobFinishedT result = run.result;
  result.job_id = run.job.id;
  result.warnings = run.warnings.get_lines();
  IndexSet dead_ranks = run.failed_ranks;
  // A spawned job may consist of one replacement, whose death its parent survives.
  const bool tolerates_deaths = run.has_survivors() ||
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

void ResultBuilder::record_usage(JobRun& run, const wire::JobDrainedT& total) const {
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

NodeDescriber ResultBuilder::make_node_describer() const {
  return std::bind_front(&ResultBuilder::describe_nodes, this);
}

std::vector<std::string> ResultBuilder::get_host_names(const IndexSet& nodes) const {
  std::vector<std::string> hosts;
  for (const NodeIndex node : nodes.to_vector()) hosts.push_back(ports_.get_host_name(node));
  return hosts;
}

std::string ResultBuilder::describe_nodes(const IndexSet& nodes) const {
  return fmt::format("{} (node{} {})",
                     format_host_ranges(get_host_names(nodes), kMaxHostRangeCount),
                     nodes.size() == 1 ? "" : "s", nodes.to_short_string());
}

}  // namespace banyan
