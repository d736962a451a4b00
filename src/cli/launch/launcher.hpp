// The launcher's side of launcher.fbs: submits jobs to a root, prints their output, turns
// signals into requests, and collects the result.
#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cli/plan/launch_plan.hpp"
#include "cli/results/run_result.hpp"
#include "cli/stdio/console.hpp"
#include "cli/stdio/job_inputs.hpp"
#include "cli/stdio/suspension.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "net/local/frame_stream.hpp"
#include "wire/dispatcher.hpp"
#include "wire/job_spec_generated.h"
#include "wire/stream_generated.h"

namespace banyan::cli {

class Launcher {
 public:
  struct Callbacks {
    // The root has been silent for longer than its lease. on_disconnected follows.
    std::function<void()> on_root_silent;
    // Every job has finished, or the root is lost. The socket is closed.
    std::function<void()> on_disconnected;
    // All output is written, and the result is final.
    std::function<void()> on_finished;
    std::function<void(const wire::BackupLateT&)> on_backup_late;
  };

  // `root_pid` has the other end of `root_socket`. `plan` must outlive the launcher.
  Launcher(asio::io_context& context, Scheduler& scheduler, os::FileDescriptor root_socket,
           pid_t root_pid, const LaunchPlan& plan, Callbacks callbacks);

  void submit_jobs();
  const RunResult& get_result() const { return result_; }

 private:
  void add_frame_handlers();
  void send_frame(Frame frame);
  void handle_frame(const Frame& frame);
  void handle_output(const wire::RankOutput& output, std::string_view data);
  bool has_event_log() const;
  void confirm_written_output();
  void flush_standard_streams();
  void handle_phase_ended(const wire::PhaseEndedT& phase);
  void report_member_failure(uint32_t member_index, const std::string& reason);
  void signal_jobs(int signal_number);
  void record_failure(JobId job_id, const wire::FailureTime& time);
  void handle_job_failed(const wire::JobFailedT& message);
  void handle_job_finished(wire::JobFinishedT message);
  void handle_write_error(OutputStream stream, int error_number);
  void handle_file_error(const std::set<JobId>& job_ids, const std::string& reason);
  void handle_read_error(JobId job_id, const std::string& cause);
  void set_reading_paused(bool is_paused);
  void watch_signals();
  void handle_signal(int signal_number);
  void watch_root();
  Duration measure_root_silence();
  void report_output_progress();
  void record_cause(Outcome cause);
  void abort_jobs(Outcome cause, int signal_number);
  void handle_root_lost(std::string_view detail);
  void disconnect_root();
  void decide_outcome();

  asio::io_context& context_;
  pid_t root_pid_;
  const LaunchPlan& plan_;
  Callbacks callbacks_;
  Console console_;
  OutputFiles output_files_;
  JobInputs inputs_;
  Dispatcher<> dispatcher_;
  std::optional<net::FrameStream> stream_;
  asio::signal_set signals_;
  Timer root_timer_;
  Timer time_limit_timer_;
  Timer progress_timer_;
  Timer confirmation_timer_;
  Suspension suspension_;
  std::map<JobId, const wire::JobSpecT*> running_jobs_;
  std::set<JobId> starting_jobs_;
  std::set<JobId> unflushed_jobs_;         // a node's output may have ended since the last receipt
  std::map<JobId, uint32_t> run_indexes_;  // of each job's latest output
  // By the fields of FailureTime, with duplicates.
  std::multimap<std::pair<uint64_t, int64_t>, JobId> failed_jobs_;
  std::set<std::string> reported_reasons_;
  std::map<JobId, std::set<std::string>> printed_warnings_;
  uint64_t output_frame_count_ = 0;
  uint64_t confirmed_frame_count_ = 0;
  RunResult result_;
  // The launcher's own first cause. A failure that the root reports takes precedence.
  std::optional<Outcome> abort_cause_;
  std::optional<Outcome> file_failure_;  // the first, which may follow the end of the file's jobs
  Duration root_silence_{};
  Duration root_cpu_time_{};
  uint64_t reported_progress_marker_ = 0;
  bool is_reading_paused_ = false;
  bool has_time_limit_expired_ = false;
  int termination_signal_count_ = 0;
  TerminationFilter termination_filter_;
};

}  // namespace banyan::cli
