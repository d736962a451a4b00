// A node's side of the job protocol. It decides which local exits are deaths.
#pragma once

#include <map>
#include <set>

#include "core/control/control_tree.hpp"
#include "core/job/event_reporter.hpp"
#include "core/job/finish_reporter.hpp"
#include "core/job/job_protocol.hpp"
#include "core/job/rank_host.hpp"
#include "core/job/rank_sessions.hpp"
#include "core/job/stdio_relay.hpp"
#include "core/job/sync_points.hpp"

namespace banyan {

class JobRunner : public RankEvents {
 public:
  // Returns what the node lacks to run that many jobs and ranks at once, if anything.
  using CapacityCheck =
      std::function<std::optional<std::string>(size_t job_count, size_t rank_count)>;

  JobRunner(ControlTree& tree, JobTable& job_table, StatisticsSource get_statistics);

  // Must be called before the first frame is delivered.
  void set_rank_host(RankHost& host) { host_ = &host; }
  // As Node::wait_for_lease. It precedes a preparation that changes files.
  void set_lease_guard(std::function<void()> guard) { wait_for_lease_ = std::move(guard); }
  // `handler` runs before the first local rank of each job starts.
  void set_start_handler(std::function<void()> handler) { start_handler_ = std::move(handler); }
  // The root keeps a job that fails the check waiting, unless it would be the node's only one.
  void set_capacity_check(CapacityCheck check) { check_capacity_ = std::move(check); }
  StdioRelay& get_stdio_relay() { return stdio_relay_; }
  // See FenceParticipant::RankPoller.
  bool poll_ranks(JobId job_id, const IndexSet& ranks) {
    host_->poll_ranks(job_id, ranks);
    return !host_->has_terminating_rank(job_id, ranks);
  }
  // Whether `rank`, or the process of its latest session, no longer runs.
  bool is_rank_terminating(JobId job_id, Rank rank);
  // Call it before on_rank_initialized. No fence of `rank` is confirmed once `pid` terminates.
  void set_session_pid(JobId job_id, Rank rank, RankInterface interface, int pid) {
    if (pid > 0) host_->set_session_pid(job_id, rank, interface, pid);
  }
  int find_rank_pid(JobId job_id, Rank rank) { return host_->find_rank_pid(job_id, rank); }
  // The program of `rank` has ended without finalizing. Its wrapper's exit will give the status.
  void report_program_death(JobId job_id, Rank rank);
  // The end of the job no longer waits for the wrapper of `rank`, if that rank is dead.
  void cancel_pending_exit(JobId job_id, Rank rank);
  // on_rank_aborted follows after a delay.
  void report_pending_abort(const wire::AbortPendingT& abort);
  // Ends the job whatever its failure policy. The root adds the host to `reason`.
  void abort_job(JobId job_id, int exit_status, std::string reason,
                 bool follows_early_death = false);

  void on_rank_initialized(JobId job_id, Rank rank, RankInterface interface) override;
  void on_rank_finalized(JobId job_id, Rank rank, RankInterface interface) override;
  void on_rank_aborted(JobId job_id, Rank rank, int exit_code, const std::string& message) override;
  void on_rank_exited(JobId job_id, Rank rank, RankExit exit) override;
  void on_rank_crashed(JobId job_id, Rank rank, RankExit exit) override;
  void on_session_terminated(JobId job_id, Rank rank, RankInterface interface,
                             bool has_successor) override;
  void on_core_dump_pending(JobId job_id) override;
  void on_file_output_pending(JobId job_id) override;
  void on_rank_output(JobId job_id, Rank rank, bool is_stderr, Bytes data) override;
  void on_output_lost(JobId job_id, Rank rank, const std::string& cause) override;
  void on_job_warning(JobId job_id, const std::string& text) override;
  void on_job_drained(JobId job_id) override;

 private:
  enum class Phase : uint8_t { kPreparing, kPrepared, kStarting, kRunning, kDrained };

  struct Run {
    Run(const Job& job, ControlTree& tree, const SyncPointTimes& sync_points)
        : job(job),
          events(tree, job, sync_points),
          finish_reporter(tree, job),
          notification_timer(tree.mesh.get_scheduler()),
          time_limit_timer(tree.mesh.get_scheduler()),
          attempt_limit_timer(tree.mesh.get_scheduler()),
          kill_timer(tree.mesh.get_scheduler()) {}

    const Job& job;
    Phase phase = Phase::kPreparing;
    bool is_first_job = false;  // of this node
    bool has_started_ranks = false;
    RankSessions sessions;
    bool is_end_deferred = false;  // as in DeferEnd
    wire::JobDrainedT usage;       // of the ranks that have exited
    uint64_t last_output_sequence = 0;
    std::set<uint64_t> signal_request_ids;
    std::vector<int> early_signal_numbers;  // from a new root that has not yet sent StartJob
    std::optional<int> end_signal_number;
    TimePoint span_start_time;
    wire::Statistics baseline;  // of a resident tree: the daemon's counters before the job
    EventReporter events;
    FinishReporter finish_reporter;
    Timer notification_timer;
    Timer time_limit_timer;     // counts from the arrival of the JobSpec
    Timer attempt_limit_timer;  // likewise, or from the StartJob of a detached job
    Timer kill_timer;
  };

  template <typename Message>
  void add_announcement_handler(void (JobRunner::*handler)(Run&, const Message&));
  void handle_new_root();
  Run* find_run(JobId job_id);
  bool refuse_if_full(const wire::JobSpecT& spec);
  void prepare_job(const wire::JobSpecT& spec);
  void cast_prepared_vote(Run& run);
  void start_job(Run& run, const wire::StartJobT& announcement);
  void signal_job(Run& run, const wire::SignalJobT& announcement);
  static void report_slow_launch(Run& run);
  void add_dead_ranks(Run& run, const wire::RanksDiedT& announcement);
  void defer_end(Run& run, const wire::DeferEndT& announcement);
  void schedule_notification_check(Run& run);
  void abort_unnotified_ranks(Run& run, uint64_t dead_ranks_epoch);
  void start_attempt_timer(Run& run);
  void record_running_ranks(Run& run);
  void end_job(Run& run, const wire::EndJobT& announcement);
  void kill_ranks(Run& run);
  void remove_job(Run& run, const wire::RemoveJobT& announcement);
  void start_span(Run& run) const;
  // Reports the span if the job is traced, and starts the next.
  void end_span(Run& run, const char* name);
  void finish_launch_step(Run& run, const std::optional<LaunchError>& error, Frame vote);
  static bool is_death_fatal(const Run& run, Rank rank);
  static void report_death_without_status(Run& run, Rank rank);
  void end_rank(Run& run, Rank rank, RankExit exit);
  void vote_if_drained(Run& run);
  void report_output(JobId job_id, const Frame& frame);
  void handle_window_change(JobId job_id, bool is_full);
  void update_output_pause();

  ControlTree& tree_;
  JobTable& job_table_;
  StatisticsSource get_statistics_;
  RankHost* host_ = nullptr;
  std::function<void()> wait_for_lease_ = [] {};
  std::function<void()> start_handler_;
  CapacityCheck check_capacity_;
  StdioRelay stdio_relay_;
  SyncPointTimes sync_points_{tree_, job_table_};
  std::map<JobId, Run> runs_;
  size_t output_window_bytes_;
  bool is_output_paused_ = false;
  bool has_received_job_ = false;
};

}  // namespace banyan
