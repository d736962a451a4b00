// The root's unfinished runs.
#pragma once

#include <map>
#include <vector>

#include "core/coordinator/job_run.hpp"

namespace banyan {

class RunTable {
 public:
  JobRun& add_run(const Job& job, ControlTree& tree) {
    return runs_.try_emplace(job.id, job, tree, tree.mesh.get_scheduler()).first->second;
  }
  void remove_run(JobId job_id) { runs_.erase(job_id); }

  bool has_run(JobId job_id) const { return runs_.contains(job_id); }
  JobRun& get_run(JobId job_id) { return runs_.at(job_id); }
  JobRun* find_run(JobId job_id);
  const JobRun* find_run(JobId job_id) const;
  JobRun* find_parent(const JobRun& run);
  std::vector<JobRun*> list_children(const JobRun& run);
  std::map<JobId, JobRun>& get_runs() { return runs_; }

 private:
  std::map<JobId, JobRun> runs_;
};

}  // namespace banyan
