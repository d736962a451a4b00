#include "core/job/job_coordinator.hpp"

#include <fmt/format.h>

#include <array>
#include <csignal>

#include "core/heartbeat/timing.hpp"
#include "wire/broadcast_generated.h"

namespace banyan {
namespace {

// After LaunchTimedOut, how long the late nodes have to name themselves.
constexpr std::chrono::seconds kDiagnosisTimeout{1};
// After EndJob, how long to wait for processes that SIGKILL does not end.
constexpr auto kEndTimeout = kTerminationGracePeriod + std::chrono::seconds(10);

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
  tree_.reducer.set_merge_function<wire::JobDrainedT>(&merge_drained_votes);
  auto& votes = tree_.reducer.get_dispatcher();
  votes.add_handler<wire::JobPrepared>([this](const VoteKey& key, const wire::JobPrepared&) {
    Run* run = find_run(key.job_id);
    if (run == nullptr || run->phase != Phase::kPreparing || run->node_error) return;
    run->phase = Phase::kStarting;
    run->prepared_time = tree_.mesh.get_scheduler().get_time();
    save_record(*run);
    announce_frame(*run, make_frame(wire::StartJobT{.job_id = key.job_id}));
    ports_.on_job_prepared();
    report_phase(key.job_id, wire::Phase::Prepared);
  });
  votes.add_handler<wire::JobStarted>([this](const VoteKey& key, const wire::JobStarted&) {
    Run* run = find_run(key.job_id);
    if (run == nullptr || run->phase != Phase::kStarting) return;
    run->phase = Phase::kRunning;
    run->result.has_started = true;
    save_record(*run);
    run->deadline_timer.cancel();
    report_phase(key.job_id, wire::Phase::Started);
  });
  votes.add_handler<wire::RanksExited>([this](const VoteKey& key, const wire::RanksExited&) {
    if (const Run* run = find_run(key.job_id)) {
      ports_.on_ranks_exited(key.job_id, IndexSet::from_wire(run->result.cause_nodes));
    }
  });
  votes.add_handler<wire::JobDrainedT>([this](const VoteKey& key, const wire::JobDrainedT& total) {
    Run* run = find_run(key.job_id);
    if (run == nullptr) return;
    record_usage(*run, total);
    if (!total.has_unsuccessful_node) withdraw_time_limit(*run);
    finish_job(*run);
  });
}

void JobCoordinator::add_report_handlers() {
  tree_.reporter.set_save_handler([this] { save_failures(); });
  auto& reports = tree_.reporter.get_dispatcher();
  reports.add_handler<wire::RanksFailedT>(
      [this](NodeIndex, const wire::RanksFailedT& report) { handle_failures(report); });
  reports.add_handler<wire::FailureAgeT>(
      [this](NodeIndex, const wire::FailureAgeT& report) { handle_failure_age(report); });
  reports.add_handler<wire::CoreDumpPendingT>(
      [this](NodeIndex, const wire::CoreDumpPendingT& report) {
        Run* run = find_run(report.job_id);
        if (run == nullptr) return;
        run->has_recent_core_dump = true;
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
    run->finished_ranks |= IndexSet::from_wire(report.ranks) - run->job.dead_ranks;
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
  reports.add_handler<wire::JobRefusedT>(std::bind_front(&JobCoordinator::handle_refusal, this));
  reports.add_handler<wire::WarningT>(
      [this](NodeIndex origin, const wire::WarningT& warning) { handle_warning(origin, warning); });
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
        ports_.send_to_launcher(output.job_id(), frame);
      });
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

void JobCoordinator::report_failure(JobId job_id) {
  const Run* run = find_run(job_id);
  // A job that is preparing or refused may be queued again.
  if (run == nullptr || run->result.exit_status == 0 || run->phase == Phase::kPreparing ||
      run->result.node_job_capacity != 0) {
    return;
  }
  // The nodes of a node_error are not all known yet.
  ports_.send_to_launcher(
      job_id, make_frame(wire::JobFailedT{.job_id = job_id,
                                          .reason = run->node_error ? "" : run->result.reason,
                                          .failure_time = run->result.failure_time}));
}

wire::FailureTime JobCoordinator::make_failure_time(TimePoint time) const {
  return {tree_.mesh.get_view().get_term(), time.time_since_epoch().count()};
}

void JobCoordinator::submit_job(wire::JobSpecT spec, Duration launch_timeout) {
  const IndexSet nodes = JobMap::from_blocks(spec.map).value_or(JobMap{}).get_all_nodes();
  spec.host_names =
      fmt::to_string(fmt::join(get_host_names(nodes & tree_.mesh.get_all_nodes()), ","));
  const Job* job = job_table_.add_job(spec);
  if (job == nullptr) {
    ports_.send_to_launcher(
        spec.job_id, make_frame(wire::JobFinishedT{.job_id = spec.job_id,
                                                   .exit_status = kLaunchFailureStatus,
                                                   .reason = "the job map or job id is invalid"}));
    return;
  }
  Run& run = add_run(*job, launch_timeout, /*age=*/{});
  save_record(run);
  announce_spec(run, job->spec);
  handle_lost_nodes(run, tree_.mesh.get_view().dead_nodes);
}

JobCoordinator::Run& JobCoordinator::add_run(const Job& job, Duration launch_timeout,
                                             Duration age) {
  Run& run = runs_.try_emplace(job.id, job, tree_.mesh.get_scheduler()).first->second;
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
  if (const Run* run = find_run(request.job_id)) announce_frame(*run, make_frame(request));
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
  record_cause(*run, request.exit_status, request.reason);
  end_job(*run, request.signal_number);
}

// The nodes' own SIGKILL after the grace period spares core dumps.
void JobCoordinator::limit_core_dumps(Run& run) {
  if (std::exchange(run.is_end_requested, true)) return;
  if (run.phase == Phase::kEnding) save_record(run);  // in earlier phases, end_job saves it
  run.core_dump_timer.start(kTerminationGracePeriod, [this, &run] {
    if (run.has_recent_core_dump) end_job(run, SIGKILL);
  });
}

void JobCoordinator::set_output_paused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) == is_paused) return;
  for (auto& [job_id, run] : runs_) run.has_recent_output = true;
  tree_.reporter.set_output_paused(is_paused);
}

void JobCoordinator::record_cause(Run& run, int exit_status, std::string reason,
                                  const IndexSet& nodes, const IndexSet& dead_ranks,
                                  std::optional<TimePoint> time) {
  const IndexSet failed_ranks = dead_ranks - run.finished_ranks;
  if (run.phase != Phase::kEnding && !run.failed_ranks.contains(failed_ranks)) {
    run.failed_ranks |= failed_ranks;
    run.has_unsaved_failures = true;
  }
  if (run.result.exit_status == 0) {
    run.result.exit_status = exit_status;
    run.result.reason = std::move(reason);
    run.result.cause_nodes = nodes.to_wire();
    run.result.failure_time =
        make_failure_time(time.value_or(tree_.mesh.get_scheduler().get_time()));
    save_record(run);
    report_failure(run.job.id);
  }
  run.unannounced_dead_ranks |= dead_ranks - run.job.dead_ranks;
}

void JobCoordinator::handle_failures(const wire::RanksFailedT& report) {
  Run* run = find_run(report.job_id);
  if (run == nullptr) return;
  // A rank's own failure is no failure of the launch, although it can precede the JobStarted vote.
  run->result.has_started |= run->result.exit_status == 0;
  // Any node may report a pending abort.
  const NodeIndex origin = run->job.map.get_node(report.rank);
  const std::string cause = describe_failure(*run, report);
  if (run->result.exit_status == 0) {
    set_replaceable_cause(*run, cause, tree_.reporter.get_report_time());
  } else if (run->replaceable_cause == cause && !run->cause_repeat_time) {
    run->cause_repeat_time = tree_.mesh.get_scheduler().get_time();
  }
  record_cause(*run, report.exit_status, cause, IndexSet::from_indexes({origin}),
               IndexSet::from_wire(report.dead_ranks), tree_.reporter.get_report_time());
  if (report.ends_job) end_job(*run, SIGTERM);
  if (!run->death_timer.is_pending()) announce_deaths(*run);
}

void JobCoordinator::handle_lost_nodes(Run& run, const IndexSet& newly_dead_nodes) {
  const IndexSet lost_nodes = newly_dead_nodes & run.job.map.get_all_nodes();
  if (lost_nodes.empty()) return;
  const IndexSet lost_ranks = run.job.map.get_ranks(lost_nodes);
  run.result.may_have_live_ranks |= run.phase != Phase::kPreparing;
  if (run.phase != Phase::kPreparing &&
      !(lost_nodes & ports_.get_unreachable_dead_nodes()).empty()) {
    wait_for_leases(run);
  }
  const bool is_launching = run.phase < Phase::kRunning;
  if (run.result.exit_status == 0) {
    run.first_loss = fmt::format("lost {}{}", describe_loss(run, lost_nodes),
                                 is_launching ? " during the launch" : "");
    run.replaceable_cause = run.first_loss;
    // A failure between that time and the declaration may be a consequence of the loss.
    run.replacement_cutoff = ports_.find_last_answer_time(lost_nodes);
    set_cutoff_offset(run);
  } else if (const IndexSet later_nodes = lost_nodes - IndexSet::from_wire(run.result.cause_nodes);
             run.first_loss && !later_nodes.empty()) {
    // Nodes that fail together can be declared dead in different views.
    run.later_lost_nodes |= later_nodes;
    const size_t cause_offset =
        run.result.reason.size() - run.replaceable_cause.value_or("").size();
    run.result.reason =
        fmt::format("{}, then {}", *run.first_loss, describe_loss(run, run.later_lost_nodes));
    if (run.replaceable_cause) run.replaceable_cause = run.result.reason.substr(cause_offset);
    save_record(run);
  }
  record_cause(run, kLaunchFailureStatus, run.first_loss.value_or(""), lost_nodes, lost_ranks);
  if (is_launching || run.job.spec.failure_policy == wire::FailurePolicy::Abort) {
    end_job(run, SIGTERM);
  }
  announce_deaths(run);
  if (tree_.mesh.get_view().dead_nodes.contains(run.job.map.get_all_nodes())) finish_job(run);
}

// The job's result must not precede the end of its ranks, which could overwrite a rerun's files.
void JobCoordinator::wait_for_leases(Run& run) {
  constexpr std::chrono::milliseconds kKillDuration{500};
  const Duration remaining_lease =
      membership::kLeaseDuration -
      membership::get_failure_timeout(tree_.mesh.get_node_table().is_resident());
  run.lease_timer.start(remaining_lease + kKillDuration, [this, &run] {
    if (run.is_finish_deferred) finish_job(run);
  });
}

// No rank runs, and the node that has refused the job will not vote on its end.
void JobCoordinator::handle_refusal(NodeIndex origin, const wire::JobRefusedT& refusal) {
  Run* run = find_run(refusal.job_id);
  if (run == nullptr || (run->phase != Phase::kPreparing && run->phase != Phase::kEnding)) return;
  const IndexSet nodes = IndexSet::from_indexes({origin});
  if (run->result.exit_status == 0) run->result.node_job_capacity = refusal.max_load;
  record_cause(*run, kLaunchFailureStatus, format_node_message(nodes, refusal.reason), nodes);
  finish_job(*run);
}

void JobCoordinator::handle_launch_timeout(Run& run) {
  announce_frame(run, make_frame(wire::LaunchTimedOutT{.job_id = run.job.id}));
  run.deadline_timer.start(kDiagnosisTimeout, [this, &run] {
    const IndexSet suspects = ports_.get_suspects();
    record_cause(run, kLaunchFailureStatus,
                 "the launch timeout expired" +
                     (suspects.empty() ? "" : ": no response from " + describe_nodes(suspects)),
                 suspects);
    end_job(run, SIGTERM);
  });
}

void JobCoordinator::announce_deaths(Run& run) {
  // After an announcement, further deaths of ranks are collected for this long.
  constexpr std::chrono::milliseconds kDeathBatchInterval{50};
  const IndexSet ranks = std::exchange(run.unannounced_dead_ranks, {});
  if (ranks.empty()) return;
  const IndexSet finished_ranks = ranks & run.finished_ranks;
  announce_frame(run, make_frame(wire::RanksDiedT{.job_id = run.job.id,
                                                  .ranks = ranks.to_wire(),
                                                  .finished_ranks = finished_ranks.to_wire()}));
  job_table_.add_dead_ranks(run.job.id, ranks, finished_ranks);
  run.death_timer.start(kDeathBatchInterval, [this, &run] { announce_deaths(run); });
}

void JobCoordinator::end_job(Run& run, int signal_number) {
  if (std::exchange(run.phase, Phase::kEnding) == Phase::kEnding && signal_number != SIGKILL) {
    return;
  }
  run.end_signal_number = signal_number;
  save_record(run);
  announce_frame(run,
                 make_frame(wire::EndJobT{.job_id = run.job.id, .signal_number = signal_number}));
  start_end_timeout(run);
}

void JobCoordinator::start_end_timeout(Run& run) {
  run.has_recent_output = false;
  run.has_recent_core_dump = false;
  run.nodes_with_file_output = {};
  run.deadline_timer.start(kEndTimeout, [this, &run] {
    const bool has_file_output = !run.nodes_with_file_output.empty();
    if (is_output_paused_ || run.has_recent_output ||
        ((run.has_recent_core_dump || has_file_output) && !run.is_end_requested) ||
        (!run.is_output_discarded && ports_.is_output_pending(run.job.id))) {
      start_end_timeout(run);
      return;
    }
    if (has_file_output) {
      run.pending_warnings.emplace(kBlockedOutputWarning, run.nodes_with_file_output);
    }
    run.result.may_have_live_ranks = true;
    finish_job(run);
  });
}

void JobCoordinator::finish_job(Run& run) {
  run.is_finish_deferred = run.lease_timer.is_pending();
  if (run.is_finish_deferred) return;
  finish_diagnostics(run);
  run.phase = Phase::kFinished;
  save_record(run);
  wire::JobFinishedT result = std::move(run.result);
  result.job_id = run.job.id;
  result.dead_ranks = run.failed_ranks.to_wire();
  result.root = subtract_baseline(ports_.get_statistics(), run.baseline);
  result.node_count = run.job.map.get_all_nodes().size();
  result.rank_count = run.job.map.get_rank_count();
  wire::JobDrainedT total{.totals = result.totals};
  merge_drained_votes(total, {.totals = result.root});
  result.totals = total.totals;
  announce_frame(run, make_frame(wire::RemoveJobT{.job_id = result.job_id}));
  runs_.erase(result.job_id);
  job_table_.remove_job(result.job_id);
  tree_.reducer.retire_job(result.job_id);
  ports_.send_to_launcher(result.job_id, make_frame(result));
  erase_record(result.job_id);
}

}  // namespace banyan
