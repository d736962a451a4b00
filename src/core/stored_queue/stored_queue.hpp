// A queue as its records describe it, and its translation for the tree that resumes it.
#pragma once

#include <map>
#include <span>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/frame.hpp"
#include "wire/queue_store_generated.h"

namespace banyan {

struct StoredOutcome {
  int exit_status = 0;
  std::string message;  // as in the event log
};
using StoredOutcomes = std::map<JobId, StoredOutcome>;

// Adds the outcomes in `record`, if it has any, for which is_selected(job_id) is true.
void collect_outcomes(const Frame& record, const std::function<bool(JobId)>& is_selected,
                      StoredOutcomes& outcomes);

// Adds the outcome to `results`, and flushes them once they fill a record.
void append_result(JobId job_id, const StoredOutcome& outcome, wire::StoredResultsT& results,
                   std::string& records);
// Moves `results`, unless they are empty, to a record at the end of `records`.
void flush_results(wire::StoredResultsT& results, std::string& records);

// The reason of a job whose dependency has failed with exit_status, or else has no result.
std::string describe_failed_dependency(JobId job_id, std::optional<int> exit_status);

// An unfinished job's entry has only the variables that differ from its submission's.
std::vector<std::string> get_job_environment(const wire::JobEntryT& job,
                                             const wire::SubmissionEntryT& submission);
void set_job_environment(wire::JobEntryT& job, std::vector<std::string> variables,
                         const wire::SubmissionEntryT& submission);

// Every function that reads records throws std::runtime_error if they are malformed.
struct StoredQueue {
  // A later record replaces that of the same job or submission.
  void add_record(const Frame& record);
  void add_records(const Bytes& records);
  // Appends the jobs of `other` that this queue lacks.
  void append_jobs(StoredQueue other);
  size_t count_unfinished_jobs() const;
  // The unfinished jobs, and the dependencies that are no job of this queue.
  std::vector<JobId> list_jobs_without_outcome() const;
  // Finishes the jobs that have an outcome. A dependency that this queue lacks, such as an attached
  // job, has ended with its tree unless it has one.
  void apply_outcomes(const StoredOutcomes& other_outcomes);
  // Calls convert(variables, kept_names) with the whole environment of each unfinished job, and the
  // names that its command line has set.
  void convert_environments(
      const std::function<void(std::vector<std::string>&, std::span<const std::string>)>& convert);
  // Renumbers the nodes for a tree of new_hosts, and sets the jobs' ages.
  void move_to_tree(std::span<const std::string> new_hosts, int64_t time_ms);
  std::string encode_records() const;

  std::vector<std::string> hosts;
  IndexSet dead_nodes;
  uint64_t last_order = 0;
  std::map<uint64_t, wire::SubmissionEntryT> submissions;
  std::map<JobId, wire::JobEntryT> jobs;
  StoredOutcomes outcomes;  // of attached jobs
};

}  // namespace banyan
