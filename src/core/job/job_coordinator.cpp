#include "core/job/job_coordinator.hpp"

#include <fmt/format.h>

#include <array>
#include <csignal>

#include "core/base/host_list_encoding.hpp"
#include "core/heartbeat/timing.hpp"
#include "wire/broadcast_generated.h"

namespace banyan {
namespace {

// After LaunchTimedOut, how long the late nodes have to name themselves.
constexpr std::chrono::seconds kDiagnosisTimeout{1};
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

void reduce_time_limit(wire::JobSpecT& spec, Duration elapsed) {
  if (spec.time_limit_ms == 0) return;
  spec.time_limit_ms -=
      std::min<uint64_t>(elapsed / std::chrono::milliseconds(1), spec.time_limit_ms - 1);
}

JobCoordinator::JobCoordinator(ControlTree& tree, JobTable& job_table, Ports ports)
    : tree_(tree), job_table_(job_table), ports_(std::move(ports)) {
  add_vote_handlers();
  add_report_handlers();
  tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    // handle_lost_nodes may erase the run.
    for (auto entry = runs_.begin(); entry != runs_.end();) {
      handle_lost_nodes((entry++)->second, newly_dead_nodes);
    }
  });
}

void JobCoordinator::add_vote_handlers() {
  tree_.reducer.set_merge_function<wire::JobPreparedT>(&merge_prepared_votes);
  tree_.reducer.set_merge_function<wire::JobDrainedT>(&merge_drained_votes);
  auto& votes = tree_.reducer.get_dispatcher();
  votes.add_handler<wire::JobPrepared>([this](const VoteKey& key, const wire::JobPrepared& total) {
    if (Run* run = find_run(key.job_id)) run->rendezvous_port = total.rendezvous_port();
    ports_.run_before_start(key.job_id,
                            std::bind_front(&JobCoordinator::start_ranks, this, key.job_id,
                                            tree_.mesh.get_scheduler().get_time()));
  });
  votes.add_handler<wire::JobStarted>([this](const VoteKey& key, const wire::JobStarted&) {
    Run* run = find_run(key.job_id);
    if (run == nullptr || run->phase != Phase::kStarting) return;
    run->phase = Phase::kRunning;
    run->result.has_started = true;
    save_record(*run);
    run->deadline_timer.cancel();
    report_phase(key.job_id, wire::Phase::Started);
    if (is_spawned(run->job.spec)) send_spawn_result(*run, {});
    pass_failure_to_parent(*run, /*ends_parent=*/false);
  });
  votes.add_handler<wire::RanksExited>([this](const VoteKey& key, const wire::RanksExited&) {
    if (const Run* run = find_run(key.job_id)) {
      ports_.on_ranks_exited(
          key.job_id, run->failures.empty() ? IndexSet()
                                            : IndexSet::from_wire(run->failures.get_cause().nodes));
    }
  });
  votes.add_handler<wire::SyncPointReached>(
      [this](const VoteKey& key, const wire::SyncPointReached&) {
        if (Run* run = find_run(key.job_id)) run->sync_points.handle_result(key);
      });
  votes.add_handler<wire::FailureAcknowledged>(
      [this](const VoteKey& key, const wire::FailureAcknowledged&) {
        if (Run* run = find_run(key.job_id)) run->failures.acknowledge_failure();
      });
  votes.add_handler<wire::JobDrainedT>([this](const VoteKey& key, const wire::JobDrainedT& total) {
    Run* run = find_run(key.job_id);
    if (run == nullptr) return;
    record_usage(*run, total);
    if (!total.has_unsuccessful_node) withdraw_time_limit(*run);
    finish_job(*run);
  });
}

void JobCoordinator::start_ranks(JobId job_id, TimePoint prepared_time) {
  Run* run = find_run(job_id);
  if (run == nullptr || !run->awaits_prepared_vote() || !run->failures.empty()) return;
  run->phase = Phase::kStarting;
  run->preparation_time = prepared_time - run->creation_time;
  run->failures.set_sync_point(/*id=*/0, prepared_time);
  save_record(*run);
  // Either all nodes of a job start or none, which needs no agreement if it has only one.
  const IndexSet& nodes = run->job.map.get_all_nodes();
  tree_.announcer.announce_frame(
      nodes, make_frame(wire::StartJobT{.job_id = job_id, .rendezvous_port = run->rendezvous_port}),
      nodes.size() == 1 ? Durability::kDurableWithNextCommit : Durability::kDurableInGroupCommit);
  run->sync_points.start_series(run->preparation_time);
  if (!std::exchange(has_prepared_job_, true)) ports_.on_job_prepared();
  report_phase(job_id, wire::Phase::Prepared);
}

void JobCoordinator::add_report_handlers() {
  tree_.reporter.set_save_handler([this] { save_failures(); });
  auto& reports = tree_.reporter.get_dispatcher();
  reports.add_handler<wire::RanksFailedT>(std::bind_front(&JobCoordinator::handle_failures, this));
  reports.add_handler<wire::FailureAgeT>(
      std::bind_front(&JobCoordinator::handle_failure_age, this));
  reports.add_handler<wire::CoreDumpPendingT>(
      [this](NodeIndex, const wire::CoreDumpPendingT& report) {
        Run* run = find_run(report.job_id);
        if (run == nullptr) return;
        run->has_recent_core_dump = true;
        if (run->slow_end_timer.is_pending()) report_slow_end(*run);
        const bool is_overdue = run->is_end_requested && !run->core_dump_timer.is_pending();
        if (is_overdue && run->end_signal_number != SIGKILL) end_job(*run, SIGKILL);
      });
  reports.add_handler<wire::FileOutputPendingT>(
      [this](NodeIndex origin, const wire::FileOutputPendingT& report) {
        if (Run* run = find_run(report.job_id)) run->nodes_with_file_output.insert(origin);
      });
  reports.add_handler<wire::RanksFinishedT>([this](NodeIndex, const wire::RanksFinishedT& report) {
    Run* run = find_run(report.job_id);
    if (run == nullptr) return;
    job_table_.add_finished_ranks(report.job_id,
                                  IndexSet::from_wire(report.ranks) - run->job.dead_ranks);
    run->has_unsaved_failures = true;
  });
  reports.add_handler<wire::AbortPendingT>([this](NodeIndex, const wire::AbortPendingT& report) {
    Run* run = find_run(report.job_id);
    if (run == nullptr || std::exchange(run->has_pending_abort, true)) return;
    tree_.announcer.announce_frame(run->job.map.get_all_nodes(), make_frame(report),
                                   Durability::kTransient);
  });
  reports.add_handler<wire::AbortJobT>([this](NodeIndex origin, const wire::AbortJobT& request) {
    handle_node_error(origin, request);
  });
  reports.add_handler<wire::NodeExited>([this](NodeIndex, const wire::NodeExited& report) {
    if (tree_.mesh.get_all_nodes().contains(report.node())) confirm_exit(report.node());
  });
  reports.add_handler<wire::JobRefusedT>(std::bind_front(&JobCoordinator::handle_refusal, this));
  reports.add_handler<wire::WarningT>([this](NodeIndex origin, const wire::WarningT& warning) {
    if (Run* run = find_run(warning.job_id)) {
      add_warning(*run, warning.text, IndexSet::from_indexes({origin}));
    }
  });
  const auto forward_to_launcher = [this](const auto& message) {
    if (runs_.contains(message.job_id)) {
      ports_.send_to_launcher(message.job_id, make_frame(message));
    }
  };
  tree_.mesh.get_dispatcher().add_handler<wire::InputConsumedT>(
      [=](const Sender&, const wire::InputConsumedT& message) { forward_to_launcher(message); });
  tree_.mesh.get_dispatcher().add_handler<wire::FilePartRequestT>(
      [=](const Sender&, const wire::FilePartRequestT& request) { forward_to_launcher(request); });
  reports.add_handler<wire::NodeSpan>(
      [this](NodeIndex, const wire::NodeSpan& span, const Frame& frame) {
        ports_.send_to_launcher(span.job_id(), frame);
      });
  reports.add_handler<wire::RankOutput>(
      [this](NodeIndex, const wire::RankOutput& output, const Frame& frame) {
        Run* run = find_run(output.job_id());
        if (run == nullptr) return;
        run->has_recent_output = true;
        send_to_launcher(*run, frame);
      });
  reports.add_handler<wire::SpawnReceiptT>(
      [this](NodeIndex, const wire::SpawnReceiptT& receipt) { handle_spawn_receipt(receipt); });
}

JobCoordinator::Run* JobCoordinator::find_run(JobId job_id) {
  const auto entry = runs_.find(job_id);
  return entry == runs_.end() ? nullptr : &entry->second;
}

bool JobCoordinator::is_running(JobId job_id) const {
  const auto entry = runs_.find(job_id);
  return entry != runs_.end() && entry->second.phase == Phase::kRunning;
}

std::string_view JobCoordinator::get_phase_name(JobId job_id) const {
  constexpr std::array kNames{"preparing", "starting", "running", "ending", "finished"};
  const auto entry = runs_.find(job_id);
  return entry == runs_.end() ? "" : kNames.at(static_cast<size_t>(entry->second.phase));
}

void JobCoordinator::announce_frame(const Run& run, const Frame& frame) {
  tree_.announcer.announce_frame(run.job.map.get_all_nodes(), frame);
}

// A new root repeats it, so the log needs no copy. It still waits for the commit of the record.
void JobCoordinator::announce_spec(const Run& run, const wire::JobSpecT& spec) {
  tree_.announcer.announce_frame(run.job.map.get_all_nodes(), make_frame(spec),
                                 Durability::kTransient);
}

void JobCoordinator::report_phase(JobId job_id, wire::Phase phase, std::string fence_label) const {
  ports_.send_to_launcher(
      job_id, make_frame(wire::PhaseEndedT{
                  .job_id = job_id, .phase = phase, .fence_label = std::move(fence_label)}));
}

wire::FailureTime JobCoordinator::make_failure_time(TimePoint time) const {
  return {tree_.mesh.get_view().get_term(), time.time_since_epoch().count()};
}

void JobCoordinator::submit_job(wire::JobSpecT spec, Duration launch_timeout) {
  const IndexSet nodes = JobMap::from_blocks(spec.map).value_or(JobMap{}).get_all_nodes();
  spec.host_names = encode_host_list(get_host_names(nodes & tree_.mesh.get_all_nodes()));
  // Only the nodes need it.
  std::vector<std::string> environment = std::exchange(spec.environment, {});
  const Job* job = job_table_.add_job(spec);
  if (job == nullptr) {
    ports_.send_to_launcher(
        spec.job_id, make_frame(wire::JobFinishedT{.job_id = spec.job_id,
                                                   .exit_status = kLaunchFailureStatus,
                                                   .reason = "the job map or job id is invalid"}));
    return;
  }
  Run& run = add_run(*job, launch_timeout, /*age=*/{});
  attach_child(run);
  save_record(run);
  spec.environment = std::move(environment);
  spec.shared_rank_count = job->spec.shared_rank_count;
  announce_spec(run, spec);
  handle_lost_nodes(run, tree_.mesh.get_view().dead_nodes);
}

JobCoordinator::Run& JobCoordinator::add_run(const Job& job, Duration launch_timeout,
                                             Duration age) {
  Run& run = runs_.try_emplace(job.id, job, tree_, tree_.mesh.get_scheduler()).first->second;
  run.creation_time = tree_.mesh.get_scheduler().get_time() - age;
  run.launch_timeout = launch_timeout;
  if (tree_.mesh.get_node_table().is_resident()) run.baseline = ports_.get_statistics();
  run.deadline_timer.start(launch_timeout, [this, &run] { handle_launch_timeout(run); });
  if (job.spec.time_limit_ms != 0) {
    const Duration time_limit = std::chrono::milliseconds(job.spec.time_limit_ms);
    run.time_limit_timer.start(time_limit - std::min(age, time_limit),
                               [this, &run] { handle_time_limit(run); });
  }
  return run;
}

void JobCoordinator::signal_job(const wire::SignalJobT& request) {
  const Run* run = find_run(request.job_id);
  if (run == nullptr) return;
  announce_frame(*run, make_frame(request));
  const bool stops_ranks = request.signal_number == SIGSTOP || request.signal_number == SIGTSTP;
  for (const Run* child : list_children(*run)) {
    // A child with a launcher gets the signal from that process, which is one of its parent's,
    // unless the signal stops or continues the process.
    const bool is_forwarded = !is_spawned(child->job.spec) && request.signal_number != SIGSTOP &&
                              request.signal_number != SIGCONT;
    if (is_forwarded || (child->phase == Phase::kEnding && stops_ranks)) continue;
    signal_job({.job_id = child->job.id,
                .signal_number = request.signal_number,
                .request_id = request.request_id});
  }
}

void JobCoordinator::send_input(JobId job_id, const Frame& frame) {
  if (const Run* run = find_run(job_id)) {
    tree_.mesh.send_frame(run->job.map.get_node(0), Channel::kMessage, frame);
  }
}

void JobCoordinator::abort_job(const wire::AbortJobT& request) {
  Run* run = find_run(request.job_id);
  if (run == nullptr) return;
  limit_core_dumps(*run);
  add_root_failure(*run, {.kind = wire::FailureKind::Request,
                          .exit_status = request.exit_status,
                          .text = request.reason,
                          .ends_job = true});
  end_job(*run, request.signal_number);
}

// The nodes' own SIGKILL after the kill timeout spares core dumps.
void JobCoordinator::limit_core_dumps(Run& run) {
  if (std::exchange(run.is_end_requested, true)) return;
  for (Run* child : list_children(run)) limit_core_dumps(*child);
  if (run.phase == Phase::kEnding) save_record(run);  // in earlier phases, end_job saves it
  run.core_dump_timer.start(get_kill_timeout(run), [this, &run] {
    if (run.has_recent_core_dump) end_job(run, SIGKILL);
  });
}

void JobCoordinator::set_output_paused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) == is_paused) return;
  for (auto& [job_id, run] : runs_) run.has_recent_output = true;
  tree_.reporter.set_output_paused(is_paused);
}

void JobCoordinator::handle_lost_nodes(Run& run, const IndexSet& newly_dead_nodes) {
  if (is_spawned(run.job.spec) && newly_dead_nodes.contains(run.job.spec.child->parent_node)) {
    withdraw_orphaned_child(run);
    withdraw_unclaimed_child(run);
  }
  const IndexSet lost_nodes = newly_dead_nodes & run.job.map.get_all_nodes();
  if (lost_nodes.empty()) return;
  run.result.may_have_live_ranks |= run.phase != Phase::kPreparing;
  if (run.phase != Phase::kPreparing) wait_for_leases(run, lost_nodes - exited_nodes_);
  if (run.phase == Phase::kPreparing && run.failures.empty() && is_spawned(run.job.spec)) {
    for (const NodeIndex node : lost_nodes.to_vector()) {
      run.family.rank_limits.emplace_back(node, 0);
    }
  }
  const bool is_launching = run.phase < Phase::kRunning;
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
    failures.add_loss(loss, now, ports_.find_last_answer_time(new_nodes),
                      is_silent ? std::optional(silence_time) : std::nullopt);
  }
  apply_failure(run, loss, is_first);
  if (!is_first && !new_nodes.empty()) save_record(run);
  if (loss.ends_job) run.due_signal_number = SIGTERM;
  end_failed_job_if_due(run);
  announce_deaths(run);
  if (tree_.mesh.get_view().dead_nodes.contains(run.job.map.get_all_nodes())) finish_job(run);
}

// The job's result must not precede the end of its ranks, which could overwrite a rerun's files.
void JobCoordinator::wait_for_leases(Run& run, const IndexSet& lost_nodes) {
  constexpr std::chrono::milliseconds kKillDuration{500};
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

void JobCoordinator::confirm_exit(NodeIndex node) {
  exited_nodes_.insert(node);
  // finish_job erases the run.
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    Run& run = (entry++)->second;
    if (!run.nodes_without_exit_report.contains(node)) continue;
    run.nodes_without_exit_report.erase(node);
    if (!run.nodes_without_exit_report.empty()) continue;
    run.exit_report_timer.cancel();
    if (run.is_finish_deferred) finish_job(run);
  }
}

// No rank runs, and the node that has refused the job will not vote on its end.
void JobCoordinator::handle_refusal(NodeIndex origin, const wire::JobRefusedT& refusal) {
  if (!refusal.is_spawned) ports_.on_refusal(origin, refusal);
  Run* run = find_run(refusal.job_id);
  if (run == nullptr || (!run->awaits_prepared_vote() && run->phase != Phase::kEnding)) return;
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
  finish_job(*run);
}

void JobCoordinator::handle_launch_timeout(Run& run) {
  announce_frame(run, make_frame(wire::LaunchTimedOutT{.job_id = run.job.id}));
  run.deadline_timer.start(kDiagnosisTimeout, [this, &run] {
    const IndexSet suspects = ports_.get_suspects();
    add_root_failure(
        run, {.kind = wire::FailureKind::LaunchTimeout,
              .exit_status = kLaunchFailureStatus,
              .text = "the launch timeout expired" +
                      (suspects.empty() ? "" : ": no response from " + describe_nodes(suspects)),
              .nodes = suspects.to_wire(),
              .ends_job = true});
    end_job(run, SIGTERM);
  });
}

void JobCoordinator::announce_deaths(Run& run) {
  const IndexSet ranks = std::exchange(run.unannounced_dead_ranks, {});
  if (ranks.empty()) return;
  const IndexSet finished_ranks = ranks & run.job.finished_ranks;
  announce_frame(run, make_frame(wire::RanksDiedT{.job_id = run.job.id,
                                                  .ranks = ranks.to_wire(),
                                                  .finished_ranks = finished_ranks.to_wire()}));
  job_table_.add_dead_ranks(run.job.id, ranks, finished_ranks);
  run.death_timer.start(get_death_batch_interval(run.job), [this, &run] { announce_deaths(run); });
}

void JobCoordinator::end_job(Run& run, int signal_number) {
  if (std::exchange(run.phase, Phase::kEnding) == Phase::kEnding && signal_number != SIGKILL) {
    return;
  }
  run.end_signal_number = signal_number;
  save_record(run);
  const auto kill_timeout = get_kill_timeout(run);
  announce_frame(run, make_frame(wire::EndJobT{
                          .job_id = run.job.id,
                          .signal_number = signal_number,
                          .kill_timeout_ms = static_cast<uint64_t>(kill_timeout.count())}));
  start_end_timeout(run, signal_number == SIGKILL ? kTerminationGracePeriod : kill_timeout);
  run.slow_end_timer.start_unless_pending(kSlowEndDelay, [this, &run] { report_slow_end(run); });
  end_children(run.job.id, signal_number);
  pass_failure_to_parent(run, /*ends_parent=*/true);
}

// No rank may remain 30 s after a failed launch, whatever the job's own timeout is.
std::chrono::milliseconds JobCoordinator::get_kill_timeout(const Run& run) const {
  const std::chrono::milliseconds timeout(run.job.spec.kill_timeout_ms);
  if (run.is_end_requested || make_result(run).has_started) return timeout;
  return std::min<std::chrono::milliseconds>(timeout, kTerminationGracePeriod);
}

// The wrapper of a dead program may be saving results, and its exit has the status. So a failure
// ends the job only once no such exit is pending. A lost node must not hang the job, and ends that.
void JobCoordinator::end_failed_job_if_due(Run& run) {
  const bool is_deferred = !run.nodes_with_pending_exit.empty() && run.phase != Phase::kEnding &&
                           run.get_lost_nodes().empty();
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

void JobCoordinator::start_end_timeout(Run& run, Duration kill_timeout) {
  run.has_recent_output = false;
  run.has_recent_core_dump = false;
  run.nodes_with_file_output = {};
  run.deadline_timer.start(kill_timeout + kEndTimeout, [this, &run] {
    const bool has_file_output = !run.nodes_with_file_output.empty();
    if (is_output_paused_ || run.has_recent_output ||
        ((run.has_recent_core_dump || has_file_output) && !run.is_end_requested) ||
        (!run.is_output_discarded && ports_.is_output_pending(get_owner_id(run.job)))) {
      start_end_timeout(run, kTerminationGracePeriod);
      return;
    }
    if (has_file_output) add_warning(run, kBlockedOutputWarning, run.nodes_with_file_output);
    run.result.may_have_live_ranks |= !run.is_finish_deferred;
    finish_job(run);
  });
}

void JobCoordinator::finish_job(Run& run) {
  announce_deaths(run);  // for the jobs that watch this one
  run.is_finish_deferred = run.lease_timer.is_pending() || run.exit_report_timer.is_pending() ||
                           !run.family.child_ids.empty();
  if (run.is_finish_deferred) {
    // Its steps end with its script.
    if (run.job.spec.reserves_slots) ports_.on_ranks_exited(run.job.id, {});
    // With FailurePolicy::Auto, only a node with a live rank ends the job after a node's loss. None
    // is left, and a child may be waiting for a connection to a lost rank.
    const IndexSet lost_ranks = run.failed_ranks & run.job.map.get_ranks(run.get_lost_nodes());
    if (!lost_ranks.empty() && !continues_after_deaths(run.job.spec)) end_children(run.job.id);
    return;
  }
  send_warnings(run);
  const bool is_cut_short =
      std::exchange(run.phase, Phase::kFinished) == Phase::kEnding || !has_survivors(run);
  pass_failure_to_parent(run, /*ends_parent=*/is_cut_short);
  wire::JobFinishedT result = make_result(run);
  result.root = subtract_baseline(ports_.get_statistics(), run.baseline);
  result.node_count = run.job.map.get_all_nodes().size();
  result.rank_count = run.job.map.get_rank_count();
  wire::JobDrainedT total{.totals = result.totals};
  merge_drained_votes(total, {.totals = result.root});
  result.totals = total.totals;
  tree_.announcer.announce_frame(run.job.map.get_all_nodes(),
                                 make_frame(wire::RemoveJobT{.job_id = result.job_id}),
                                 Durability::kDurableInGroupCommit);
  detach_child(run, result);
  const auto spawned_spec = is_spawned(run.job.spec) ? std::optional(run.job.spec) : std::nullopt;
  runs_.erase(result.job_id);
  job_table_.remove_job(result.job_id);
  tree_.reducer.retire_job(result.job_id);
  if (spawned_spec) {
    ports_.on_spawned_job_finished(*spawned_spec, result);
  } else {
    ports_.send_to_launcher(result.job_id, make_frame(result));
  }
  erase_record(result.job_id);
}

}  // namespace banyan
