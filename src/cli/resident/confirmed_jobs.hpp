// The confirmed jobs of a `run --detach`, which returns 0 only once the queue store has them.
#pragma once

#include <set>

#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

class ConfirmedJobs {
 public:
  ConfirmedJobs(uint64_t submission_id, EventLogSync& log_sync)
      : submission_id_(submission_id), log_sync_(log_sync) {}

  // Also adds its submission to log_sync.
  void add_job(JobId job_id);
  // The root's answer for all jobs so far.
  void add_commit(const wire::RequestsCommittedT& commit) {
    has_unstored_jobs_ = commit.has_unstored_jobs;
  }
  // Returns at once if all are stored. Returns false, and prints why, if they are not.
  bool store_jobs(const TreeClient& tree,
                  std::chrono::seconds timeout = client_timing::kClientTimeout);

 private:
  uint64_t submission_id_;
  EventLogSync& log_sync_;
  std::set<JobId> job_ids_;
  bool has_unstored_jobs_ = false;
};

}  // namespace banyan::cli
