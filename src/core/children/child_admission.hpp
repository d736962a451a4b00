// Gives spawned jobs their slots, or refuses them (docs/child-jobs.md). They are never queued.
//
// An owner holds the slots of its map whether or not its ranks still run, and the ranks that it has
// spawned use those first. For the rest it *borrows* slots from the pool. A death returns none, so
// that a replacement finds its slot. The end of a child returns those that no live rank needs.
#pragma once

#include <list>

#include "core/children/child_placement.hpp"
#include "core/children/slot_pool.hpp"
#include "core/coordinator/job_coordinator.hpp"

namespace banyan {

class ChildAdmission {
 public:
  using RankCounts = std::map<NodeIndex, uint32_t>;
  struct Owner {
    SlotPool& pool;
    const JobMap* held_map = nullptr;  // null once its own slots are free
    IndexSet excluded_nodes;
    Duration launch_timeout{};
    bool is_suspended = false;
  };
  // All take the id of an owner's run.
  struct Ports {
    std::function<Owner(JobId)> get_owner;
    std::function<std::vector<std::string>(JobId)> get_environment;
    std::function<void(JobId, std::string type, IndexSet nodes, const std::string& text,
                       std::optional<int> exit_status)>
        log_event;
  };

  ChildAdmission(ControlTree& tree, const JobTable& job_table, JobCoordinator& jobs, Ports ports);

  // On a new root, once the runs are restored: borrows the slots of their children. Requests wait
  // for this call on any root.
  void start_admission();
  // Call when Owner::held_map has changed.
  void update_slots(JobId owner_id);
  void handle_finished_child(const wire::JobSpecT& spec, const wire::JobFinishedT& result);
  // By owner.
  const std::map<JobId, RankCounts>& get_borrowed_counts() const { return borrowed_counts_; }

 private:
  // Of an owner and its spawned jobs.
  struct Usage {
    RankCounts held_counts;
    RankCounts live_counts;
    RankCounts total_counts;  // with the ranks that have ended
    RankCounts child_counts;  // the live ranks of the jobs that may end while a request waits
  };
  struct Request {
    NodeIndex origin;
    wire::SpawnRequestT message;
    TimePoint deadline;
  };

  Usage measure_usage(JobId owner_id, const Owner& owner, JobId requester_id = 0) const;
  std::vector<FreeSlots> list_free_slots(JobId owner_id, const Owner& owner, const Usage& usage,
                                         const wire::SpawnRequestT& request) const;
  // Throws std::invalid_argument if a program names a host without a node.
  std::vector<RankDemand> list_demands(const Job& parent, const wire::SpawnRequestT& request) const;
  void handle_requests();
  // Returns false if the request waits.
  bool handle_request(Request& request);
  void start_child(const Job& parent, const Owner& owner, const Request& request,
                   std::vector<wire::MapBlock> blocks);
  void refuse_request(const Job& parent, const Request& request, const std::string& reason);

  Mesh& mesh_;
  const JobTable& job_table_;
  JobCoordinator& jobs_;
  Ports ports_;
  bool is_admitting_ = false;
  std::list<Request> requests_;
  std::map<JobId, RankCounts> borrowed_counts_;  // by owner, without zeros
  Timer retry_timer_;
};

}  // namespace banyan
