// The jobs that a daemon or the root knows. The job protocol changes the table; the other protocols
// observe it. Every node of a job has added it before any rank starts, so a frame for an unknown
// job belongs to a finished one. A node without ranks in a job relays for it and never adds it.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "core/topology/job_map.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

// The APIs through which a rank calls its daemon. One rank may use both, and initializes and
// finalizes each on its own. kPmi is PMI-1 or PMIx; unlike libbanyan it can be initialized again.
enum class RankInterface : uint8_t { kLibbanyan, kPmi };

struct Job {
  // The local ranks that make no further call through `interface`.
  const IndexSet& get_ended_ranks(RankInterface interface) const {
    return interface == RankInterface::kPmi ? exited_local_ranks : ended_local_ranks;
  }

  // The dead set that ranks and operators see.
  IndexSet get_failed_ranks() const { return dead_ranks - finished_lost_ranks; }

  JobId id = 0;
  wire::JobSpecT spec;
  JobMap map;
  IndexSet local_ranks;  // empty on the root
  // Added to a local rank, it gives a number that no running rank of the node's other jobs has.
  uint32_t first_node_rank = 0;
  // Local ranks that make no further libbanyan call: they have finalized it, exited or died.
  IndexSet ended_local_ranks;
  // The subset of ended_local_ranks whose process has terminated.
  IndexSet exited_local_ranks;
  // The subset of ended_local_ranks that died, which can precede the exit. The root adds them to
  // dead_ranks a round trip later.
  IndexSet dead_local_ranks;
  // Decided by the root, and announced in order with fence outcomes. It includes the ranks of dead
  // nodes.
  IndexSet dead_ranks;
  // The subset of those that had exited without dying before their node was lost. Fences and
  // messages treat them as dead, because that node no longer reports their exits.
  IndexSet finished_lost_ranks;
  IndexSet finished_ranks;        // on the root: those that are known to have exited without dying
  uint64_t dead_ranks_epoch = 0;  // equal epochs mean equal results of get_failed_ranks
  std::vector<wire::IndexRange> encoded_failed_ranks;  // that result, which every local rank gets
};

// A child job that a rank has requested, and that has no launcher of its own.
inline bool is_spawned(const wire::JobSpecT& spec) {
  return spec.child && !spec.child->has_launcher;
}

// Whether its nodes replace and remove files while they prepare it.
inline bool has_node_output_files(const wire::JobSpecT& spec) {
  const auto is_file = [](const std::string& path) { return !path.empty() && path != "/dev/null"; };
  return is_file(spec.stdout_path) || is_file(spec.stderr_path);
}

// The run whose launcher and slots the job uses.
inline JobId get_owner_id(const Job& job) {
  return is_spawned(job.spec) ? job.spec.child->owner_run_id : job.id;
}

inline uint32_t get_universe_size(const Job& job) {
  return std::max(job.spec.universe_size, job.map.get_rank_count());
}

// The Job is updated before the call, and keeps its address until on_job_removed returns.
class JobObserver {
 public:
  virtual ~JobObserver() = default;
  virtual void on_job_added(const Job& /*job*/) {}
  // Runs when `rank` finalizes libbanyan, when it dies, and when its process terminates.
  virtual void on_local_rank_ended(const Job& /*job*/, Rank /*rank*/) {}
  // On the root this runs after the deaths were announced and, for a dead node, inside the view
  // change: before any ballot can complete without that node.
  virtual void on_ranks_died(const Job& /*job*/, const IndexSet& /*newly_dead_ranks*/) {}
  // On the root: Job::finished_ranks has grown.
  virtual void on_ranks_finished(const Job& /*job*/) {}
  // The ranks of all live nodes have exited, and the job's slots are reused. An observer drops its
  // references to the job's store. on_job_removed may also come without this call.
  virtual void on_store_released(const Job& /*job*/) {}
  virtual void on_job_removed(const Job& /*job*/) {}
  // The local ranks that wait in a fence of this observer.
  virtual IndexSet get_entered_ranks(JobId /*job_id*/) const { return {}; }
};

class JobTable {
 public:
  explicit JobTable(NodeIndex self) : self_(self) {}

  // Observers run in the order in which they were added; on_store_released and on_job_removed in
  // the reverse order.
  void add_observer(JobObserver& observer) { observers_.push_back(&observer); }
  const Job* find_job(JobId job_id) const;
  const std::map<JobId, Job>& get_jobs() const { return jobs_; }
  // Of all observers.
  IndexSet get_entered_ranks(JobId job_id) const;

  // Returns nullptr if spec.map is invalid or spec.job_id is in use. On the root, it sets
  // shared_rank_count in the job's copy of `spec`, unless an earlier root has decided that.
  const Job* add_job(const wire::JobSpecT& spec, bool is_restored = false);
  // `rank` has finalized libbanyan. Ignores a rank that has already ended.
  void finalize_local_rank(JobId job_id, Rank rank);
  // `rank` has died with its program, although its own process has not exited.
  void mark_local_rank_dead(JobId job_id, Rank rank);
  // The process of `rank` has terminated. Ignores a repeated call.
  void end_local_rank(JobId job_id, Rank rank, bool is_dead);
  // Increments the job's epoch, unless all of `newly_dead_ranks` are in `finished_ranks`.
  void add_dead_ranks(JobId job_id, const IndexSet& newly_dead_ranks,
                      const IndexSet& finished_ranks = {});
  void add_finished_ranks(JobId job_id, const IndexSet& ranks);
  // Ignores an unknown job. A new root may repeat it.
  void release_store(JobId job_id);
  void remove_job(JobId job_id);

 private:
  // Adds or, with a `sign` of -1, subtracts the ranks of `map`. Returns JobSpec.shared_rank_count.
  uint32_t update_rank_counts(const JobMap& map, int sign);
  uint32_t find_free_node_ranks(uint32_t rank_count) const;

  NodeIndex self_;
  std::vector<uint32_t> rank_counts_;  // on the root: of all jobs, by node
  std::map<JobId, Job> jobs_;
  std::vector<JobObserver*> observers_;
};

}  // namespace banyan
