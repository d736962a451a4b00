// The part of JobCoordinator that pauses the output of one job.
//
// The output lane's window is shared by all jobs of a node. The root withholds its acknowledgements
// only until the job's nodes have voted that they no longer read its pipes. That bounds the output
// in flight, and delays the other jobs by one round trip.
#include "core/job/job_coordinator.hpp"

namespace banyan {

void JobCoordinator::set_job_output_paused(JobId job_id, bool is_paused) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  run->is_output_paused = is_paused;
  run->has_recent_output = true;
  announce_frame(*run,
                 make_frame(wire::PauseOutputT{
                     .job_id = job_id, .is_paused = is_paused, .sequence = ++run->pause_sequence}));
  set_pause_pending(job_id, is_paused);
}

void JobCoordinator::handle_pause_vote(const wire::PauseOutputT& vote) {
  const Run* run = find_run(vote.job_id);
  if (run != nullptr && run->pause_sequence == vote.sequence) set_pause_pending(vote.job_id, false);
}

void JobCoordinator::set_pause_pending(JobId job_id, bool is_pending) {
  const bool has_changed =
      is_pending ? pausing_jobs_.insert(job_id).second : pausing_jobs_.erase(job_id) != 0;
  if (has_changed) set_output_paused(!pausing_jobs_.empty());
}

}  // namespace banyan
