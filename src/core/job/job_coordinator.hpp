// The root's side of the job protocol. It decides each job's dead ranks and exit status.
#pragma once

#include <csignal>
#include <map>
#include <optional>
#include <string>

#include "core/control/control_tree.hpp"
#include "core/job/job_failures.hpp"
#include "core/job/job_family.hpp"
#include "core/job/job_protocol.hpp"
#include "core/job/job_table.hpp"
#include "core/job/job_warnings.hpp"
#include "core/job/sync_points.hpp"
#include "wire/job_record_generated.h"

namespace banyan {

inline constexpr const char* kTimeLimitReason = "the time limit expired";
inline constexpr const char* kAttemptTimeLimitReason = "the attempt time limit expired";

// Subtracts the time for which a job has waited from its time limit, if it has one.
void reduce_time_limit(wire::JobSpecT& spec, Duration elapsed);

class JobCoordinator {
 public:
  struct Ports {
    // Frames of launcher.fbs.
    std::function<void(JobId, const Frame&)> send_to_launcher;
    std::function<std::string(NodeIndex)> get_host_name;
    // Nodes that failure detection currently cannot reach.
    std::function<IndexSet()> get_suspects;
    // For the first time, every node of a job has voted.
    std::function<void()> on_job_prepared;
    StatisticsSource get_statistics;
    // The suspects, without nodes whose first answer is not yet due.
    std::function<IndexSet()> get_silent_nodes = get_suspects;
    // The job's slots are free, but its output may not be consumed yet. cause_nodes is as in its
    // result.
    std::function<void(JobId, const IndexSet& cause_nodes)> on_ranks_exited =
        [](JobId, const IndexSet&) {};
    // Precedes the run's result, unless another node's refusal has ended the run.
    std::function<void(NodeIndex, const wire::JobRefusedT&)> on_refusal =
        [](NodeIndex, const wire::JobRefusedT&) {};
    // The job's launcher has not consumed all output, which its nodes therefore wait for.
    std::function<bool(JobId)> is_output_pending = [](JobId) { return false; };
    // Dead nodes that have not crashed, as far as this root knows. Their ranks run until their
    // leases expire.
    std::function<IndexSet()> get_unreachable_dead_nodes = [] { return IndexSet(); };
    // Whether the refusals of a crashed node may come from its firewall. Its ranks then count as
    // running until confirm_exit, or until its lease has expired.
    std::function<bool(NodeIndex)> needs_exit_report = [](NodeIndex) { return false; };
    // A time at which all of these nodes were still alive, if this root knows one.
    std::function<std::optional<TimePoint>(const IndexSet&)> find_last_answer_time =
        [](const IndexSet&) { return std::nullopt; };
    // Every node has prepared the job. Its ranks start in `task`, which may run inline.
    std::function<void(JobId, std::function<void()> task)> run_before_start =
        [](JobId, const std::function<void()>& task) { task(); };
    // For a restored job, whose record does not have it.
    std::function<std::vector<std::string>(JobId)> get_environment = [](JobId) {
      return std::vector<std::string>();
    };
    // In place of the JobFinished of a spawned job.
    std::function<void(const wire::JobSpecT&, const wire::JobFinishedT&)> on_spawned_job_finished =
        [](const wire::JobSpecT&, const wire::JobFinishedT&) {};
  };

  struct RecordedRun {
    JobMap map;  // of its slots
    Duration age;
  };

  // Passes one line about a job's ranks to its second argument, soon.
  using RankDescriber = std::function<void(JobId, std::function<void(std::string)>)>;

  JobCoordinator(ControlTree& tree, JobTable& job_table, Ports ports);

  // It runs at a job's time limit, before the ranks are signalled.
  void set_rank_describer(RankDescriber describer) { describe_ranks_ = std::move(describer); }
  void submit_job(wire::JobSpecT spec, Duration launch_timeout);
  void signal_job(const wire::SignalJobT& request);
  // `frame` is a RankInput.
  void send_input(JobId job_id, const Frame& frame);
  void abort_job(const wire::AbortJobT& request);
  // The node's daemon has exited, and all of its processes have been killed.
  void confirm_exit(NodeIndex node);
  void report_phase(JobId job_id, wire::Phase phase, std::string fence_label = {}) const;
  // Sends JobFailed if the job has a cause of failure.
  void report_failure(JobId job_id);
  // `time` is on this root's clock.
  wire::FailureTime make_failure_time(TimePoint time) const;
  // Stops and resumes the ranks' output, for a launcher that does not keep up.
  void set_output_paused(bool is_paused);
  // These three are for jobs with an output window.
  void acknowledge_output(std::span<const wire::OutputPosition> positions);
  void resend_output(JobId job_id);
  void discard_output(JobId job_id);
  // Whether all ranks have started, and the job is not being ended.
  bool is_running(JobId job_id) const;
  // For display. Empty for an unknown job.
  std::string_view get_phase_name(JobId job_id) const;
  IndexSet get_silent_nodes() const { return ports_.get_silent_nodes(); }
  // On a new root: continues the jobs in the tree's records. The previous root may already have
  // sent a job's JobFinished.
  void restore_jobs();
  std::optional<RecordedRun> find_recorded_run(JobId job_id) const;
  std::string describe_nodes(const IndexSet& nodes) const;
  std::vector<std::string> get_host_names(const IndexSet& nodes) const;

  // The rest is for child jobs (job_children.cpp). submit_job attaches a spec with a `child` to its
  // parent, which must pass this check.
  bool can_have_children(JobId job_id) const;
  void end_children(JobId job_id, int signal_number = SIGTERM);
  // Whether the request's job and node exist, and no root has passed it to one of the next two.
  bool is_request_open(NodeIndex origin, const wire::SpawnRequestT& request) const;
  void refuse_spawn_request(NodeIndex origin, const wire::SpawnRequestT& request,
                            const std::string& reason);
  // Sets the job's id, which it returns, and its index.
  JobId submit_spawned_job(wire::JobSpecT spec, Duration launch_timeout);
  // The unfinished spawned jobs that descend from a run, without any step in between.
  std::vector<JobId> list_spawned_jobs(JobId job_id) const;
  // Those that are known to have died or exited.
  IndexSet get_ended_ranks(JobId job_id) const;

 private:
  enum class Phase : uint8_t { kPreparing, kStarting, kRunning, kEnding, kFinished };

  struct Run {
    Run(const Job& job, ControlTree& tree, Scheduler& scheduler)
        : job(job),
          failures(tree.mesh.get_view().get_term()),
          tolerated_deaths(tree.mesh.get_view().get_term()),
          sync_points(tree, job, failures),
          warnings(JobWarnings::kMaxLineCount +
                   (job.spec.reports_cpu_masks ? job.map.get_all_nodes().size() : 0)),
          deadline_timer(scheduler),
          death_timer(scheduler),
          core_dump_timer(scheduler),
          lease_timer(scheduler),
          exit_report_timer(scheduler),
          time_limit_timer(scheduler),
          warning_timer(scheduler),
          slow_end_timer(scheduler),
          child_timer(scheduler) {}

    // A new root cannot tell whether a job on one node has started (job_recovery.cpp).
    bool awaits_prepared_vote() const {
      return phase == Phase::kPreparing || (phase == Phase::kStarting && !preparation_time);
    }

    IndexSet get_lost_nodes() const {
      return failures.get_lost_nodes() | tolerated_deaths.get_lost_nodes();
    }
    JobFailures& select_failures(const wire::FailureT& failure) {
      return is_tolerated(job.spec, failure) ? tolerated_deaths : failures;
    }

    const Job& job;
    Phase phase = Phase::kPreparing;
    wire::JobFinishedT result;  // without what follows from `failures` and `warnings`
    JobFailures failures;
    JobFailures tolerated_deaths;  // they give the status only if no rank survives
    SyncPointSeries sync_points;
    JobWarnings warnings;
    IndexSet failed_ranks;              // dead ranks, without those that EndJob killed
    bool has_unsaved_failures = false;  // or finished ranks, or warnings
    bool has_pending_abort = false;
    IndexSet unannounced_dead_ranks;
    IndexSet nodes_with_pending_exit;      // as in RanksFailed
    bool is_end_deferred = false;          // as in the last DeferEnd
    std::optional<int> due_signal_number;  // of a failure that ends the job
    IndexSet killed_nodes;                 // as in JobDrained
    Duration launch_timeout{};
    int end_signal_number = 0;
    bool has_recent_output = false;
    TimePoint creation_time;                   // of its record
    std::optional<Duration> preparation_time;  // from then until the JobPrepared vote
    uint16_t rendezvous_port = 0;              // of that vote
    bool is_output_discarded = false;
    bool has_recent_core_dump = false;
    IndexSet nodes_with_file_output;  // have sent FileOutputPending during this end timeout
    bool is_end_requested = false;    // by the user or the time limit; no core dump is then awaited
    bool is_finish_deferred = false;  // for lease_timer, exit_report_timer or a child
    wire::Statistics baseline;        // of a resident tree: the root's counters before the job
    Timer deadline_timer;             // for the launch, then for the end
    Timer death_timer;
    Timer core_dump_timer;
    Timer lease_timer;                   // pending while ranks of a lost node may run
    IndexSet nodes_without_exit_report;  // of those that need one
    Timer exit_report_timer;             // pending while there are any, until their leases expire
    Timer time_limit_timer;
    Timer warning_timer;
    Timer slow_end_timer;
    JobFamily family;
    Timer child_timer;  // after a child has finished
  };

  Run* find_run(JobId job_id);
  Run& add_run(const Job& job, Duration launch_timeout, Duration age);
  void save_record(Run& run);
  void save_failures();
  void erase_record(JobId job_id);
  void restore_job(const wire::JobRecordT& record, Duration age);
  void add_vote_handlers();
  void start_ranks(JobId job_id, TimePoint prepared_time);
  void add_report_handlers();
  void announce_frame(const Run& run, const Frame& frame);
  void handle_failures(NodeIndex origin, const wire::RanksFailedT& report);
  void handle_failure_age(NodeIndex origin, const wire::FailureAgeT& report);
  static void withdraw_time_limit(Run& run);
  void handle_lost_nodes(Run& run, const IndexSet& newly_dead_nodes);
  void wait_for_leases(Run& run, const IndexSet& lost_nodes);
  void limit_core_dumps(Run& run);
  void handle_launch_timeout(Run& run);
  void handle_time_limit(Run& run);
  void record_usage(Run& run, const wire::JobDrainedT& total) const;
  void announce_spec(const Run& run, const wire::JobSpecT& spec);
  void handle_refusal(NodeIndex origin, const wire::JobRefusedT& refusal);
  void announce_deaths(Run& run);
  void end_job(Run& run, int signal_number);
  std::chrono::milliseconds get_kill_timeout(const Run& run) const;
  void end_failed_job_if_due(Run& run);
  void start_end_timeout(Run& run, Duration kill_timeout);
  void finish_job(Run& run);
  void handle_node_error(NodeIndex origin, const wire::AbortJobT& request);
  void add_warning(Run& run, const std::string& text, const IndexSet& nodes);
  void send_warnings(Run& run);
  void report_slow_end(Run& run) const;
  NodeDescriber make_node_describer() const;
  void add_root_failure(Run& run, const wire::FailureT& failure);
  void add_node_failure(Run& run, NodeIndex origin, const wire::FailureT& failure);
  // Follows each addition to run.failures.
  void apply_failure(Run& run, const wire::FailureT& failure, bool is_first);
  static bool has_survivors(const Run& run);
  wire::JobFinishedT make_result(const Run& run) const;

  // For a spawned job, passes on only output and warnings, as frames of its owner.
  void send_to_launcher(const Run& run, const Frame& frame) const;
  Run* find_parent(const Run& run);
  std::vector<Run*> list_children(const Run& run);
  void attach_child(const Run& run);
  void withdraw_child(Run& run, const std::string& reason, int signal_number);
  void withdraw_unclaimed_child(Run& run);
  void withdraw_orphaned_child(Run& run);
  void handle_spawn_receipt(const wire::SpawnReceiptT& receipt);
  void report_spawn_error(Run& parent, Rank rank, const std::string& reason);
  void send_spawn_result(const Run& run, wire::SpawnResultT result);
  void pass_failure_to_parent(const Run& run, bool ends_parent);
  void detach_child(const Run& run, const wire::JobFinishedT& result);
  void answer_finished_child(const Run& run, Run& parent, const wire::JobFinishedT& result);
  void record_child_result(const Run& run, Run& parent, const wire::JobFinishedT& result);

  ControlTree& tree_;
  JobTable& job_table_;
  Ports ports_;
  RankDescriber describe_ranks_;
  std::map<JobId, Run> runs_;
  IndexSet exited_nodes_;  // as in confirm_exit
  bool is_output_paused_ = false;
  bool has_prepared_job_ = false;
};

}  // namespace banyan
