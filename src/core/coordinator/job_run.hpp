// The root's state of one run of a job.
#pragma once

#include <optional>

#include "core/control/control_tree.hpp"
#include "core/coordinator/job_warnings.hpp"
#include "core/job/job_failures.hpp"
#include "core/job/job_family.hpp"
#include "core/job/job_protocol.hpp"
#include "core/job/sync_points.hpp"

namespace banyan {

// Equal warnings and errors of a run are collected until none has arrived for this long.
inline constexpr std::chrono::milliseconds kMessageCollectionInterval{200};

enum class RunPhase : uint8_t { kPreparing, kStarting, kRunning, kEnding, kFinished };

struct JobRun {
  JobRun(const Job& job, ControlTree& tree, Scheduler& scheduler)
      : job(job),
        failures(tree.mesh.get_view().get_term()),
        tolerated_deaths(tree.mesh.get_view().get_term()),
        sync_points(tree, job, failures),
        warnings(JobWarnings::kMaxLineCount +
                 (job.spec.reports_cpu_masks ? job.map.get_all_nodes().size() : 0)),
        deadline_timer(scheduler),
        death_timer(scheduler),
        deferral_timer(scheduler),
        core_dump_timer(scheduler),
        lease_timer(scheduler),
        exit_report_timer(scheduler),
        time_limit_timer(scheduler),
        attempt_limit_timer(scheduler),
        hold_timer(scheduler),
        warning_timer(scheduler),
        slow_end_timer(scheduler),
        child_timer(scheduler),
        truncation_timer(scheduler) {}

  // A new root cannot tell whether a job on one node has started (run_records.hpp).
  bool awaits_prepared_vote() const {
    return phase == RunPhase::kPreparing || (phase == RunPhase::kStarting && !preparation_time);
  }

  IndexSet get_lost_nodes() const {
    return failures.get_lost_nodes() | tolerated_deaths.get_lost_nodes();
  }
  // Only a node that is live at the end confirms that its ranks have exited with 0.
  bool has_survivors() const {
    return family.has_surviving_child ||
           !(failed_ranks | job.map.get_ranks(get_lost_nodes())).contains(job.map.get_all_ranks());
  }
  JobFailures& select_failures(const wire::FailureT& failure) {
    return is_tolerated(job.spec, failure) ? tolerated_deaths : failures;
  }

  const Job& job;
  RunPhase phase = RunPhase::kPreparing;
  wire::JobFinishedT result;  // without what follows from `failures` and `warnings`
  JobFailures failures;
  JobFailures tolerated_deaths;  // they give the status only if no rank survives
  SyncPointSeries sync_points;
  JobWarnings warnings;
  IndexSet failed_ranks;              // dead ranks, without those that EndJob killed
  bool has_unsaved_failures = false;  // or finished ranks, or warnings
  bool has_pending_abort = false;
  // Of AcknowledgeFailure.
  std::optional<LogPosition> acknowledgement_position;
  IndexSet unannounced_dead_ranks;
  IndexSet nodes_with_pending_exit;      // as in RanksFailed
  bool is_end_deferred = false;          // as in the last DeferEnd
  bool has_deferral_expired = false;     // until nodes_with_pending_exit is empty
  bool is_suspended = false;             // by SIGSTOP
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
  Timer deferral_timer;  // while a pending exit holds up other ranks
  Timer core_dump_timer;
  Timer lease_timer;                   // pending while ranks of a lost node may run
  IndexSet nodes_without_exit_report;  // of those that need one
  Timer exit_report_timer;             // pending while there are any, until their leases expire
  Timer time_limit_timer;
  std::optional<Duration> attempt_delay;  // from creation_time until the attempt's time counts
  Timer attempt_limit_timer;
  bool has_recorded_hold = false;  // a record has had result.is_start_withheld
  Timer hold_timer;                // until that record is saved
  Timer warning_timer;
  Timer slow_end_timer;
  JobFamily family;
  Timer child_timer;  // after a child has finished
  // With JobSpec.awaits_truncation. The time of the JobPrepared vote, while the start waits.
  std::optional<TimePoint> truncation_request_time;
  bool is_output_truncated = false;
  Timer truncation_timer;
};

inline void announce_to_run(ControlTree& tree, const JobRun& run, const Frame& frame) {
  tree.announcer.announce_frame(run.job.map.get_all_nodes(), frame);
}

}  // namespace banyan
