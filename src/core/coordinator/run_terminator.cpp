#include "core/coordinator/run_terminator.hpp"

#include <fmt/format.h>

#include <csignal>

#include "core/heartbeat/timing.hpp"
#include "core/topology/rank_set.hpp"

namespace banyan {
namespace {

// How long to wait for processes that SIGKILL does not end.
constexpr std::chrono::seconds kEndTimeout{10};
// The launcher prints the cause if the result has not followed EndJob after this long, or sooner
// during a core dump.
constexpr std::chrono::seconds kSlowEndDelay{7};
constexpr const char* kBlockedOutputWarning =
    "the job was ended while a write to an output file was blocked; discarding the rest";

// After an announcement, further deaths of ranks are collected for this long. Each announcement
// makes every daemon send the whole dead set to each of its ranks.
Duration get_death_batch_interval(const Job& job) {
  constexpr Duration kMinInterval = std::chrono::milliseconds(50);
  constexpr Duration kMaxInterval = std::chrono::seconds(1);
  constexpr Duration kIntervalPerRange = std::chrono::microseconds(100);
  return std::clamp<Duration>(std::ssize(job.dead_ranks.get_ranges()) * kIntervalPerRange,
                              kMinInterval, kMaxInterval);
}

}  // namespace

// The nodes' own SIGKILL after the kill timeout spares core dumps.
void RunTerminator::limit_core_dumps(JobRun& run) {
  if (std::exchange(run.is_end_requested, true)) return;
  for (JobRun* child : runs_.list_children(run)) limit_core_dumps(*child);
  if (run.phase == RunPhase::kEnding) {
    records_.save_record(run);  // in earlier phases, end_job saves it
  }
  run.core_dump_timer.start(get_kill_timeout(run), [this, &run] {
    if (run.has_recent_core_dump) end_job(run, SIGKILL);
  });
}

// The job's result must not precede the end of its ranks, which could overwrite a rerun's files.
void RunTerminator::wait_for_leases(JobRun& run, const IndexSet& newly_dead_nodes) {
  constexpr std::chrono::milliseconds kKillDuration{500};
  const IndexSet lost_nodes = newly_dead_nodes - exited_nodes_;
  const Duration remaining_lease =
      membership::kLeaseDuration -
      membership::get_failure_timeout(tree_.mesh.get_node_table().is_resident());
  const auto resume_finish = [this, &run] {
    if (run.is_finish_deferred) finish_job(run);
  };
  const IndexSet silent_nodes = lost_nodes & ports_.get_unreachable_dead_nodes();
  if (!silent_nodes.empty()) run.lease_timer.start(remaining_lease + kKillDuration, resume_finish);
  IndexSet refusing_nodes;
  for (const NodeIndex node : (lost_nodes - silent_nodes).to_vector()) {
    if (ports_.needs_exit_report(node)) refusing_nodes.insert(node);
  }
  if (refusing_nodes.empty()) return;
  run.nodes_without_exit_report |= refusing_nodes;
  // These may have renewed their leases just before the declaration.
  run.exit_report_timer.start(membership::kLeaseDuration + kKillDuration, resume_finish);
}

void RunTerminator::confirm_exit(NodeIndex node) {
  exited_nodes_.insert(node);
  // finish_job erases the run.
  for (auto entry = runs_.get_runs().begin(); entry != runs_.get_runs().end();) {
    JobRun& run = (entry++)->second;
    if (!run.nodes_without_exit_report.contains(node)) continue;
    run.nodes_without_exit_report.erase(node);
    if (!run.nodes_without_exit_report.empty()) continue;
    run.exit_report_timer.cancel();
    if (run.is_finish_deferred) finish_job(run);
  }
}

void RunTerminator::announce_deaths(JobRun& run) {
  const IndexSet ranks = std::exchange(run.unannounced_dead_ranks, {});
  if (ranks.empty()) return;
  const IndexSet finished_ranks = ranks & run.job.finished_ranks;
  EncodedRankSet encoding = encode_rank_set(ranks, run.job.map, tree_.mesh.get_view().dead_nodes);
  wire::RanksDiedT announcement;
  announcement.job_id = run.job.id;
  announcement.ranks = std::move(encoding.ranks);
  announcement.finished_ranks = finished_ranks.to_wire();
  announcement.lost_nodes = std::move(encoding.nodes);
  announce_to_run(tree_, run, make_frame(announcement));
  tree_.announcer.expedite_last_announcement();
  job_table_.add_dead_ranks(run.job.id, ranks, finished_ranks);
  run.death_timer.start(get_death_batch_interval(run.job), [this, &run] { announce_deaths(run); });
}

void RunTerminator::end_job(JobRun& run, int signal_number) {
  if (std::exchange(run.phase, RunPhase::kEnding) == RunPhase::kEnding &&
      signal_number != SIGKILL) {
    return;
  }
  run.end_signal_number = signal_number;
  records_.save_record(run);
  const auto kill_timeout = get_kill_timeout(run);
  announce_to_run(
      tree_, run,
      make_frame(wire::EndJobT{.job_id = run.job.id,
                               .signal_number = signal_number,
                               .kill_timeout_ms = static_cast<uint64_t>(kill_timeout.count())}));
  start_end_timeout(run, signal_number == SIGKILL ? kTerminationGracePeriod : kill_timeout);
  run.slow_end_timer.start_unless_pending(kSlowEndDelay,
                                          [this, &run] { launcher_.report_slow_end(run); });
  children_.end_children(run.job.id, signal_number);
  children_.pass_failure_to_parent(run, /*ends_parent=*/true);
}

// No rank may remain 30 s after a failed launch, whatever the job's own timeout is.
std::chrono::milliseconds RunTerminator::get_kill_timeout(const JobRun& run) const {
  const std::chrono::milliseconds timeout(run.job.spec.kill_timeout_ms);
  if (run.is_end_requested || results_.make_result(run).has_started) return timeout;
  return std::min<std::chrono::milliseconds>(timeout, kTerminationGracePeriod);
}

// The wrapper of a dead program may be saving results, and its exit has the status. So a failure
// ends the job only once no such exit is pending. Neither a lost node nor that wrapper may hang the
// job's other ranks, so the loss ends the deferral, and so does the filter timeout.
void RunTerminator::end_failed_job_if_due(JobRun& run) {
  if (run.nodes_with_pending_exit.empty()) run.has_deferral_expired = false;
  const bool is_deferred = !run.nodes_with_pending_exit.empty() && run.phase != RunPhase::kEnding &&
                           run.get_lost_nodes().empty() && !run.has_deferral_expired;
  const bool may_end_job =
      run.due_signal_number || run.job.spec.failure_policy == wire::FailurePolicy::Auto;
  if (is_deferred && may_end_job && !run.is_suspended) {
    run.deferral_timer.start_unless_pending(
        std::chrono::milliseconds(run.job.spec.filter_timeout_ms),
        [this, &run] { handle_deferral_timeout(run); });
  } else {
    run.deferral_timer.cancel();
  }
  if (std::exchange(run.is_end_deferred, is_deferred) != is_deferred) {
    tree_.announcer.announce_frame(
        run.job.map.get_all_nodes(),
        make_frame(wire::DeferEndT{.job_id = run.job.id, .is_deferred = is_deferred}),
        Durability::kTransient);
  }
  if (run.due_signal_number && !is_deferred) {
    end_job(run, *std::exchange(run.due_signal_number, {}));
  }
}

void RunTerminator::handle_deferral_timeout(JobRun& run) {
  const bool delays_nobody =
      !run.has_pending_abort &&
      (run.failed_ranks | run.job.finished_ranks).contains(run.job.map.get_all_ranks());
  if (run.phase == RunPhase::kEnding || delays_nobody) return;
  run.has_deferral_expired = true;
  launcher_.add_warning(
      run,
      fmt::format("the job no longer waits for the script of a rank whose program has died, after "
                  "{} s (--filter-timeout)",
                  static_cast<double>(run.job.spec.filter_timeout_ms) / 1000),
      run.nodes_with_pending_exit);
  end_failed_job_if_due(run);
}

void RunTerminator::set_suspended(JobRun& run, bool is_suspended) {
  run.is_suspended = is_suspended;
  run.deferral_timer.cancel();
  if (run.is_end_deferred) end_failed_job_if_due(run);
}

void RunTerminator::start_end_timeout(JobRun& run, Duration kill_timeout) {
  run.has_recent_output = false;
  run.has_recent_core_dump = false;
  run.nodes_with_file_output = {};
  run.deadline_timer.start(kill_timeout + kEndTimeout, [this, &run] {
    const bool has_file_output = !run.nodes_with_file_output.empty();
    if (output_.is_output_paused() || run.has_recent_output ||
        ((run.has_recent_core_dump || has_file_output) && !run.is_end_requested) ||
        (!run.is_output_discarded && ports_.is_output_pending(get_owner_id(run.job)))) {
      start_end_timeout(run, kTerminationGracePeriod);
      return;
    }
    if (has_file_output) {
      launcher_.add_warning(run, kBlockedOutputWarning, run.nodes_with_file_output);
    }
    run.result.may_have_live_ranks |= !run.is_finish_deferred;
    finish_job(run);
  });
}

void RunTerminator::finish_job(JobRun& run) {
  announce_deaths(run);  // for the jobs that watch this one
  run.is_finish_deferred = run.lease_timer.is_pending() || run.exit_report_timer.is_pending() ||
                           !run.family.child_ids.empty();
  if (run.is_finish_deferred) {
    // Its steps end with its script.
    if (run.job.spec.reserves_slots) ports_.on_ranks_exited(run.job.id, std::nullopt);
    // With FailurePolicy::Auto, only a node with a live rank ends the job after a node's loss. None
    // is left, and a child may be waiting for a connection to a lost rank.
    const IndexSet lost_ranks = run.failed_ranks & run.job.map.get_ranks(run.get_lost_nodes());
    if (!lost_ranks.empty() && !continues_after_deaths(run.job.spec)) {
      children_.end_children(run.job.id);
    }
    return;
  }
  launcher_.send_warnings(run);
  const bool is_cut_short =
      std::exchange(run.phase, RunPhase::kFinished) == RunPhase::kEnding || !run.has_survivors();
  children_.pass_failure_to_parent(run, /*ends_parent=*/is_cut_short);
  wire::JobFinishedT result = results_.make_result(run);
  result.root = subtract_baseline(ports_.get_statistics(), run.baseline);
  result.node_count = run.job.map.get_all_nodes().size();
  result.rank_count = run.job.map.get_rank_count();
  wire::JobDrainedT total{.totals = result.totals};
  merge_drained_votes(total, {.totals = result.root});
  result.totals = total.totals;
  tree_.announcer.announce_frame(run.job.map.get_all_nodes(),
                                 make_frame(wire::RemoveJobT{.job_id = result.job_id}),
                                 Durability::kDurableInGroupCommit);
  children_.detach_child(run, result);
  const auto spawned_spec = is_spawned(run.job.spec) ? std::optional(run.job.spec) : std::nullopt;
  runs_.remove_run(result.job_id);
  job_table_.remove_job(result.job_id);
  tree_.reducer.retire_job(result.job_id);
  if (spawned_spec) {
    ports_.on_spawned_job_finished(*spawned_spec, result);
  } else {
    ports_.send_to_launcher(result.job_id, make_frame(result));
  }
  records_.erase_record(result.job_id);
}

}  // namespace banyan
