// Records why a run ends: a failed rank or node, a refusal, a timeout or the user's request.
#pragma once

#include "core/coordinator/run_terminator.hpp"

namespace banyan {

inline constexpr const char* kTimeLimitReason = "the time limit expired";
inline constexpr const char* kStopReason = "the tree was stopped";
inline constexpr const char* kAttemptTimeLimitReason = "the attempt time limit expired";

class FailureHandler {
 public:
  // Passes one line about a job's ranks to its second argument, soon.
  using RankDescriber = std::function<void(JobId, std::function<void(std::string)>)>;

  FailureHandler(ControlTree& tree, RunTable& runs, const CoordinatorPorts& ports,
                 RunRecords& records, const ResultBuilder& results, LauncherReporter& launcher,
                 ChildJobs& children, RunTerminator& terminator)
      : tree_(tree),
        runs_(runs),
        ports_(ports),
        records_(records),
        results_(results),
        launcher_(launcher),
        children_(children),
        terminator_(terminator) {}

  // It runs at a job's time limit, before the ranks are signalled.
  void set_rank_describer(RankDescriber describer) { describe_ranks_ = std::move(describer); }

  void handle_failures(NodeIndex origin, const wire::RanksFailedT& report);
  void handle_failure_age(NodeIndex origin, const wire::FailureAgeT& report);
  void handle_node_error(NodeIndex origin, const wire::AbortJobT& request);
  void handle_refusal(NodeIndex origin, const wire::JobRefusedT& refusal);
  // May remove the run.
  void handle_lost_nodes(JobRun& run, const IndexSet& newly_dead_nodes);
  void handle_launch_timeout(JobRun& run);
  void handle_time_limit(JobRun& run, const char* reason);
  static void withdraw_late_end(JobRun& run);
  void abort_job(const wire::AbortJobT& request);
  void add_root_failure(JobRun& run, const wire::FailureT& failure);
  // Follows each addition to run.failures.
  void apply_failure(JobRun& run, const wire::FailureT& failure, bool is_first);

 private:
  void add_node_failure(JobRun& run, NodeIndex origin, const wire::FailureT& failure);

  ControlTree& tree_;
  RunTable& runs_;
  const CoordinatorPorts& ports_;
  RunRecords& records_;
  const ResultBuilder& results_;
  LauncherReporter& launcher_;
  ChildJobs& children_;
  RunTerminator& terminator_;
  RankDescriber describe_ranks_;
};

}  // namespace banyan
