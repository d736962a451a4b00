#include "core/coordinator/failure_handler.hpp"

#include <csignal>

#include "core/heartbeat/timing.hpp"

namespace banyan {
namespace {

// After LaunchTimedOut, how long the late nodes have to name themselves.
constexpr std::chrono::seconds kDiagnosisTimeout{1};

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

void FailureHandler::add_root_failure(JobRun& run, const wire::FailureT& failure) {
  const bool is_first = run.failures.empty();
  run.failures.add_root_failure(failure, tree_.mesh.get_scheduler().get_time());
  if (run.phase != RunPhase::kEnding) run.failures.set_end_trigger(failure);
  apply_failure(run, failure, is_first);
}

void FailureHandler::add_node_failure(JobRun& run, NodeIndex origin,
                                      const wire::FailureT& failure) {
  const bool is_first = run.failures.empty() && !is_tolerated(run.job.spec, failure);
  run.has_unsaved_failures |= run.select_failures(failure).add_node_failure(
      origin, failure, tree_.reporter.get_report_time(), tree_.mesh.get_scheduler().get_time());
  apply_failure(run, failure, is_first);
}

void FailureHandler::apply_failure(JobRun& run, const wire::FailureT& failure, bool is_first) {
  const IndexSet dead_ranks = IndexSet::from_wire(failure.dead_ranks);
  const IndexSet failed_ranks = dead_ranks - run.job.finished_ranks;
  if (run.phase != RunPhase::kEnding && !run.failed_ranks.contains(failed_ranks)) {
    run.failed_ranks |= failed_ranks;
    run.has_unsaved_failures = true;
  }
  run.unannounced_dead_ranks |= dead_ranks - run.job.dead_ranks;
  if (!failed_ranks.empty()) {
    for (JobRun* child : runs_.list_children(run)) children_.withdraw_orphaned_child(*child);
  }
  if (!is_first) return;
  records_.save_record(run);
  launcher_.report_failure(run.job.id);
  children_.pass_failure_to_parent(run, /*ends_parent=*/false);
}

void FailureHandler::handle_failures(NodeIndex origin, const wire::RanksFailedT& report) {
  JobRun* run = runs_.find_run(report.job_id);
  if (run == nullptr) return;
  const wire::FailureT failure = make_failure(run->job.map, report);
  const bool is_first = run->failures.empty() && !is_tolerated(run->job.spec, failure);
  add_node_failure(*run, origin, failure);
  // On one node, the report is its own acknowledgement.
  if (is_first && run->job.map.get_all_nodes().size() > 1) {
    run->acknowledgement_position = tree_.announcer.announce_with_receipts(
        run->job.map.get_all_nodes(),
        make_frame(wire::AcknowledgeFailureT{.job_id = report.job_id}));
  }
  if (report.ends_job) {
    if (run->phase != RunPhase::kEnding) run->failures.set_end_trigger(failure);
    run->due_signal_number = SIGTERM;
  }
  run->has_unsaved_failures |=
      report.has_pending_exit != run->nodes_with_pending_exit.contains(origin);
  if (report.has_pending_exit) {
    run->nodes_with_pending_exit.insert(origin);
  } else {
    run->nodes_with_pending_exit.erase(origin);
  }
  terminator_.end_failed_job_if_due(*run);
  if (!run->death_timer.is_pending()) terminator_.announce_deaths(*run);
}

void FailureHandler::handle_node_error(NodeIndex origin, const wire::AbortJobT& request) {
  JobRun* run = runs_.find_run(request.job_id);
  if (run == nullptr) return;
  if (request.follows_early_death && is_replaceable_child(run->job.spec) && run->failures.empty()) {
    run->family.is_withdrawn = true;
  }
  const wire::FailureT failure = make_failure(origin, request);
  add_node_failure(*run, origin, failure);
  if (run->phase != RunPhase::kEnding && !request.enforces_failure_policy) {
    run->failures.set_end_trigger(failure);
  }
  if (run->phase != RunPhase::kPreparing ||
      IndexSet::from_wire(run->failures.get_cause().nodes) == run->job.map.get_all_nodes()) {
    run->due_signal_number = request.signal_number;
    terminator_.end_failed_job_if_due(*run);
    return;
  }
  // No rank runs yet, and EndJob would cancel the checks that other nodes have in progress.
  run->deadline_timer.start(kMessageCollectionInterval,
                            [this, run, signal_number = request.signal_number] {
                              terminator_.end_job(*run, signal_number);
                            });
}

void FailureHandler::handle_failure_age(NodeIndex origin, const wire::FailureAgeT& report) {
  JobRun* run = runs_.find_run(report.job_id);
  if (run == nullptr || !(report.failure || report.error)) return;
  const wire::FailureT failure = report.failure ? make_failure(run->job.map, *report.failure)
                                                : make_failure(origin, *report.error);
  JobFailures& failures = run->select_failures(failure);
  if (failures.empty()) return;
  const wire::FailureTime previous_time = failures.get_failure_time();
  failures.add_failure_age(origin, failure, report, tree_.reporter.get_report_time());
  run->has_unsaved_failures |= failures.get_failure_time().time_us() != previous_time.time_us();
}

void FailureHandler::handle_lost_nodes(JobRun& run, const IndexSet& newly_dead_nodes) {
  if (is_spawned(run.job.spec) && newly_dead_nodes.contains(run.job.spec.child->parent_node)) {
    children_.withdraw_orphaned_child(run);
    children_.withdraw_unclaimed_child(run);
  }
  const IndexSet lost_nodes = newly_dead_nodes & run.job.map.get_all_nodes();
  if (lost_nodes.empty()) return;
  run.result.may_have_live_ranks |= run.phase != RunPhase::kPreparing;
  if (run.phase != RunPhase::kPreparing || has_node_output_files(run.job.spec)) {
    terminator_.wait_for_leases(run, lost_nodes);
  }
  if (run.phase == RunPhase::kPreparing && run.failures.empty() && is_spawned(run.job.spec)) {
    for (const NodeIndex node : lost_nodes.to_vector()) {
      run.family.rank_limits.emplace_back(node, 0);
    }
  }
  const bool is_launching = run.phase < RunPhase::kRunning;
  const IndexSet new_nodes = lost_nodes - run.get_lost_nodes();  // for a new root
  const wire::FailureT loss{
      .kind = wire::FailureKind::NodeLoss,
      .exit_status = kLaunchFailureStatus,
      .text = is_launching ? " during the launch" : "",
      .nodes = new_nodes.to_wire(),
      .dead_ranks = run.job.map.get_ranks(lost_nodes).to_wire(),
      .ends_job = is_launching || run.job.spec.failure_policy == wire::FailurePolicy::Abort};
  JobFailures& failures = run.select_failures(loss);
  const bool is_first = run.failures.empty() && &failures == &run.failures;
  if (!new_nodes.empty()) {
    const TimePoint now = tree_.mesh.get_scheduler().get_time();
    // The first round that a silent node has missed may have begun before its failure.
    const TimePoint silence_time =
        now - membership::get_failure_timeout(tree_.mesh.get_node_table().is_resident()) +
        membership::kSuspicionTimeout;
    const bool is_silent = ports_.get_unreachable_dead_nodes().contains(new_nodes);
    if (run.acknowledgement_position &&
        tree_.announcer.have_nodes_handled(new_nodes, *run.acknowledgement_position)) {
      run.failures.add_acknowledging_nodes(new_nodes);
    }
    failures.add_loss(loss, now, ports_.find_last_answer_time(new_nodes),
                      is_silent ? std::optional(silence_time) : std::nullopt);
  }
  apply_failure(run, loss, is_first);
  if (!is_first && !new_nodes.empty()) records_.save_record(run);
  if (loss.ends_job) run.due_signal_number = SIGTERM;
  terminator_.end_failed_job_if_due(run);
  terminator_.announce_deaths(run);
  children_.withdraw_unconnected_child(run, lost_nodes);
  if (tree_.mesh.get_view().dead_nodes.contains(run.job.map.get_all_nodes())) {
    terminator_.finish_job(run);
  }
}

// No rank runs, and the node that has refused the job will not vote on its end.
void FailureHandler::handle_refusal(NodeIndex origin, const wire::JobRefusedT& refusal) {
  if (!refusal.is_spawned) ports_.on_refusal(origin, refusal);
  JobRun* run = runs_.find_run(refusal.job_id);
  if (run == nullptr || (!run->awaits_prepared_vote() && run->phase != RunPhase::kEnding)) return;
  // A refusal is the cause only of a run whose job is queued again.
  if (run->failures.empty()) {
    run->result.node_job_capacity = refusal.max_load;
    const uint32_t rank_count = run->job.map.get_ranks(origin).size();
    run->family.rank_limits.emplace_back(origin, std::min(refusal.max_rank_count, rank_count - 1));
    add_node_failure(*run, origin,
                     {.kind = wire::FailureKind::NodeError,
                      .exit_status = kLaunchFailureStatus,
                      .text = refusal.reason,
                      .nodes = IndexSet::from_indexes({origin}).to_wire(),
                      .ends_job = true});
  }
  terminator_.finish_job(*run);
}

void FailureHandler::handle_launch_timeout(JobRun& run) {
  announce_to_run(tree_, run, make_frame(wire::LaunchTimedOutT{.job_id = run.job.id}));
  run.deadline_timer.start(kDiagnosisTimeout, [this, &run] {
    const IndexSet suspects = ports_.get_suspects();
    add_root_failure(
        run,
        {.kind = wire::FailureKind::LaunchTimeout,
         .exit_status = kLaunchFailureStatus,
         .text =
             "the launch timeout expired" +
             (suspects.empty() ? "" : ": no response from " + results_.describe_nodes(suspects)),
         .nodes = suspects.to_wire(),
         .ends_job = true});
    terminator_.end_job(run, SIGTERM);
  });
}

// Every live node's ranks have succeeded in time, and only their votes were late.
void FailureHandler::withdraw_late_end(JobRun& run) {
  if (run.failures.empty() || run.is_output_discarded || !run.get_lost_nodes().empty() ||
      run.result.child_count != 0) {
    return;
  }
  const wire::FailureT cause = run.failures.get_cause();
  const bool is_stop = cause.kind == wire::FailureKind::Request && cause.text == kStopReason &&
                       run.job.spec.is_detached;
  if (cause.kind != wire::FailureKind::TimeLimit && !is_stop) return;
  run.failures.withdraw_failure(wire::FailureKind::TimeLimit);
  if (is_stop) run.failures.withdraw_failure(wire::FailureKind::Request);
  run.result.rank_states.clear();
  run.result.has_started = true;
}

void FailureHandler::handle_time_limit(JobRun& run, const char* reason) {
  run.time_limit_timer.cancel();
  run.attempt_limit_timer.cancel();
  terminator_.limit_core_dumps(run);
  add_root_failure(run, {.kind = wire::FailureKind::TimeLimit,
                         .exit_status = kTimeLimitStatus,
                         .text = reason,
                         .ends_job = true});
  if (!describe_ranks_ || (run.phase != RunPhase::kStarting && run.phase != RunPhase::kRunning)) {
    terminator_.end_job(run, SIGTERM);
    return;
  }
  describe_ranks_(run.job.id, [this, job_id = run.job.id](std::string text) {
    JobRun* described_run = runs_.find_run(job_id);
    if (described_run == nullptr) return;
    described_run->result.rank_states = std::move(text);
    terminator_.end_job(*described_run, SIGTERM);
  });
}

void FailureHandler::abort_job(const wire::AbortJobT& request) {
  JobRun* run = runs_.find_run(request.job_id);
  if (run == nullptr) return;
  const bool ends_ranks = !request.lets_ranks_finish || run->phase < RunPhase::kRunning;
  if (ends_ranks) terminator_.limit_core_dumps(*run);
  add_root_failure(*run, {.kind = wire::FailureKind::Request,
                          .exit_status = request.exit_status,
                          .text = request.reason,
                          .ends_job = true});
  if (ends_ranks) terminator_.end_job(*run, request.signal_number);
}

}  // namespace banyan
