// The ground truth about jobs whose ranks spawn children, and the promises of docs/child-jobs.md.
#pragma once

#include "simulation/admission/checker.hpp"
#include "simulation/random.hpp"
#include "wire/child_job_generated.h"

namespace banyan::simulation::admission {

class ChildChecker {
 public:
  // What one rank does before it exits.
  struct RankScript {
    uint32_t output_count = 0;
    uint32_t spawn_count = 0;  // one request after the other
    Duration step_interval{};
    bool is_failing = false;  // it is killed by a signal at the end
  };

  ChildChecker(Context& context, Checker& checker)
      : context_(context), checker_(checker), random_(context.scenario.seed + 1) {}

  // From the nodes. `is_running` tells whether the rank and its node are still alive.
  RankScript on_rank_started(const Job& job, Rank rank, uint32_t node_rank,
                             std::function<bool()> is_running);
  wire::SpawnRequestT make_request(const Job& job, Rank rank);
  void on_spawn_result(const wire::SpawnRequestT& message, const wire::SpawnResultT& result);
  // As in MPI_Init, a child's ranks wait until the requesting rank knows of them.
  bool is_connected(const Job& job) const;
  void on_output_written(JobId run_id, Rank rank) { ++get_rank(run_id, rank).written_count; }
  void on_rank_failed(JobId run_id, Rank rank) {
    get_rank(run_id, rank).has_failed = true;
    checker_.add_cause_node(runs_.at(run_id).owner_run_id, get_rank(run_id, rank).node);
  }
  // From the clients, and the result also from the last root.
  void on_output_received(const wire::RankOutput& output, uint32_t chunk_index);
  void check_result(const JobScript& script, const wire::JobFinishedT& result);

 private:
  struct RankState {
    NodeIndex node = 0;
    uint32_t node_rank = 0;
    std::function<bool()> is_running;
    uint32_t written_count = 0;
    uint32_t received_count = 0;
    bool has_failed = false;
  };
  struct RunState {
    JobId owner_run_id = 0;
    uint32_t depth = 0;
    std::vector<wire::MapBlock> map;
    std::map<Rank, RankState> ranks;
  };
  struct Request {
    uint32_t rank_count = 0;
    std::optional<JobId> child_id;  // the only run that may start ranks for it
    std::optional<bool> has_succeeded;
  };

  RankState& get_rank(JobId run_id, Rank rank) { return runs_.at(run_id).ranks.at(rank); }
  void check_node_load(NodeIndex node, uint32_t node_rank) const;

  Context& context_;
  Checker& checker_;
  Random random_;
  std::map<JobId, RunState> runs_;
  std::vector<Request> requests_;  // a child's argument is its index
  std::set<JobId> finished_job_ids_;
};

}  // namespace banyan::simulation::admission
