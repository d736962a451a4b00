// Relates the clocks of a job's nodes to the root's, so that a later root can prove that a node's
// failure has preceded a cause that this root has recorded (job_failures.hpp).
//
//   SyncPoint (down)  SyncPointReached (vote)  each node notes the time, and the root that of the
//   result
//
// No node's time is after the root's, and none is earlier by more than the round trip. The
// JobPrepared vote is the sync point 0. The root uses the one with the least error, and adds others
// while that error, which grows with the clocks' drift, exceeds kMinAgeLead.
#pragma once

#include <map>

#include "core/control/control_tree.hpp"
#include "core/job/job_failures.hpp"
#include "core/job/job_table.hpp"

namespace banyan {

// On the root, for one run.
class SyncPointSeries {
 public:
  // `failures` gets the best sync point. The series ends once it is not empty.
  SyncPointSeries(ControlTree& tree, const Job& job, JobFailures& failures)
      : tree_(tree), job_(job), failures_(failures), timer_(tree.mesh.get_scheduler()) {}

  // `error` is that of the sync point 0, or none if this root has not observed it.
  void start_series(std::optional<Duration> error);
  void handle_result(const VoteKey& key);

 private:
  Duration get_error() const;
  void schedule_sync_point();
  void send_sync_point();

  ControlTree& tree_;
  const Job& job_;
  JobFailures& failures_;
  uint64_t best_id_ = 0;
  TimePoint best_time_;
  Duration best_round_trip_{};
  uint32_t sent_count_ = 0;
  uint64_t pending_id_ = 0;  // 0: none
  TimePoint send_time_;
  uint32_t retry_count_ = 0;  // since the error was last small enough
  Timer timer_;
};

// On a node: the times of each job's sync points, apart from the one with id 0.
class SyncPointTimes final : public JobObserver {
 public:
  SyncPointTimes(ControlTree& tree, JobTable& job_table);

  std::vector<wire::SyncPointOffset> get_offsets(JobId job_id, TimePoint time) const;

 private:
  void on_job_removed(const Job& job) override { times_.erase(job.id); }
  void handle_sync_point(const Job& job, const wire::SyncPointT& announcement);

  ControlTree& tree_;
  std::map<JobId, std::map<uint64_t, TimePoint>> times_;
};

}  // namespace banyan
