#include "core/coordinator/run_table.hpp"

namespace banyan {

JobRun* RunTable::find_run(JobId job_id) {
  const auto entry = runs_.find(job_id);
  return entry == runs_.end() ? nullptr : &entry->second;
}

const JobRun* RunTable::find_run(JobId job_id) const {
  const auto entry = runs_.find(job_id);
  return entry == runs_.end() ? nullptr : &entry->second;
}

JobRun* RunTable::find_parent(const JobRun& run) {
  return run.job.spec.child ? find_run(run.job.spec.child->parent_run_id) : nullptr;
}

// A new root may not have restored all of them yet.
std::vector<JobRun*> RunTable::list_children(const JobRun& run) {
  std::vector<JobRun*> children;
  for (const JobId child_id : run.family.child_ids) {
    if (JobRun* child = find_run(child_id)) children.push_back(child);
  }
  return children;
}

}  // namespace banyan
