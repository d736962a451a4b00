// A snapshot of the ranks' processes.
//
//   down  RankQuery  to the nodes of one job, or of all
//   up    NodeRanks  for each job of a node: process ids, states and, on request, grouped stacks
//
// The root waits neither for suspects nor beyond the query's timeout; their ranks are Unknown.
#pragma once

#include "core/coordinator/job_coordinator.hpp"
#include "core/job/rank_host.hpp"
#include "wire/rank_status_generated.h"

namespace banyan {

// The root's side. A node's is in core/job/rank_queries.cpp.
class RankCollector {
 public:
  using Completion = std::function<void(const wire::RankStatusT&)>;

  RankCollector(ControlTree& tree, const JobTable& job_table, const JobCoordinator& jobs);

  // For all jobs. `completion` never runs inline.
  void collect_ranks(const wire::RankStatusRequestT& request, Completion completion);
  // One line about the job's ranks, after a short time at most.
  void describe_job(JobId job_id, std::function<void(std::string)> completion);

 private:
  using StackKey = std::pair<std::vector<std::string>, std::string>;

  struct JobAnswers {
    JobMap map;
    IndexSet pending_nodes;
    std::map<NodeIndex, wire::NodeRanksT> nodes;
    std::map<StackKey, IndexSet> stacks;
  };

  struct Query {
    explicit Query(Scheduler& scheduler) : timer(scheduler) {}

    std::map<JobId, JobAnswers> jobs;
    size_t stack_count = 0;
    Completion completion;
    Timer timer;
  };

  void start_query(wire::RankQueryT announcement, Duration timeout, Completion completion);
  void handle_answer(NodeIndex origin, wire::NodeRanksT answer);
  void poll_suspects(uint64_t query_id, Duration remaining_time);
  bool is_answered(const Query& query, const IndexSet& silent_nodes) const;
  void finish_query(uint64_t query_id);
  std::unique_ptr<wire::JobRanksT> merge_answers(JobId job_id, JobAnswers& answers) const;
  std::string describe_states(const wire::JobRanksT& job) const;

  ControlTree& tree_;
  const JobTable& job_table_;
  const JobCoordinator& jobs_;
  uint64_t last_query_id_ = 0;
  std::map<uint64_t, Query> queries_;
};

std::string_view get_rank_state_name(wire::RankState state);
// For example "rank 7" or "ranks 0-3,7,9 and 12 more".
std::string format_ranks(const IndexSet& ranks);

}  // namespace banyan
