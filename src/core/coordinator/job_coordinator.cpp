#include "core/coordinator/job_coordinator.hpp"

#include <array>
#include <csignal>

#include "core/base/host_list_encoding.hpp"
#include "wire/broadcast_generated.h"
#include "wire/stream_generated.h"

namespace banyan {

void reduce_time_limit(wire::JobSpecT& spec, Duration elapsed) {
  if (spec.time_limit_ms == 0) return;
  spec.time_limit_ms -=
      std::min<uint64_t>(elapsed / std::chrono::milliseconds(1), spec.time_limit_ms - 1);
}

JobCoordinator::JobCoordinator(ControlTree& tree, JobTable& job_table, Ports ports)
    : tree_(tree), job_table_(job_table), ports_(std::move(ports)) {
  add_vote_handlers();
  add_report_handlers();
  add_forwarding_handlers();
  tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    // handle_lost_nodes may erase the run.
    for (auto entry = runs_.get_runs().begin(); entry != runs_.get_runs().end();) {
      failure_handler_.handle_lost_nodes((entry++)->second, newly_dead_nodes);
    }
  });
}

ChildJobs::Ports JobCoordinator::make_child_ports() {
  return {
      .submit_job = std::bind_front(&JobCoordinator::submit_job, this),
      .add_root_failure = std::bind_front(&FailureHandler::add_root_failure, &failure_handler_),
      .apply_failure = std::bind_front(&FailureHandler::apply_failure, &failure_handler_),
      .end_job = std::bind_front(&RunTerminator::end_job, &terminator_),
      .end_failed_job_if_due = std::bind_front(&RunTerminator::end_failed_job_if_due, &terminator_),
      .finish_job = std::bind_front(&RunTerminator::finish_job, &terminator_)};
}

void JobCoordinator::add_vote_handlers() {
  tree_.reducer.set_merge_function<wire::JobPreparedT>(&merge_prepared_votes);
  tree_.reducer.set_merge_function<wire::JobDrainedT>(&merge_drained_votes);
  auto& votes = tree_.reducer.get_dispatcher();
  votes.add_handler<wire::JobPrepared>([this](const VoteKey& key, const wire::JobPrepared& total) {
    JobRun* run = runs_.find_run(key.job_id);
    if (run == nullptr) return;
    run->rendezvous_port = total.rendezvous_port();
    handle_prepared_vote(*run);
  });
  votes.add_handler<wire::JobStarted>([this](const VoteKey& key, const wire::JobStarted&) {
    JobRun* run = runs_.find_run(key.job_id);
    if (run == nullptr || run->phase != RunPhase::kStarting) return;
    run->phase = RunPhase::kRunning;
    run->result.has_started = true;
    start_attempt_timer(*run, /*delay=*/{});  // if the previous root has started it
    records_.save_record(*run);
    run->deadline_timer.cancel();
    launcher_.report_phase(key.job_id, wire::Phase::Started);
    if (is_spawned(run->job.spec)) children_.send_spawn_result(*run, {});
    children_.pass_failure_to_parent(*run, /*ends_parent=*/false);
  });
  votes.add_handler<wire::RanksExited>([this](const VoteKey& key, const wire::RanksExited&) {
    if (const JobRun* run = runs_.find_run(key.job_id)) {
      ports_.on_ranks_exited(
          key.job_id, run->failures.empty()
                          ? std::nullopt
                          : std::optional(IndexSet::from_wire(run->failures.get_cause().nodes)));
    }
  });
  votes.add_handler<wire::SyncPointReached>(
      [this](const VoteKey& key, const wire::SyncPointReached&) {
        if (JobRun* run = runs_.find_run(key.job_id)) run->sync_points.handle_result(key);
      });
  votes.add_handler<wire::FailureAcknowledged>(
      [this](const VoteKey& key, const wire::FailureAcknowledged&) {
        if (JobRun* run = runs_.find_run(key.job_id)) run->failures.acknowledge_failure();
      });
  votes.add_handler<wire::JobDrainedT>([this](const VoteKey& key, const wire::JobDrainedT& total) {
    JobRun* run = runs_.find_run(key.job_id);
    if (run == nullptr) return;
    results_.record_usage(*run, total);
    const auto finish_run = [this, job_id = key.job_id,
                             is_successful = !total.has_unsuccessful_node](bool was_signalled) {
      JobRun* drained_run = runs_.find_run(job_id);
      if (drained_run == nullptr) return;
      if (is_successful && !was_signalled) FailureHandler::withdraw_late_end(*drained_run);
      terminator_.finish_job(*drained_run);
    };
    if (run->job.spec.is_detached) {
      ports_.run_before_finish(finish_run);
    } else {
      finish_run(/*was_signalled=*/false);
    }
  });
}

// Each view repeats the vote.
void JobCoordinator::handle_prepared_vote(JobRun& run) {
  // A store that works takes less, and its jobs need no further commit.
  constexpr std::chrono::milliseconds kHoldRecordDelay{100};
  if (!run.awaits_prepared_vote() || !run.failures.empty()) return;
  // The launch timeout is for the nodes, and must not fail a job that waits for the queue store.
  const bool awaits_truncation =
      run.job.spec.awaits_truncation && !is_spawned(run.job.spec) && !run.is_output_truncated;
  if (run.job.spec.is_detached || awaits_truncation) run.deadline_timer.cancel();
  if (run.job.spec.is_detached) {
    run.phase = RunPhase::kPreparing;  // the vote shows that no earlier root has started it
    run.result.is_start_withheld = true;
    if (!run.has_recorded_hold) {
      run.hold_timer.start_unless_pending(kHoldRecordDelay,
                                          [this, &run] { records_.save_record(run); });
    }
  }
  ports_.run_before_start(run.job.id,
                          std::bind_front(&JobCoordinator::start_ranks, this, run.job.id,
                                          tree_.mesh.get_scheduler().get_time()));
}

void JobCoordinator::withdraw_job(const wire::AbortJobT& request) {
  JobRun* run = runs_.find_run(request.job_id);
  if (run == nullptr) return;
  run->result.is_start_withheld |= run->phase == RunPhase::kPreparing;
  failure_handler_.abort_job(request);
}

void JobCoordinator::start_attempt_timer(JobRun& run, Duration delay) {
  if (run.attempt_delay) return;
  run.attempt_delay = delay;
  if (run.job.spec.attempt_time_limit_ms == 0) return;
  const TimePoint deadline =
      run.creation_time + delay + std::chrono::milliseconds(run.job.spec.attempt_time_limit_ms);
  run.attempt_limit_timer.start(
      std::max<Duration>(deadline - tree_.mesh.get_scheduler().get_time(), {}),
      [this, &run] { failure_handler_.handle_time_limit(run, kAttemptTimeLimitReason); });
}

void JobCoordinator::start_ranks(JobId job_id, TimePoint prepared_time) {
  JobRun* run = runs_.find_run(job_id);
  if (run == nullptr || !run->awaits_prepared_vote() || !run->failures.empty()) return;
  if (run->job.spec.awaits_truncation && !is_spawned(run->job.spec) && !run->is_output_truncated) {
    run->truncation_request_time = prepared_time;
    request_truncation(*run);
    return;
  }
  run->phase = RunPhase::kStarting;
  run->result.is_start_withheld = false;
  run->hold_timer.cancel();
  start_attempt_timer(*run, tree_.mesh.get_scheduler().get_time() - run->creation_time);
  run->deadline_timer.start_unless_pending(
      run->launch_timeout, [this, run] { failure_handler_.handle_launch_timeout(*run); });
  run->preparation_time = prepared_time - run->creation_time;
  run->failures.set_sync_point(/*id=*/0, prepared_time);
  records_.save_record(*run);
  // Either all nodes of a job start or none, which needs no agreement if it has only one.
  const IndexSet& nodes = run->job.map.get_all_nodes();
  tree_.announcer.announce_frame(
      nodes, make_frame(wire::StartJobT{.job_id = job_id, .rendezvous_port = run->rendezvous_port}),
      nodes.size() == 1 && !run->has_recorded_hold ? Durability::kDurableWithNextCommit
                                                   : Durability::kDurableInGroupCommit);
  run->sync_points.start_series(run->preparation_time);
  if (!std::exchange(has_prepared_job_, true)) ports_.on_job_prepared();
  launcher_.report_phase(job_id, wire::Phase::Prepared);
}

// The launcher may have no link at the moment.
void JobCoordinator::request_truncation(JobRun& run) {
  constexpr std::chrono::milliseconds kRepeatInterval{250};
  if (!run.awaits_prepared_vote() || !run.failures.empty()) return;
  run.truncation_timer.start(kRepeatInterval, [this, &run] { request_truncation(run); });
  ports_.send_to_launcher(run.job.id, make_frame(wire::TruncationRequestT{.job_id = run.job.id}));
}

void JobCoordinator::confirm_truncation(JobId job_id) {
  JobRun* run = runs_.find_run(job_id);
  if (run == nullptr || std::exchange(run->is_output_truncated, true)) return;
  run->truncation_timer.cancel();
  if (run->truncation_request_time) start_ranks(job_id, *run->truncation_request_time);
}

void JobCoordinator::add_forwarding_handlers() {
  auto& reports = tree_.reporter.get_dispatcher();
  const auto forward_to_launcher = [this](const auto& message) {
    if (runs_.has_run(message.job_id)) {
      ports_.send_to_launcher(message.job_id, make_frame(message));
    }
  };
  tree_.mesh.get_dispatcher().add_handler<wire::InputConsumedT>(
      [=](const Sender&, const wire::InputConsumedT& message) { forward_to_launcher(message); });
  tree_.mesh.get_dispatcher().add_handler<wire::FilePartRequestT>(
      [=](const Sender&, const wire::FilePartRequestT& request) { forward_to_launcher(request); });
  reports.add_handler<wire::BackupLateT>([=, this](NodeIndex, wire::BackupLateT report) {
    report.suspect_node_count = ports_.get_suspects().size();
    report.dead_node_count = tree_.mesh.get_view().dead_nodes.size();
    forward_to_launcher(report);
  });
  reports.add_handler<wire::NodeSpan>(
      [this](NodeIndex, const wire::NodeSpan& span, const Frame& frame) {
        ports_.send_to_launcher(span.job_id(), frame);
      });
}

void JobCoordinator::add_report_handlers() {
  tree_.reporter.set_save_handler([this] { records_.save_failures(); });
  auto& reports = tree_.reporter.get_dispatcher();
  reports.add_handler<wire::RanksFailedT>(
      std::bind_front(&FailureHandler::handle_failures, &failure_handler_));
  reports.add_handler<wire::FailureAgeT>(
      std::bind_front(&FailureHandler::handle_failure_age, &failure_handler_));
  reports.add_handler<wire::CoreDumpPendingT>(
      [this](NodeIndex, const wire::CoreDumpPendingT& report) {
        JobRun* run = runs_.find_run(report.job_id);
        if (run == nullptr) return;
        run->has_recent_core_dump = true;
        if (run->slow_end_timer.is_pending()) launcher_.report_slow_end(*run);
        const bool is_overdue = run->is_end_requested && !run->core_dump_timer.is_pending();
        if (is_overdue && run->end_signal_number != SIGKILL) terminator_.end_job(*run, SIGKILL);
      });
  reports.add_handler<wire::FileOutputPendingT>(
      [this](NodeIndex origin, const wire::FileOutputPendingT& report) {
        if (JobRun* run = runs_.find_run(report.job_id)) run->nodes_with_file_output.insert(origin);
      });
  reports.add_handler<wire::RanksFinishedT>([this](NodeIndex, const wire::RanksFinishedT& report) {
    JobRun* run = runs_.find_run(report.job_id);
    if (run == nullptr) return;
    job_table_.add_finished_ranks(report.job_id,
                                  IndexSet::from_wire(report.ranks) - run->job.dead_ranks);
    run->has_unsaved_failures = true;
  });
  reports.add_handler<wire::AbortPendingT>(
      [this](NodeIndex origin, const wire::AbortPendingT& report) {
        JobRun* run = runs_.find_run(report.job_id);
        if (run == nullptr || std::exchange(run->has_pending_abort, true)) return;
        run->failures.add_pending_abort({.kind = wire::FailureKind::Rank,
                                         .text = describe_abort(report.exit_code, report.message),
                                         .nodes = IndexSet::from_indexes({origin}).to_wire(),
                                         .rank = report.rank},
                                        tree_.reporter.get_report_time());
        tree_.announcer.announce_frame(run->job.map.get_all_nodes(), make_frame(report),
                                       Durability::kTransient);
      });
  reports.add_handler<wire::AbortJobT>([this](NodeIndex origin, const wire::AbortJobT& request) {
    failure_handler_.handle_node_error(origin, request);
  });
  reports.add_handler<wire::NodeExited>([this](NodeIndex, const wire::NodeExited& report) {
    if (tree_.mesh.get_all_nodes().contains(report.node())) terminator_.confirm_exit(report.node());
  });
  reports.add_handler<wire::JobRefusedT>(
      std::bind_front(&FailureHandler::handle_refusal, &failure_handler_));
  reports.add_handler<wire::WarningT>([this](NodeIndex origin, const wire::WarningT& warning) {
    if (JobRun* run = runs_.find_run(warning.job_id)) {
      launcher_.add_warning(*run, warning.text, IndexSet::from_indexes({origin}));
    }
  });
  reports.add_handler<wire::RankOutput>(
      [this](NodeIndex, const wire::RankOutput& output, const Frame& frame) {
        JobRun* run = runs_.find_run(output.job_id());
        if (run == nullptr) return;
        run->has_recent_output = true;
        launcher_.send_to_launcher(*run, frame);
      });
  reports.add_handler<wire::SpawnReceiptT>([this](NodeIndex, const wire::SpawnReceiptT& receipt) {
    children_.handle_spawn_receipt(receipt);
  });
  reports.add_handler<wire::ChildConnectedT>(
      [this](NodeIndex, const wire::ChildConnectedT& report) {
        children_.handle_connection(report.job_id);
      });
}

bool JobCoordinator::is_running(JobId job_id) const {
  const JobRun* run = runs_.find_run(job_id);
  return run != nullptr && run->phase == RunPhase::kRunning;
}

std::string_view JobCoordinator::get_phase_name(JobId job_id) const {
  constexpr std::array kNames{"preparing", "starting", "running", "ending", "finished"};
  const JobRun* run = runs_.find_run(job_id);
  return run == nullptr ? "" : kNames.at(static_cast<size_t>(run->phase));
}

// A new root repeats it, so the log needs no copy. It still waits for the commit of the record.
void JobCoordinator::announce_spec(const JobRun& run, const wire::JobSpecT& spec) {
  tree_.announcer.announce_frame(run.job.map.get_all_nodes(), make_frame(spec),
                                 Durability::kTransient);
}

wire::FailureTime JobCoordinator::make_failure_time(TimePoint time) const {
  return {tree_.mesh.get_view().get_term(), time.time_since_epoch().count()};
}

void JobCoordinator::submit_job(wire::JobSpecT spec, Duration launch_timeout) {
  const IndexSet nodes = JobMap::from_blocks(spec.map).value_or(JobMap{}).get_all_nodes();
  spec.host_names = encode_host_list(results_.get_host_names(nodes & tree_.mesh.get_all_nodes()));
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
  JobRun& run = add_run(*job, launch_timeout, /*age=*/{});
  children_.attach_child(run);
  records_.save_record(run);
  spec.environment = std::move(environment);
  spec.shared_rank_count = job->spec.shared_rank_count;
  announce_spec(run, spec);
  failure_handler_.handle_lost_nodes(run, tree_.mesh.get_view().dead_nodes);
}

JobRun& JobCoordinator::add_run(const Job& job, Duration launch_timeout, Duration age) {
  JobRun& run = runs_.add_run(job, tree_);
  run.creation_time = tree_.mesh.get_scheduler().get_time() - age;
  run.launch_timeout = launch_timeout;
  if (tree_.mesh.get_node_table().is_resident()) run.baseline = ports_.get_statistics();
  run.deadline_timer.start(launch_timeout,
                           [this, &run] { failure_handler_.handle_launch_timeout(run); });
  if (job.spec.time_limit_ms != 0) {
    const Duration time_limit = std::chrono::milliseconds(job.spec.time_limit_ms);
    run.time_limit_timer.start(time_limit - std::min(age, time_limit), [this, &run] {
      failure_handler_.handle_time_limit(run, kTimeLimitReason);
    });
  }
  if (!job.spec.is_detached) start_attempt_timer(run, /*delay=*/{});
  return run;
}

void JobCoordinator::signal_job(const wire::SignalJobT& request) {
  JobRun* run = runs_.find_run(request.job_id);
  if (run == nullptr) return;
  announce_to_run(tree_, *run, make_frame(request));
  if (request.signal_number == SIGSTOP || request.signal_number == SIGCONT) {
    terminator_.set_suspended(*run, request.signal_number == SIGSTOP);
  }
  const bool stops_ranks = request.signal_number == SIGSTOP || request.signal_number == SIGTSTP;
  for (const JobRun* child : runs_.list_children(*run)) {
    // A child with a launcher is a step, to which JobSignals sends all signals but these two.
    const bool is_sent_by_queue = !is_spawned(child->job.spec) &&
                                  request.signal_number != SIGSTOP &&
                                  request.signal_number != SIGCONT;
    if (is_sent_by_queue || (child->phase == RunPhase::kEnding && stops_ranks)) continue;
    signal_job({.job_id = child->job.id,
                .signal_number = request.signal_number,
                .request_id = request.request_id});
  }
}

void JobCoordinator::send_input(JobId job_id, const Frame& frame) {
  if (const JobRun* run = runs_.find_run(job_id)) {
    tree_.mesh.send_frame(run->job.map.get_node(0), Channel::kMessage, frame);
  }
}

void JobCoordinator::restore_jobs() {
  for (const auto& [record, age] : records_.list_records()) restore_job(record, age);
}

void JobCoordinator::restore_job(const wire::JobRecordT& record, Duration age) {
  const Job* job = job_table_.add_job(records_.get_spec(record.job_id), /*is_restored=*/true);
  if (job == nullptr) return;
  JobRun& run = add_run(*job, Duration(record.launch_timeout_us), age);
  records_.restore_state(run, record);
  if (record.attempt_delay_us) start_attempt_timer(run, Duration(*record.attempt_delay_us));
  if (record.is_end_requested) terminator_.limit_core_dumps(run);
  const auto repeat_spec = [&] {
    wire::JobSpecT spec = job->spec;
    spec.environment = ports_.get_environment(get_owner_id(*job));
    spec.host_names = encode_host_list(results_.get_host_names(job->map.get_all_nodes()));
    announce_spec(run, spec);
  };
  switch (RunPhase{record.phase}) {
    case RunPhase::kPreparing:
      repeat_spec();
      if (!run.failures.empty()) {
        terminator_.end_job(run, SIGTERM);
      } else if (job->map.get_all_nodes().size() == 1 && !run.has_recorded_hold) {
        run.phase = RunPhase::kStarting;
      }
      break;
    case RunPhase::kFinished:  // its record is erased in the same task
      break;
    case RunPhase::kStarting:
      run.phase = RunPhase::kStarting;
      if (run.awaits_prepared_vote()) {
        repeat_spec();
      } else {
        announce_to_run(
            tree_, run,
            make_frame(wire::StartJobT{.job_id = job->id, .rendezvous_port = run.rendezvous_port}));
      }
      break;
    case RunPhase::kRunning:
      run.phase = RunPhase::kRunning;
      run.deadline_timer.cancel();
      break;
    case RunPhase::kEnding:
      repeat_spec();  // a node that never had it would not vote
      terminator_.end_job(run, record.end_signal_number);
      break;
  }
  if (run.phase != RunPhase::kPreparing) run.sync_points.start_series(/*error=*/std::nullopt);
  // This root may have ended the parent before it had the child.
  if (const JobRun* parent = runs_.find_parent(run);
      parent != nullptr && parent->phase == RunPhase::kEnding) {
    children_.end_children(parent->job.id, parent->end_signal_number);
  }
  failure_handler_.handle_lost_nodes(run, tree_.mesh.get_view().dead_nodes);
}

}  // namespace banyan
