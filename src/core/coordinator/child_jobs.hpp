// Ties a child job to its parent (docs/child-jobs.md).
//
// A child is a run like any other, whose spec has a `child`. Three rules hold for every such run:
// its parent finishes after it, the parent's end ends it, and the parent's signals reach it.
//
// A *spawned* child has no launcher of its own. It uses that of its *owner*, the nearest ancestor
// that has one. Its start is the answer to a SpawnRequest, and its failure is one of its parent.
#pragma once

#include <csignal>

#include "core/coordinator/launcher_reporter.hpp"
#include "core/coordinator/run_records.hpp"

namespace banyan {

class ChildJobs {
 public:
  // The functions of these names in JobCoordinator, FailureHandler and RunTerminator.
  struct Ports {
    std::function<void(wire::JobSpecT, Duration launch_timeout)> submit_job;
    std::function<void(JobRun&, const wire::FailureT&)> add_root_failure;
    std::function<void(JobRun&, const wire::FailureT&, bool is_first)> apply_failure;
    std::function<void(JobRun&, int signal_number)> end_job;
    std::function<void(JobRun&)> end_failed_job_if_due;
    std::function<void(JobRun&)> finish_job;
  };

  ChildJobs(ControlTree& tree, RunTable& runs, RunRecords& records, const ResultBuilder& results,
            LauncherReporter& launcher, Ports ports)
      : tree_(tree),
        runs_(runs),
        records_(records),
        results_(results),
        launcher_(launcher),
        ports_(std::move(ports)) {}

  // The parent of a submitted child must pass this check.
  bool can_have_children(JobId job_id) const;
  // Whether SIGSTOP has stopped the run, and so the launchers that its ranks have started.
  bool is_suspended(JobId job_id) const;
  // Lets a new root know that of a run and its descendants.
  void save_suspension(JobId job_id);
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
  // Whether ranks of this owner or of its spawned jobs may still run on a lost node.
  bool may_dead_ranks_run(JobId owner_id) const;

  void attach_child(const JobRun& run);
  void detach_child(const JobRun& run, const wire::JobFinishedT& result);
  void withdraw_unclaimed_child(JobRun& run) const;
  void withdraw_orphaned_child(JobRun& run);
  void withdraw_unconnected_child(JobRun& run, const IndexSet& lost_nodes) const;
  void handle_connection(JobId child_id);
  void handle_spawn_receipt(const wire::SpawnReceiptT& receipt);
  void send_spawn_result(const JobRun& run, wire::SpawnResultT result);
  void pass_failure_to_parent(const JobRun& run, bool ends_parent);

 private:
  void withdraw_child(JobRun& run, const std::string& reason, int signal_number) const;
  void report_spawn_error(JobRun& parent, Rank rank, const std::string& reason);
  void answer_finished_child(const JobRun& run, JobRun& parent, const wire::JobFinishedT& result);
  void record_child_result(const JobRun& run, JobRun& parent, const wire::JobFinishedT& result);

  ControlTree& tree_;
  RunTable& runs_;
  RunRecords& records_;
  const ResultBuilder& results_;
  LauncherReporter& launcher_;
  Ports ports_;
};

}  // namespace banyan
