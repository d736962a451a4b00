// Every job that the root knows: queued, running or recently finished.
//
// In a resident tree each entry is a record, which a new root loads. Only a prefix of the updates
// may have survived, so each update leaves a consistent ledger.
//
// Results are forgotten by whole submissions: once they have been delivered and enough newer ones
// exist, or else when there are too many.
#pragma once

#include <set>

#include "core/control/log_throttle.hpp"
#include "core/control/record_store.hpp"
#include "wire/job_ledger_generated.h"

namespace banyan {

using SubmissionId = uint64_t;

// The jobs that may wait for slots. A submission is accepted or refused as a whole.
inline constexpr size_t kMaxQueuedJobCount = 16384;

class JobLedger {
 public:
  struct Submission {
    const wire::SubmitOptionsT& get_options() const { return *entry.options; }

    wire::SubmissionEntryT entry;
    std::vector<JobId> job_ids;
    uint32_t unfinished_count = 0;
    uint32_t delivered_count = 0;
    size_t counted_job_count = 0;  // in History::last_result_index
    uint64_t result_index = 0;     // of its last result, among those of its kind; 0 until then
    bool expects_jobs = false;     // its submitter is connected and has more to add
  };

  // Loads the entries in `records`, and saves all changes there.
  void attach_records(RecordStore& records, LogThrottle& throttle);

  // For attach_records to load. A job's submission comes first.
  static void save_entry(RecordStore& records, const wire::SubmissionEntryT& entry);
  static void save_entry(RecordStore& records, const wire::JobEntryT& entry);

  // Ignores a known submission.
  void add_submission(const wire::SubmitOptionsT& options);
  // Changes are saved with the submission's next update.
  wire::SubmitOptionsT& get_mutable_options(SubmissionId submission_id) {
    return *submissions_.at(submission_id).entry.options;
  }
  // A submission is not forgotten while it expects jobs. Ignores an unknown submission_id.
  void set_expects_jobs(SubmissionId submission_id, bool expects_jobs);
  wire::JobEntryT& add_job(SubmissionId submission_id, wire::JobSpecT spec, int64_t time_ms);
  void save_job(const wire::JobEntryT& job);
  void finish_job(wire::JobEntryT& job, const wire::JobFinishedT& result, int64_t time_ms);
  // These three may erase finished submissions, the first those of the same kind as submission_id.
  void forget_old_results(SubmissionId submission_id);
  void release_result(JobId job_id);
  void release_submission(SubmissionId submission_id);

  wire::JobEntryT* find_job(JobId job_id);
  const Submission* find_submission(SubmissionId submission_id) const;
  std::map<JobId, wire::JobEntryT>& get_jobs() { return jobs_; }
  const std::map<SubmissionId, Submission>& get_submissions() const { return submissions_; }
  uint64_t get_last_order() const { return last_order_; }
  // The time since the submission of a job that was loaded from the records.
  Duration get_age(JobId job_id) const;
  // Of an unfinished job.
  std::vector<std::string> get_environment(const wire::JobEntryT& job) const;

 private:
  // The finished submissions of one kind, attached or detached, by result_index.
  struct History {
    size_t min_result_count;
    uint64_t last_result_index = 0;
    size_t result_count = 0;
    std::map<uint64_t, SubmissionId> submissions;
    std::set<uint64_t> released_indexes;
  };

  History& get_history(const Submission& submission);
  void save_submission(const Submission& submission);
  void add_to_history(Submission& submission);
  void remove_from_history(Submission& submission);
  void trim_history(History& history);
  void erase_submission(SubmissionId submission_id);

  RecordStore* records_ = nullptr;
  LogThrottle* throttle_ = nullptr;
  std::map<SubmissionId, Submission> submissions_;
  std::map<JobId, wire::JobEntryT> jobs_;
  std::set<JobId> delivered_jobs_;  // of submissions that are not yet released
  uint64_t last_order_ = 0;
  History attached_history_{.min_result_count = 128};
  History detached_history_{.min_result_count = 1024};
};

}  // namespace banyan
