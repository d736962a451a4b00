#include "core/job/job_runner.hpp"

#include "core/topology/rank_set.hpp"

#include <fmt/format.h>

#include <csignal>

#include "core/job/rank_queries.hpp"

namespace banyan {
namespace {

// With FailurePolicy::Auto, how long ranks that cannot be told of a death may outlive it.
constexpr std::chrono::seconds kNotificationTimeout{5};
// Replaces the grace period after that timeout, so that a lost node ends an MPI job within 15 s.
constexpr std::chrono::seconds kMpiGracePeriod{2};

// Unacknowledged output is limited per node, so that the root holds about this much at most.
constexpr size_t kTotalOutputWindowBytes = size_t{16} << 20;
constexpr size_t kMaxOutputWindowBytes = size_t{1} << 20;

}  // namespace

template <typename Message>
void JobRunner::add_announcement_handler(void (JobRunner::*handler)(Run&, const Message&)) {
  tree_.announcer.get_dispatcher().add_handler<Message>([this, handler](const Message& message) {
    if (Run* run = find_run(message.job_id)) (this->*handler)(*run, message);
  });
}

JobRunner::JobRunner(ControlTree& tree, JobTable& job_table, StatisticsSource get_statistics)
    : tree_(tree),
      job_table_(job_table),
      get_statistics_(std::move(get_statistics)),
      stdio_relay_(tree, job_table,
                   {.report_output = std::bind_front(&JobRunner::report_output, this),
                    .on_window_changed = std::bind_front(&JobRunner::handle_window_change, this)}),
      output_window_bytes_(
          std::min(kTotalOutputWindowBytes / tree.mesh.get_node_table().get_node_count(),
                   kMaxOutputWindowBytes)) {
  tree.announcer.get_dispatcher().add_handler<wire::JobSpecT>(
      [this](const wire::JobSpecT& spec) { prepare_job(spec); });
  tree.announcer.get_dispatcher().add_handler<wire::RankQueryT>(
      [this](const wire::RankQueryT& query) {
        for (const auto& [job_id, run] : runs_) {
          answer_rank_query(query, job_id, job_table_, *host_, tree_.reporter);
        }
      });
  tree.announcer.get_dispatcher().add_handler<wire::LaunchTimedOutT>(
      [this](const wire::LaunchTimedOutT& announcement) {
        if (Run* run = find_run(announcement.job_id)) report_slow_launch(*run);
      });
  tree.mesh.get_dispatcher().add_handler<wire::RanksFinishedT>(
      [this](const Sender&, const wire::RanksFinishedT& report) {
        tree_.reporter.send_report(make_frame(report));
      });
  answer_failure_announcements(tree, job_table);
  add_announcement_handler(&JobRunner::start_job);
  add_announcement_handler(&JobRunner::signal_job);
  add_announcement_handler(&JobRunner::add_dead_ranks);
  add_announcement_handler(&JobRunner::defer_end);
  add_announcement_handler(&JobRunner::end_job);
  add_announcement_handler(&JobRunner::remove_job);
  tree.reducer.set_merge_function<wire::JobPreparedT>(&merge_prepared_votes);
  tree.reducer.set_merge_function<wire::JobDrainedT>(&merge_drained_votes);
  tree.announcer.get_relay_dispatcher().add_handler<wire::RemoveJobT>(
      [this](const wire::RemoveJobT& announcement) {
        tree_.reducer.retire_job(announcement.job_id);
      });
  tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (newly_dead_nodes.contains(kRootNode)) handle_new_root();
  });
  tree.reporter.set_acknowledgement_handler([this] {
    update_output_pause();
    for (auto& [job_id, run] : runs_) {
      run.events.report_failure_age();
      vote_if_drained(run);
    }
  });
}

void JobRunner::handle_new_root() {
  for (auto& [job_id, run] : runs_) {
    run.events.repeat_events();
    if (run.is_end_deferred) defer_end(run, {.is_deferred = false});
  }
}

JobRunner::Run* JobRunner::find_run(JobId job_id) {
  const auto entry = runs_.find(job_id);
  return entry == runs_.end() ? nullptr : &entry->second;
}

bool JobRunner::refuse_if_full(const wire::JobSpecT& spec) {
  if (!check_capacity_ || runs_.empty()) return false;
  size_t rank_count =
      JobMap::from_blocks(spec.map).value_or(JobMap{}).get_ranks(tree_.mesh.get_self()).size();
  for (const auto& [job_id, run] : runs_) {
    if (run.phase != Phase::kDrained) rank_count += run.job.local_ranks.size();
  }
  auto reason = check_capacity_(runs_.size() + 1, rank_count);
  if (!reason) return false;
  tree_.reporter.send_report(
      make_frame(wire::JobRefusedT{.job_id = spec.job_id,
                                   .max_load = static_cast<uint32_t>(runs_.size() + rank_count),
                                   .reason = std::move(*reason),
                                   .is_spawned = is_spawned(spec)}));
  return true;
}

void JobRunner::prepare_job(const wire::JobSpecT& spec) {
  if (runs_.contains(spec.job_id) || refuse_if_full(spec)) return;
  const Job* job = job_table_.add_job(spec);
  if (job == nullptr) return;
  Run& run = runs_.try_emplace(job->id, *job, tree_, sync_points_).first->second;
  if (tree_.mesh.get_node_table().is_resident()) run.baseline = get_statistics_();
  if (spec.time_limit_ms != 0) {
    run.time_limit_timer.start(std::chrono::milliseconds(spec.time_limit_ms),
                               [this, &run] { record_running_ranks(run); });
  }
  if (!spec.is_detached) start_attempt_timer(run);
  start_span(run);
  run.is_first_job = !std::exchange(has_received_job_, true);
  // A dead node would remove the output of the retry that has replaced this run.
  if (has_node_output_files(spec)) wait_for_lease_();
  host_->prepare_job(*job, [this, &run](const std::optional<LaunchError>& error) {
    if (run.phase != Phase::kPreparing) return;
    run.phase = Phase::kPrepared;
    run.events.record_prepared_time();
    end_span(run, "prepare");
    if (error && error->shortage) {
      tree_.reporter.send_report(
          make_frame(wire::JobRefusedT{.job_id = run.job.id,
                                       .max_load = UINT32_MAX,
                                       .reason = error->reason,
                                       .resource_class = run.job.spec.resource_class,
                                       .shortage_kind = error->shortage->kind,
                                       .max_rank_count = error->shortage->max_rank_count,
                                       .is_spawned = is_spawned(run.job.spec)}));
      return;
    }
    if (error) {
      run.events.request_abort(error->exit_status, error->reason);
    } else {
      cast_prepared_vote(run);
    }
  });
}

void JobRunner::cast_prepared_vote(Run& run) {
  const JobId job_id = run.job.id;
  const wire::JobPreparedT vote{.rendezvous_port = host_->get_rendezvous_port(job_id)};
  const auto cast_regular_vote = [this, job_id, vote] {
    Run* current_run = find_run(job_id);
    if (current_run == nullptr || current_run->phase != Phase::kPrepared) return;
    finish_launch_step(*current_run, std::nullopt, make_frame(vote));
  };
  if (run.is_first_job) {
    tree_.shortcut.cast_vote(job_id, vote.rendezvous_port, cast_regular_vote);
  } else {
    cast_regular_vote();
  }
}

void JobRunner::start_job(Run& run, const wire::StartJobT& announcement) {
  if (run.phase >= Phase::kStarting) return;
  run.phase = Phase::kStarting;
  run.has_started_ranks = true;
  if (run.job.spec.is_detached) start_attempt_timer(run);
  // A child may have started first, through the SpawnShortcut.
  tree_.reducer.retire_vote(get_job_vote_key(run.job.id), kFrameType<wire::JobPrepared>);
  start_span(run);
  if (start_handler_) start_handler_();
  if (announcement.rendezvous_port != 0) {
    host_->set_rendezvous_port(run.job, announcement.rendezvous_port);
  }
  host_->start_ranks(run.job, [this, &run](const std::optional<LaunchError>& error) {
    run.phase = std::max(run.phase, Phase::kRunning);
    end_span(run, "start ranks");
    finish_launch_step(run, error, make_frame(wire::JobStartedT{}));
  });
  for (const int signal_number : std::exchange(run.early_signal_numbers, {})) {
    host_->signal_ranks(run.job.id, signal_number);
  }
}

void JobRunner::finish_launch_step(Run& run, const std::optional<LaunchError>& error, Frame vote) {
  if (error) {
    run.events.request_abort(error->exit_status, error->reason);
    return;
  }
  tree_.reducer.cast_vote(get_job_vote_key(run.job.id), run.job.map.get_all_nodes(),
                          std::move(vote));
}

void JobRunner::signal_job(Run& run, const wire::SignalJobT& announcement) {
  const uint64_t request_id = announcement.request_id;
  if (request_id != 0 && !run.signal_request_ids.insert(request_id).second) return;
  if (run.phase >= Phase::kStarting) {
    host_->signal_ranks(run.job.id, announcement.signal_number);
  } else {
    run.early_signal_numbers.push_back(announcement.signal_number);
  }
}

void JobRunner::report_slow_launch(Run& run) {
  if (run.phase != Phase::kPreparing && run.phase != Phase::kStarting) return;
  run.events.request_abort(
      kLaunchFailureStatus,
      fmt::format("the launch timeout expired while {}",
                  run.phase == Phase::kPreparing ? "checking the program and working directory"
                                                 : "starting ranks"));
}

void JobRunner::add_dead_ranks(Run& run, const wire::RanksDiedT& announcement) {
  // A death before the start ends the job, so no rank needs it. This node's epochs would be wrong:
  // it may have missed earlier deaths along with the spec, which a new root has repeated.
  if (!run.has_started_ranks) return;
  // A new root announces all deaths again.
  const IndexSet newly_dead_ranks =
      decode_rank_set(announcement.ranks, announcement.lost_nodes, run.job.map) -
      run.job.dead_ranks;
  if (newly_dead_ranks.empty()) return;
  job_table_.add_dead_ranks(run.job.id, newly_dead_ranks,
                            IndexSet::from_wire(announcement.finished_ranks));
  schedule_notification_check(run);
}

void JobRunner::defer_end(Run& run, const wire::DeferEndT& announcement) {
  run.is_end_deferred = announcement.is_deferred;
  if (run.is_end_deferred) run.notification_timer.cancel();
  schedule_notification_check(run);
}

void JobRunner::schedule_notification_check(Run& run) {
  if (run.job.spec.failure_policy != wire::FailurePolicy::Auto || run.job.dead_ranks.empty() ||
      run.is_end_deferred) {
    return;
  }
  run.notification_timer.start_unless_pending(
      kNotificationTimeout,
      [this, &run, epoch = run.job.dead_ranks_epoch] { abort_unnotified_ranks(run, epoch); });
}

void JobRunner::abort_unnotified_ranks(Run& run, uint64_t dead_ranks_epoch) {
  const IndexSet ranks = run.job.local_ranks - run.job.exited_local_ranks -
                         run.sessions.get_notified_ranks(dead_ranks_epoch);
  if (ranks.empty()) {
    if (run.job.dead_ranks_epoch > dead_ranks_epoch) schedule_notification_check(run);
    return;
  }
  run.events.report_event(make_frame(wire::AbortJobT{
      .job_id = run.job.id,
      .exit_status = kLaunchFailureStatus,
      .reason = fmt::format("ranks {} cannot be told of a death", ranks.to_short_string()),
      .enforces_failure_policy = true}));
  if ((ranks & run.sessions.get_pmi_ranks()).empty()) return;
  run.notification_timer.start(kMpiGracePeriod, [this, &run] { kill_ranks(run); });
}

void JobRunner::start_attempt_timer(Run& run) {
  if (run.job.spec.attempt_time_limit_ms == 0) return;
  run.attempt_limit_timer.start(std::chrono::milliseconds(run.job.spec.attempt_time_limit_ms),
                                [this, &run] { record_running_ranks(run); });
}

// Runs at a time limit or at EndJob, whichever is first. After a pause of this process, exits may
// not have been handled yet.
void JobRunner::record_running_ranks(Run& run) {
  run.time_limit_timer.cancel();
  run.attempt_limit_timer.cancel();
  if (run.has_started_ranks) host_->poll_ranks(run.job.id, {});
  run.usage.has_unsuccessful_node |= !std::ranges::all_of(
      (run.job.local_ranks - run.job.exited_local_ranks).to_vector(), [&](Rank rank) {
        return host_->has_terminating_rank(run.job.id, IndexSet::from_indexes({rank}));
      });
}

void JobRunner::end_job(Run& run, const wire::EndJobT& announcement) {
  run.events.record_end();
  // A new root announces the end again.
  if (std::exchange(run.end_signal_number, announcement.signal_number) ==
      announcement.signal_number) {
    return;
  }
  // The stop of a tree spares the result of a detached job whose ranks have all exited.
  if (run.time_limit_timer.is_pending() || run.attempt_limit_timer.is_pending() ||
      run.job.spec.is_detached) {
    record_running_ranks(run);
  }
  if (run.phase < Phase::kStarting) {
    on_job_drained(run.job.id);
    return;
  }
  // Only SIGKILL affects the filters of ranks that have exited.
  const auto record_kill = [&run] {
    run.usage.has_unsuccessful_node |= run.phase != Phase::kDrained;
  };
  if (announcement.signal_number == SIGKILL) record_kill();
  host_->end_ranks(run.job.id, announcement.signal_number);
  host_->signal_ranks(run.job.id, SIGCONT);
  const std::chrono::milliseconds kill_timeout(announcement.kill_timeout_ms);
  run.kill_timer.start_unless_pending(kill_timeout, [this, &run, record_kill] {
    record_kill();
    kill_ranks(run);
  });
}

void JobRunner::kill_ranks(Run& run) {
  if (host_->has_unkilled_ranks(run.job.id)) {
    run.usage.killed_nodes = IndexSet::from_indexes({tree_.mesh.get_self()}).to_wire();
  }
  host_->signal_ranks(run.job.id, SIGKILL);
}

void JobRunner::remove_job(Run& /*run*/, const wire::RemoveJobT& announcement) {
  runs_.erase(announcement.job_id);
  host_->remove_job(announcement.job_id);
  job_table_.remove_job(announcement.job_id);
  tree_.reducer.retire_job(announcement.job_id);
}

void JobRunner::start_span(Run& run) const {
  if (run.job.spec.is_traced) run.span_start_time = tree_.mesh.get_scheduler().get_time();
}

void JobRunner::end_span(Run& run, const char* name) {
  if (!run.job.spec.is_traced) return;
  const TimePoint start_time = run.span_start_time;
  start_span(run);
  run.events.report_notice(
      make_frame(wire::NodeSpanT{.job_id = run.job.id,
                                 .node = tree_.mesh.get_self(),
                                 .name = name,
                                 .start_time_us = start_time.time_since_epoch().count(),
                                 .end_time_us = run.span_start_time.time_since_epoch().count()}));
}

void JobRunner::on_core_dump_pending(JobId job_id) {
  tree_.reporter.send_report(make_frame(wire::CoreDumpPendingT{.job_id = job_id}));
}

void JobRunner::on_file_output_pending(JobId job_id) {
  const Run* run = find_run(job_id);
  if (run == nullptr || !run->end_signal_number) return;
  tree_.reporter.send_report(make_frame(wire::FileOutputPendingT{.job_id = job_id}));
}

void JobRunner::abort_job(JobId job_id, int exit_status, std::string reason,
                          bool follows_early_death) {
  if (Run* run = find_run(job_id)) {
    run->events.request_abort(exit_status, std::move(reason), follows_early_death);
  }
}

void JobRunner::on_job_warning(JobId job_id, const std::string& text) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  run->events.report_notice(make_frame(wire::WarningT{.job_id = job_id, .text = text}));
}

void JobRunner::on_rank_output(JobId job_id, Rank rank, bool is_stderr, Bytes data) {
  stdio_relay_.send_output(job_id, rank, is_stderr, std::move(data));
}

void JobRunner::handle_window_change(JobId job_id, bool is_full) {
  host_->set_job_output_paused(job_id, is_full);
  if (Run* run = find_run(job_id)) vote_if_drained(*run);
}

void JobRunner::report_output(JobId job_id, const Frame& frame) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  run->last_output_sequence = tree_.reporter.send_report(frame, Lane::kOutput);
  update_output_pause();
}

void JobRunner::on_output_lost(JobId job_id, Rank rank, const std::string& cause) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  run->events.add_failure({.job_id = job_id,
                           .rank = rank,
                           .exit_status = kLaunchFailureStatus,
                           .cause = "lost output: " + cause});
}

void JobRunner::update_output_pause() {
  const bool is_full =
      tree_.reporter.get_unacknowledged_bytes(Lane::kOutput) >= output_window_bytes_;
  if (std::exchange(is_output_paused_, is_full) != is_full) host_->set_output_paused(is_full);
}

void JobRunner::on_job_drained(JobId job_id) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  if (run->phase == Phase::kRunning) end_span(*run, "run");
  if (run->job.spec.marks_output_end) stdio_relay_.end_output(job_id);
  run->phase = Phase::kDrained;
  run->events.report_failures();
  // A job that has not started keeps its CPUs until it is removed.
  if (run->job.spec.output_window_bytes != 0 && run->has_started_ranks) {
    tree_.reducer.cast_vote(get_job_vote_key(job_id), run->job.map.get_all_nodes(),
                            make_frame(wire::RanksExitedT{}));
  }
  vote_if_drained(*run);
}

void JobRunner::vote_if_drained(Run& run) {
  if (run.phase != Phase::kDrained || stdio_relay_.has_unconsumed_output(run.job.id) ||
      run.events.has_unacknowledged_events() ||
      tree_.reporter.get_acknowledged_sequence(Lane::kOutput) < run.last_output_sequence) {
    return;
  }
  run.usage.has_unsuccessful_node |= run.events.has_reported_failure();
  run.usage.totals = run.usage.maximum = subtract_baseline(get_statistics_(), run.baseline);
  // A new root too needs the FailureAge before the vote.
  tree_.reducer.cast_vote(
      get_job_vote_key(run.job.id), run.job.map.get_all_nodes(), make_frame(run.usage),
      run.events.has_reported_failure() ? VoteLifetime::kCurrentTerm : VoteLifetime::kUntilRetired);
}

}  // namespace banyan
