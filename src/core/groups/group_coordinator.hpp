// The root's side of groups across jobs. It tells the nodes of a job about the jobs that they watch
// (remote_jobs.hpp), and announces the success of a group's fence (group_fences.hpp).
//
// A watch is a record, so a new root reports deaths to the same jobs. A fence needs no state here.
#pragma once

#include "core/control/control_tree.hpp"
#include "core/groups/members.hpp"
#include "core/job/job_table.hpp"

namespace banyan {

class GroupCoordinator : private JobObserver {
 public:
  GroupCoordinator(ControlTree& tree, JobTable& job_table,
                   std::function<std::string(NodeIndex)> get_host_name);

  // On a new root, before it restores the jobs.
  void restore_watches();

 private:
  void on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) override;
  void on_ranks_finished(const Job& job) override;
  void on_job_removed(const Job& job) override;

  void add_watch(NodeIndex origin, const wire::WatchRemoteJobT& request);
  wire::JobSpecT describe_job(const Job& job) const;
  void announce_state(const wire::RemoteJobStateT& state);
  void decide_fence(const VoteKey& key, const wire::GroupFenceVoteT& vote);

  ControlTree& tree_;
  JobTable& job_table_;
  std::function<std::string(NodeIndex)> get_host_name_;
  // The nodes of each watching job, by the watched job and the watching job.
  std::map<JobId, std::map<JobId, IndexSet>> watchers_;
  std::set<JobId> jobs_with_unannounced_exits_;
  Timer exit_timer_{tree_.mesh.get_scheduler()};
};

}  // namespace banyan
