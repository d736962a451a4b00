// The part of JobCoordinator that explains a job's end. Equal messages of many nodes become one
// with a host range.
#include <fmt/format.h>

#include <csignal>

#include "core/base/host_ranges.hpp"
#include "core/job/job_coordinator.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxHostRangeCount = 4;
// Equal messages are collected until none has arrived for this long.
constexpr std::chrono::milliseconds kCollectionInterval{200};
constexpr size_t kMaxWarningCount = 32;
// Below this lead of a failure over the cause, the order of arrival is the better evidence.
constexpr std::chrono::milliseconds kMinReplacementLead{25};
// Allows for two hosts' clock rates that differ by 1,000 ppm.
constexpr int kClockDriftDivisor = 1000;
// Arithmetic on an age up to this cannot overflow.
constexpr Duration kMaxFailureAge = Duration::max() / 4;

}  // namespace

void JobCoordinator::handle_node_error(NodeIndex origin, const wire::AbortJobT& request) {
  Run* run = find_run(request.job_id);
  if (run == nullptr) return;
  if (run->result.exit_status == 0) {
    run->node_error = request.reason;
    record_cause(*run, request.exit_status,
                 format_node_message(IndexSet::from_indexes({origin}), request.reason),
                 IndexSet::from_indexes({origin}), /*dead_ranks=*/{},
                 tree_.reporter.get_report_time());
  } else if (request.is_consequence && run->phase != Phase::kEnding) {
    const std::string prefix = request.reason + ": ";
    run->result.reason.insert(0, prefix);
    if (run->first_loss) run->first_loss->insert(0, prefix);
  }
  if (run->node_error == request.reason) run->nodes_with_error.insert(origin);
  if (run->phase != Phase::kPreparing || run->nodes_with_error == run->job.map.get_all_nodes()) {
    end_job(*run, request.signal_number);
    return;
  }
  // No rank runs yet, and EndJob would cancel the checks that other nodes have in progress.
  run->deadline_timer.start(
      kCollectionInterval,
      [this, run, signal_number = request.signal_number] { end_job(*run, signal_number); });
}

void JobCoordinator::handle_warning(NodeIndex origin, const wire::WarningT& warning) {
  Run* run = find_run(warning.job_id);
  if (run == nullptr || run->sent_warnings.contains(warning.text)) return;
  const size_t mask_count =
      run->job.spec.reports_cpu_masks ? run->job.map.get_all_nodes().size() : 0;
  if (run->sent_warnings.size() >= kMaxWarningCount + mask_count) return;
  run->pending_warnings[warning.text].insert(origin);
  run->warning_timer.start(kCollectionInterval, [this, run] { send_warnings(*run); });
}

void JobCoordinator::send_warnings(Run& run) {
  for (const auto& [text, nodes] : std::exchange(run.pending_warnings, {})) {
    run.sent_warnings.insert(text);
    const wire::WarningT warning{.job_id = run.job.id, .text = format_node_message(nodes, text)};
    ports_.send_to_launcher(run.job.id, make_frame(warning));
  }
}

std::string JobCoordinator::describe_failure(const Run& run,
                                             const wire::RanksFailedT& report) const {
  return fmt::format("rank {} on {} {}", report.rank,
                     describe_nodes(IndexSet::from_indexes({run.job.map.get_node(report.rank)})),
                     report.cause);
}

void JobCoordinator::set_replaceable_cause(Run& run, std::string cause, TimePoint time) {
  run.replaceable_cause = std::move(cause);
  run.replacement_cutoff = time - kMinReplacementLead;
  run.cutoff_offset_us = 0;
}

void JobCoordinator::set_cutoff_offset(Run& run) {
  if (!run.prepared_time || !run.replacement_cutoff) return;
  const Duration offset = std::max(*run.replacement_cutoff - *run.prepared_time, Duration::zero());
  run.cutoff_offset_us = (offset - offset / kClockDriftDivisor).count();
}

void JobCoordinator::handle_failure_age(const wire::FailureAgeT& report) {
  Run* run = find_run(report.job_id);
  if (run == nullptr || run->result.exit_status == 0) return;
  const Duration age(std::min<uint64_t>(report.age_us, kMaxFailureAge.count()));
  const TimePoint time = tree_.reporter.get_report_time() - age;  // an upper bound
  const wire::FailureTime failure_time = make_failure_time(time);
  wire::FailureTime& cause_time = run->result.failure_time;
  const bool is_current_term = cause_time.term() == failure_time.term();
  if (is_current_term && failure_time.time_us() < cause_time.time_us()) {
    cause_time = failure_time;
    run->has_unsaved_failures = true;
  }
  auto& cutoff = run->replacement_cutoff;
  auto& earliest = run->earliest_failure;
  if (report.failure) {
    if (!earliest || time < earliest->time) earliest = TimedFailure{*report.failure, time};
    // The node has measured `age` after cause_repeat_time, so this is a lower bound.
    if (!cutoff && run->cause_repeat_time && report.term == failure_time.term() &&
        run->replaceable_cause == describe_failure(*run, *report.failure)) {
      cutoff = *run->cause_repeat_time - age - age / kClockDriftDivisor - kMinReplacementLead;
    }
    // This failure precedes the cutoff that an earlier root has recorded.
    if (!cutoff && report.failure_offset_us && *report.failure_offset_us < run->cutoff_offset_us) {
      earliest = TimedFailure{*report.failure, time};
      cutoff = time + Duration(std::min<uint64_t>(run->cutoff_offset_us - *report.failure_offset_us,
                                                  kMaxFailureAge.count()));
    }
  }
  if (!cutoff) return;
  if (!earliest || earliest->time > *cutoff) {
    cutoff = std::min(*cutoff, time - kMinReplacementLead);
    return;
  }
  if (!is_current_term) {
    cause_time = {cause_time.term(), cause_time.time_us() - (*cutoff - earliest->time).count()};
  }
  replace_cause(*run, *earliest);
}

void JobCoordinator::replace_cause(Run& run, const TimedFailure& failure) const {
  wire::JobFinishedT& result = run.result;
  const std::string cause = describe_failure(run, failure.report);
  result.reason.resize(result.reason.size() - run.replaceable_cause.value_or("").size());
  result.reason += cause;
  result.exit_status = failure.report.exit_status;
  result.cause_nodes =
      IndexSet::from_indexes({run.job.map.get_node(failure.report.rank)}).to_wire();
  result.rank_states.clear();
  result.has_started = true;
  run.failed_ranks |= IndexSet::from_wire(failure.report.dead_ranks);
  run.first_loss.reset();
  run.has_unsaved_failures = true;
  set_replaceable_cause(run, cause, failure.time);
}

// Every live node's ranks have succeeded in time, and only their votes were late.
void JobCoordinator::withdraw_time_limit(Run& run) const {
  wire::JobFinishedT& result = run.result;
  if (result.reason != kTimeLimitReason || run.is_output_discarded ||
      !(tree_.mesh.get_view().dead_nodes & run.job.map.get_all_nodes()).empty()) {
    return;
  }
  run.replaceable_cause.reset();
  run.replacement_cutoff.reset();
  run.cutoff_offset_us = 0;
  result.exit_status = 0;
  result.reason.clear();
  result.rank_states.clear();
  result.failure_time = {};
  result.has_started = true;
}

void JobCoordinator::handle_time_limit(Run& run) {
  limit_core_dumps(run);
  if (run.result.exit_status == 0) {
    set_replaceable_cause(run, kTimeLimitReason, tree_.mesh.get_scheduler().get_time());
    set_cutoff_offset(run);
  }
  record_cause(run, kTimeLimitStatus, kTimeLimitReason);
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

void JobCoordinator::finish_diagnostics(Run& run) {
  send_warnings(run);
  if (run.node_error) {
    run.result.reason = format_node_message(run.nodes_with_error, *run.node_error);
    run.result.cause_nodes = run.nodes_with_error.to_wire();
  }
  // A detached job has no launcher to print the warning.
  if (run.job.spec.is_detached && run.result.exit_status != 0 &&
      run.sent_warnings.contains(kBlockedOutputWarning)) {
    run.result.reason +=
        "; " + format_node_message(run.nodes_with_file_output, kBlockedOutputWarning);
  }
}

std::string JobCoordinator::describe_loss(const Run& run, const IndexSet& nodes) const {
  const IndexSet ranks = run.job.map.get_ranks(nodes);
  return fmt::format("{} with rank{} {}", describe_nodes(nodes), ranks.size() == 1 ? "" : "s",
                     ranks.to_string());
}

std::string JobCoordinator::format_node_message(const IndexSet& nodes,
                                                std::string_view text) const {
  return fmt::format("{}: {}", describe_nodes(nodes), text);
}

std::vector<std::string> JobCoordinator::get_host_names(const IndexSet& nodes) const {
  std::vector<std::string> hosts;
  for (const NodeIndex node : nodes.to_vector()) hosts.push_back(ports_.get_host_name(node));
  return hosts;
}

std::string JobCoordinator::describe_nodes(const IndexSet& nodes) const {
  return fmt::format("{} (node{} {})",
                     format_host_ranges(get_host_names(nodes), kMaxHostRangeCount),
                     nodes.size() == 1 ? "" : "s", nodes.to_string());
}

}  // namespace banyan
