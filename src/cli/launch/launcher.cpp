#include "cli/launch/launcher.hpp"

#include <fmt/format.h>

#include <asio/ip/host_name.hpp>
#include <csignal>

#include "cli/request/broadcast_files.hpp"
#include "cli/results/summary.hpp"
#include "cli/stdio/signal_filter.hpp"
#include "core/coordinator/job_coordinator.hpp"
#include "os/scheduling/cpu_wait.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRootCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kRootTimeout = std::chrono::seconds(8);
// After a second termination signal. The root sends a heartbeat every second.
constexpr Duration kForcedRootTimeout = std::chrono::seconds(2);
constexpr Duration kProgressDelay = std::chrono::seconds(1);

}  // namespace

Launcher::Launcher(asio::io_context& context, Scheduler& scheduler, os::FileDescriptor root_socket,
                   pid_t root_pid, const LaunchPlan& plan, Callbacks callbacks)
    : context_(context),
      root_pid_(root_pid),
      plan_(plan),
      callbacks_(std::move(callbacks)),
      console_(context, scheduler, plan.line_options,
               {.on_backpressure = std::bind_front(&Launcher::set_reading_paused, this),
                .on_error = std::bind_front(&Launcher::handle_write_error, this),
                .on_discarded =
                    [this] {
                      abort_jobs({kTimeLimitStatus, kTimeLimitReason}, SIGTERM);
                    },
                .on_drained = [this] { confirm_written_output(); }}),
      output_files_(plan.output_files),
      inputs_(context, plan.jobs,
              {.send_input =
                   [this](JobId job_id, Bytes data) {
                     send_frame(make_frame(wire::RankInputT{.job_id = job_id}, std::move(data)));
                   },
               .on_error = std::bind_front(&Launcher::handle_read_error, this)}),
      signals_(context),
      root_timer_(scheduler),
      time_limit_timer_(scheduler),
      progress_timer_(scheduler),
      confirmation_timer_(scheduler),
      suspension_(
          context, scheduler,
          {.set_jobs_suspended =
               [this](bool is_suspended) {
                 send_frame(make_frame(wire::SuspendSubmissionT{.is_suspended = is_suspended}));
               },
           .has_unsent_requests = [this] { return stream_ && stream_->get_queued_bytes() > 0; }}) {
  add_frame_handlers();
  stream_.emplace(context, std::move(root_socket),
                  net::FrameStream::Callbacks{
                      .on_frame = std::bind_front(&Launcher::handle_frame, this),
                      .on_closed = [this] { handle_root_lost("terminated unexpectedly"); }});
  for (const int signal_number : list_termination_signals()) signals_.add(signal_number);
  for (const int signal_number : kForwardedSignals) signals_.add(signal_number);
  filter_signal_handlers();
  output_files_.start_writing(console_, std::bind_front(&Launcher::handle_file_error, this));
  std::signal(SIGPIPE, SIG_IGN);
  watch_signals();
  watch_root();
}

void Launcher::submit_jobs() {
  const bool may_streams_defer_errors =
      os::may_defer_write_errors(STDOUT_FILENO) || os::may_defer_write_errors(STDERR_FILENO);
  for (const JobPlan& job : plan_.jobs) {
    running_jobs_[job.spec.job_id] = &job.spec;
    starting_jobs_.insert(job.spec.job_id);
    wire::JobSpecT spec = job.spec;
    spec.marks_output_end = has_event_log() && (may_streams_defer_errors ||
                                                output_files_.may_defer_write_errors(spec.job_id));
    send_frame(make_frame(spec));
  }
  const uint64_t time_limit_ms = plan_.jobs.front().spec.time_limit_ms;
  if (time_limit_ms == 0) return;
  // The root ends the job at the limit, but its result may be queued behind blocked output. A job
  // that has succeeded in time fails only if some of that output is discarded.
  time_limit_timer_.start(std::chrono::milliseconds(time_limit_ms), [this] {
    has_time_limit_expired_ = true;
    console_.enable_stall_timeout();
  });
}

void Launcher::add_frame_handlers() {
  dispatcher_.add_handler<wire::RankOutput>(
      [this](const wire::RankOutput& output, const Frame& frame) {
        handle_output(output, as_string_view(frame.payload.get_span()));
        ++output_frame_count_;
        confirmation_timer_.start_unless_pending({}, [this] { confirm_written_output(); });
      });
  dispatcher_.add_handler<wire::OutputTruncated>(
      [this](const wire::OutputTruncated&, const Frame& frame) {
        output_files_.adopt_files(as_string_view(frame.payload.get_span()));
      });
  dispatcher_.add_handler<wire::PhaseEndedT>(std::bind_front(&Launcher::handle_phase_ended, this));
  dispatcher_.add_handler<wire::LaunchStatusT>(
      [this](const wire::LaunchStatusT& status) { console_.show_progress(status.text); });
  dispatcher_.add_handler<wire::InputConsumedT>([this](const wire::InputConsumedT& message) {
    inputs_.acknowledge_bytes(message.job_id, message.size_bytes);
  });
  dispatcher_.add_handler<wire::FilePartRequestT>([this](const wire::FilePartRequestT& request) {
    send_frame(make_frame(wire::FilePartT{.job_id = request.job_id, .node = request.node},
                          read_requested_part(plan_.jobs, request)));
  });
  dispatcher_.add_handler<wire::WarningT>([this](const wire::WarningT& warning) {
    printed_warnings_[warning.job_id].insert(warning.text);
    console_.write_message(warning.text);
  });
  dispatcher_.add_handler<wire::JobFailedT>(std::bind_front(&Launcher::handle_job_failed, this));
  dispatcher_.add_handler<wire::JobFinishedT>(
      [this](const wire::JobFinishedT& message) { handle_job_finished(message); });
  dispatcher_.add_handler<wire::EventLogFailedT>(
      [this](const wire::EventLogFailedT&) { result_.has_log_failed = true; });
  dispatcher_.add_handler<wire::NodeSpanT>(
      [this](const wire::NodeSpanT& span) { result_.node_spans.push_back({span}); });
  dispatcher_.add_handler<wire::BackupLateT>(callbacks_.on_backup_late);
  dispatcher_.add_handler<wire::RootHeartbeat>([](const wire::RootHeartbeat&) {});
}

void Launcher::send_frame(Frame frame) {
  if (stream_) stream_->send_frame(std::move(frame));
}

void Launcher::handle_frame(const Frame& frame) {
  root_silence_ = {};
  if (!dispatcher_.dispatch_frame(frame)) handle_root_lost("sent a malformed frame");
}

void Launcher::handle_output(const wire::RankOutput& output, std::string_view data) {
  const auto job = running_jobs_.find(output.job_id());
  if (job == running_jobs_.end()) return;
  OutputSource source{output.job_id(), output.rank(), output.is_stderr() ? kStderr : kStdout};
  source.child_index = output.child_index();
  if (plan_.is_ensemble) source.member_index = job->second->member_index;
  // A lost node has not ended the incomplete lines of the previous attempt.
  if (std::exchange(run_indexes_[source.job_id], output.run_index()) != output.run_index()) {
    console_.end_job_sources(source.job_id);
    output_files_.end_job_sources(source.job_id);
  }
  if (data.empty()) unflushed_jobs_.insert(source.job_id);
  if (output_files_.has_file(source)) {
    output_files_.write_output(source, data);
  } else {
    console_.write_output(source, data);
  }
}

bool Launcher::has_event_log() const {
  return plan_.root_host || (plan_.tree.options && !plan_.tree.options->event_log_path.empty());
}

// A root logs a job's result only after this, and so after the AbortJob of a write error.
void Launcher::confirm_written_output() {
  if (!has_event_log() || !console_.is_drained() ||
      std::exchange(confirmed_frame_count_, output_frame_count_) == output_frame_count_) {
    return;
  }
  if (!unflushed_jobs_.empty()) flush_standard_streams();
  for (const JobId job_id : std::exchange(unflushed_jobs_, {})) {
    output_files_.flush_job_files(job_id);
  }
  send_frame(make_frame(wire::OutputWrittenT{.frame_count = output_frame_count_}));
}

void Launcher::flush_standard_streams() {
  for (const OutputStream stream : {kStdout, kStderr}) {
    const int error_number = os::flush_file(stream == kStdout ? STDOUT_FILENO : STDERR_FILENO);
    if (error_number != 0) handle_write_error(stream, error_number);
  }
}

void Launcher::handle_phase_ended(const wire::PhaseEndedT& phase) {
  result_.phases.push_back({phase.job_id, phase.phase, phase.fence_label});
  if (phase.phase == wire::Phase::TreeCommitted) {
    progress_timer_.start(kProgressDelay, [this] {
      console_.show_progress("all daemons started; starting the ranks");
    });
  }
  if (phase.phase != wire::Phase::Started || starting_jobs_.erase(phase.job_id) == 0) return;
  progress_timer_.cancel();
  console_.show_progress({});
  inputs_.start_job(phase.job_id);
}

// A failure without a time follows those that are known.
void Launcher::record_failure(JobId job_id, const wire::FailureTime& time) {
  std::pair key(time.term(), time.time_us());
  if (time.time_us() == 0 && !failed_jobs_.empty()) key = failed_jobs_.rbegin()->first;
  failed_jobs_.emplace(key, job_id);
}

void Launcher::handle_job_failed(const wire::JobFailedT& message) {
  const auto job = running_jobs_.find(message.job_id);
  if (job == running_jobs_.end()) return;
  record_failure(message.job_id, message.failure_time);
  if (plan_.is_ensemble && !message.reason.empty()) {
    report_member_failure(job->second->member_index, message.reason);
  }
}

void Launcher::handle_job_finished(wire::JobFinishedT message) {
  const auto job = running_jobs_.extract(message.job_id);
  if (!job) return;
  starting_jobs_.erase(message.job_id);
  inputs_.remove_job(message.job_id);
  for (const std::string& warning : message.warnings) {
    if (!printed_warnings_[message.job_id].contains(warning)) console_.write_message(warning);
  }
  printed_warnings_.erase(message.job_id);
  if (const auto failure = output_files_.finish_job(message.job_id);
      failure && message.exit_status == 0) {
    message.exit_status = kLaunchFailureStatus;
    message.reason = *failure;
  }
  result_.phases.push_back({message.job_id, wire::Phase::Finished});
  if (message.exit_status != 0) record_failure(message.job_id, message.failure_time);
  if (plan_.is_ensemble && message.exit_status != 0) {
    report_member_failure(job.mapped()->member_index, message.reason);
  }
  result_.finished_jobs.emplace(job.key(), std::move(message));
  if (running_jobs_.empty()) disconnect_root();
}

// A cause that all members share is reported once, at the end.
void Launcher::report_member_failure(uint32_t member_index, const std::string& reason) {
  const bool is_tree_failure =
      plan_.tree.options &&
      (result_.phases.empty() || result_.phases.front().phase != wire::Phase::TreeCommitted);
  if (abort_cause_ || is_tree_failure || reason == kTimeLimitReason) return;
  if (!reported_reasons_.insert(reason).second) return;
  console_.write_message(fmt::format("member {}: {}", member_index, reason));
}

void Launcher::handle_write_error(OutputStream stream, int error_number) {
  abort_jobs({error_number == EPIPE ? kSignalStatusBase + SIGPIPE : kLaunchFailureStatus,
              fmt::format("cannot write to {}: {}", get_stream_name(stream),
                          std::generic_category().message(error_number))},
             SIGTERM);
}

void Launcher::handle_file_error(const std::set<JobId>& job_ids, const std::string& reason) {
  if (!file_failure_) file_failure_ = {kLaunchFailureStatus, reason};
  for (const JobId job_id : job_ids) {
    send_frame(make_frame(
        wire::AbortJobT{.job_id = job_id, .exit_status = kLaunchFailureStatus, .reason = reason}));
  }
}

// The job continues, because rank 0 may not read its input at all. The root has the failure before
// the rank sees the end of its input.
void Launcher::handle_read_error(JobId job_id, const std::string& cause) {
  const std::string reason = "cannot read stdin: " + cause;
  if (reported_reasons_.insert(reason).second) console_.write_message(reason);
  if (!file_failure_) file_failure_ = {kLaunchFailureStatus, reason};
  send_frame(make_frame(wire::AbortJobT{.job_id = job_id,
                                        .exit_status = kLaunchFailureStatus,
                                        .reason = reason,
                                        .lets_ranks_finish = true}));
}

void Launcher::set_reading_paused(bool is_paused) {
  is_reading_paused_ = is_paused;
  if (stream_) stream_->set_reading_paused(is_paused);
}

void Launcher::watch_signals() {
  signals_.async_wait([this](const std::error_code& error, int signal_number) {
    if (error) return;
    watch_signals();
    handle_signal(signal_number);
  });
}

void Launcher::signal_jobs(int signal_number) {
  for (const auto& [job_id, job] : running_jobs_) {
    send_frame(make_frame(wire::SignalJobT{.job_id = job_id, .signal_number = signal_number}));
  }
}

void Launcher::handle_signal(int signal_number) {
  if (std::ranges::count(kForwardedSignals, signal_number) != 0) {
    signal_jobs(signal_number);
    return;
  }
  if (!termination_filter_.is_new_request(signal_number)) return;
  console_.enable_stall_timeout();
  if (++termination_signal_count_ > 1) console_.ignore_partial_writes();
  result_.is_interrupted = true;
  abort_jobs({kSignalStatusBase + signal_number, describe_termination(signal_number)},
             termination_signal_count_ == 1 ? signal_number : SIGKILL);
}

// Silence is counted in timer ticks, not by the clock, so a pause of the launcher adds one tick.
void Launcher::watch_root() {
  root_timer_.start(kRootCheckInterval, [this] {
    watch_root();
    report_output_progress();
    if (!is_reading_paused_) root_silence_ += measure_root_silence();
    const Duration timeout = termination_signal_count_ > 1 ? kForcedRootTimeout : kRootTimeout;
    if (root_silence_ <= timeout) return;
    callbacks_.on_root_silent();
    handle_root_lost(fmt::format("was silent for {} s", Seconds(timeout).count()));
  });
}

// The part of the last tick for which the root did not wait for a CPU.
Duration Launcher::measure_root_silence() {
  const Duration previous_time = std::exchange(root_cpu_time_, os::read_cpu_time(root_pid_));
  if (termination_signal_count_ > 1 || !os::has_runnable_thread(root_pid_)) {
    return kRootCheckInterval;
  }
  return std::clamp(root_cpu_time_ - previous_time, Duration(), kRootCheckInterval);
}

// After `banyan kill`, a resident root discards the output of a launcher that seems stalled.
void Launcher::report_output_progress() {
  const uint64_t progress_marker = console_.get_progress_marker();
  if (plan_.root_host &&
      std::exchange(reported_progress_marker_, progress_marker) != progress_marker) {
    send_frame(make_frame(wire::OutputReceiptT{}));
  }
}

void Launcher::record_cause(Outcome cause) {
  if (!abort_cause_) abort_cause_ = std::move(cause);
}

void Launcher::abort_jobs(Outcome cause, int signal_number) {
  record_cause(std::move(cause));
  // The queued members first, so that none takes the slots of an aborted one.
  for (size_t index = plan_.jobs.size(); index > 0; --index) {
    const JobId job_id = plan_.jobs[index - 1].spec.job_id;
    if (!running_jobs_.contains(job_id)) continue;
    send_frame(make_frame(wire::AbortJobT{.job_id = job_id,
                                          .exit_status = abort_cause_->exit_status,
                                          .reason = abort_cause_->reason,
                                          .signal_number = signal_number}));
  }
}

void Launcher::handle_root_lost(std::string_view detail) {
  if (has_time_limit_expired_) record_cause({kTimeLimitStatus, kTimeLimitReason});
  for (const auto& [job_id, job] : running_jobs_) output_files_.finish_job(job_id);
  record_cause(
      {kLaunchFailureStatus, fmt::format("the root daemon on {} {}",
                                         plan_.root_host.value_or(asio::ip::host_name()), detail)});
  disconnect_root();
}

void Launcher::disconnect_root() {
  stream_.reset();
  root_timer_.cancel();
  progress_timer_.cancel();
  callbacks_.on_disconnected();
  // The outcome is final only after the flush, which a write error, a signal or the time limit can
  // still cut short.
  console_.flush_output([this] {
    decide_outcome();
    const std::string& reason = result_.outcome.reason;
    if (!reason.empty() && !reported_reasons_.contains(reason)) console_.write_message(reason);
    if (const std::string states = format_rank_states(plan_, result_); !states.empty()) {
      console_.write_table(states);
    }
    if (plan_.is_ensemble) console_.write_table(format_member_outcomes(plan_, result_));
    console_.flush_output(callbacks_.on_finished);
  });
}

void Launcher::decide_outcome() {
  flush_standard_streams();
  Outcome& outcome = result_.outcome;
  for (const auto& [time, job_id] : failed_jobs_) {
    const auto job = result_.finished_jobs.find(job_id);
    if (outcome.exit_status != 0 || job == result_.finished_jobs.end()) continue;
    outcome = {job->second.exit_status, job->second.reason};
  }
  if (outcome.exit_status == 0) outcome = abort_cause_.value_or(file_failure_.value_or(Outcome{}));
}

}  // namespace banyan::cli
