// The confirmed jobs of a `run --detach`, which it stores itself if the root has not.
#pragma once

#include <set>

#include "cli/plan/launch_plan.hpp"
#include "cli/resident/event_log_sync.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

class ConfirmedJobs {
 public:
  ConfirmedJobs(const LaunchPlan& plan, const wire::SubmitOptionsT& options, EventLogSync& log_sync)
      : plan_(plan), options_(options), log_sync_(log_sync) {}

  // Also adds its submission to log_sync.
  void add_job(JobId job_id);
  void add_start(JobId job_id) { started_job_ids_.insert(job_id); }
  // The root's answer for all jobs so far.
  void add_commit(const wire::TreeDescriptionT& tree, const wire::RequestsCommittedT& commit);
  // Does nothing if all are stored. Prints why it has failed.
  void store_jobs(const wire::TreeDescriptionT& tree);

 private:
  std::string encode_records(const wire::TreeDescriptionT& tree) const;

  const LaunchPlan& plan_;
  const wire::SubmitOptionsT& options_;
  EventLogSync& log_sync_;
  std::set<JobId> job_ids_;
  std::set<JobId> started_job_ids_;
  size_t stored_count_ = 0;
  uint32_t term_ = 0;
  uint64_t last_order_ = 0;
};

}  // namespace banyan::cli
