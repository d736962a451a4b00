// Ends a run: announces its deaths and its end, waits until no rank can be running, and sends the
// result.
#pragma once

#include "core/coordinator/child_jobs.hpp"
#include "core/coordinator/output_control.hpp"

namespace banyan {

class RunTerminator {
 public:
  RunTerminator(ControlTree& tree, JobTable& job_table, RunTable& runs,
                const CoordinatorPorts& ports, RunRecords& records, const ResultBuilder& results,
                LauncherReporter& launcher, const OutputControl& output, ChildJobs& children)
      : tree_(tree),
        job_table_(job_table),
        runs_(runs),
        ports_(ports),
        records_(records),
        results_(results),
        launcher_(launcher),
        output_(output),
        children_(children) {}

  void announce_deaths(JobRun& run);
  void limit_core_dumps(JobRun& run);
  void end_job(JobRun& run, int signal_number);
  void end_failed_job_if_due(JobRun& run);
  void set_suspended(JobRun& run, bool is_suspended);
  void wait_for_leases(JobRun& run, const IndexSet& newly_dead_nodes);
  // The node's daemon has exited, and all of its processes have been killed.
  void confirm_exit(NodeIndex node);
  // Removes the run, unless it must wait for a lease, an exit report or a child.
  void finish_job(JobRun& run);

 private:
  std::chrono::milliseconds get_kill_timeout(const JobRun& run) const;
  void handle_deferral_timeout(JobRun& run);
  void start_end_timeout(JobRun& run, Duration kill_timeout);

  ControlTree& tree_;
  JobTable& job_table_;
  RunTable& runs_;
  const CoordinatorPorts& ports_;
  RunRecords& records_;
  const ResultBuilder& results_;
  LauncherReporter& launcher_;
  const OutputControl& output_;
  ChildJobs& children_;
  IndexSet exited_nodes_;  // as in confirm_exit
};

}  // namespace banyan
