// A snapshot of the tree's nodes, jobs and open fences.
//
//   down  NodeStatusQuery  ordered with the fence decisions, so all nodes describe the same fences
//   up    NodeStatus       the local ranks that have entered each open fence
//
// The root does not wait for suspects, and for other nodes only until a timeout. In a resident tree
// it always waits for a quorum, which a root that has been replaced never gets.
#pragma once

#include "core/coordinator/job_coordinator.hpp"
#include "core/store/fence_id.hpp"
#include "wire/status_generated.h"

namespace banyan {

// The status of a job that has no nodes yet.
std::unique_ptr<wire::JobStatusT> make_job_status(const wire::JobSpecT& spec,
                                                  std::string_view phase);

class StatusCollector {
 public:
  // The status has suspect_nodes, dead_nodes and jobs.
  using Completion = std::function<void(wire::TreeStatusT)>;

  StatusCollector(ControlTree& tree, const JobTable& job_table, const JobCoordinator& jobs);

  // `completion` never runs inline.
  void collect_status(Completion completion);

 private:
  struct OpenFence {
    IndexSet participants;
    IndexSet entered_ranks;
  };

  void start_query();
  void handle_answer(NodeIndex origin, const wire::NodeStatusT& answer);
  void poll_suspects(Duration elapsed);
  void finish_query();
  wire::TreeStatusT make_status() const;

  ControlTree& tree_;
  const JobTable& job_table_;
  const JobCoordinator& jobs_;
  uint64_t query_id_ = 0;
  IndexSet pending_nodes_;
  std::map<FenceId, OpenFence> fences_;
  std::vector<Completion> completions_;       // of the query in progress
  std::vector<Completion> next_completions_;  // share the next query
  Timer timer_;
};

using StatusSource = std::function<void(StatusCollector::Completion)>;

}  // namespace banyan
