// The ground truth about every job, and the promises that follow from it.
#pragma once

#include <map>
#include <set>

#include "core/base/event_log.hpp"
#include "core/job/job_table.hpp"
#include "simulation/context.hpp"
#include "wire/launcher_generated.h"

namespace banyan::simulation::admission {

inline constexpr int kScriptedExitCode = 3;

// What a job's ranks do. A rank exits once it has written, read and received all of it.
struct JobScript {
  JobId id = 0;
  uint64_t submission_id = 0;
  uint32_t output_count = 0;  // per rank; each chunk starts with its index
  uint32_t output_size = 0;
  Duration output_interval{};
  uint32_t input_count = 0;
  uint32_t signal_count = 0;
  uint32_t max_retry_count = 0;
  bool is_detached = false;
  bool is_endless = false;  // its launcher will be killed
  bool is_failing = false;  // rank 0 exits with kScriptedExitCode
  wire::FailurePolicy failure_policy = wire::FailurePolicy::Abort;
};

class ChildChecker;

class Checker {
 public:
  // A job's runs have the ids from its own on.
  static constexpr JobId kJobIdStep = 1 << 20;

  explicit Checker(Context& context) : context_(context) {}

  void add_job(const JobScript& script) { jobs_[script.id].script = script; }
  const JobScript& get_script(JobId run_id) { return get_job(run_id).script; }
  bool is_committed(JobId job_id) { return get_job(job_id).is_committed; }
  const IndexSet& get_failed_nodes() const { return failed_nodes_; }
  void set_node_failed(NodeIndex node) { failed_nodes_.insert(node); }

  bool has_run(JobId job_id) { return !get_job(job_id).runs.empty(); }
  // Its last run has started and ended without a failed rank.
  bool has_completed_run(JobId job_id);

  // From the root.
  void on_job_admitted(JobId job_id, const IndexSet& nodes);
  void on_job_finished(JobId job_id) { get_job(job_id).is_admitted = true; }
  void on_event_written(const Event& event);
  // From the nodes. `is_running` tells whether the rank and its node are still alive.
  void on_rank_started(JobId run_id, Rank rank, NodeIndex node, std::function<bool()> is_running);
  void on_output_written(JobId run_id, Rank rank) { ++get_rank(run_id, rank).written_count; }
  // Returns the text of the warning.
  std::string on_warning_issued(JobId run_id, Rank rank);
  void on_rank_failed(JobId run_id, Rank rank) {
    get_job(run_id).failed_runs.insert(run_id);
    add_cause_node(run_id, get_rank(run_id, rank).node);
  }
  void add_cause_node(JobId run_id, NodeIndex node) {
    avoidable_nodes_[get_script(run_id).submission_id].insert(node);
  }
  // From the clients.
  void on_job_submitted(JobId job_id);
  void on_job_committed(JobId job_id);
  void on_output_received(const wire::RankOutput& output, uint32_t chunk_index);
  void on_result_received(const wire::JobFinishedT& result);
  // From the last root.
  void check_recorded_result(JobId job_id, const wire::JobFinishedT* result);

  // If it is set, it decides what the ranks do, and checks their output and the results.
  ChildChecker* children = nullptr;
  uint32_t slot_count = 0;
  std::optional<NodeIndex> bad_node;  // every rank fails there
  bool is_order_strict = true;
  bool is_log_blocked = false;  // no write of the event log returns

 private:
  struct RankState {
    NodeIndex node = 0;
    std::function<bool()> is_running;
    uint32_t written_count = 0;
    uint32_t received_count = 0;
    std::string warning;  // empty: none
  };
  struct JobState {
    JobScript script;
    std::map<JobId, std::map<Rank, RankState>> runs;
    std::vector<JobId> predecessors;  // committed before this job was submitted
    bool is_committed = false;
    bool is_admitted = false;
    std::optional<int> exit_status;
    std::set<JobId> failed_runs;
    bool is_submission_logged = false;
    std::optional<int> logged_status;
  };

  JobState& get_job(JobId run_id) { return jobs_.at(run_id - run_id % kJobIdStep); }
  RankState& get_rank(JobId run_id, Rank rank) { return get_job(run_id).runs.at(run_id).at(rank); }
  void check_result(JobState& job, const wire::JobFinishedT& result);
  void check_warnings(const JobState& job, const wire::JobFinishedT& result) const;

  Context& context_;
  std::map<JobId, JobState> jobs_;
  IndexSet failed_nodes_;
  std::map<uint64_t, IndexSet> avoidable_nodes_;  // by submission: one of its ranks failed there
};

}  // namespace banyan::simulation::admission
