// Copies the ledger's detached jobs to the queue store, from which `start --resume` restores them.
//
// A root first writes a snapshot, and then appends each changed entry. Whatever interrupts that,
// such as a failed write, is followed by another snapshot, so memory does not grow with the
// backlog. One write is in flight, and has all that has accumulated during the previous one. Only
// committed state is written.
#pragma once

#include "core/queue/state/job_ledger.hpp"
#include "core/stored_queue/records.hpp"
#include "wire/queue_store_generated.h"

namespace banyan {

class QueueRecorder {
 public:
  // Writes and syncs. Never runs on_written inline. A blocked file system delays it without limit.
  using WriteFunction = std::function<void(QueueUpdate, std::function<void(bool)> on_written)>;
  struct Ports {
    WriteFunction write_update;
    std::function<wire::StoredNodesT()> describe_nodes;
    std::function<bool(JobId)> is_running;
    std::function<void(std::function<void()>)> run_after_commit;
  };

  QueueRecorder(Scheduler& scheduler, JobLedger& ledger);

  // Before this call nothing is recorded, and everything counts as stored.
  void start_recording(Ports ports);
  // These three ignore an attached job.
  void record_new_job(const wire::JobEntryT& job);
  void record_job(const wire::JobEntryT& job);
  void record_result(const wire::JobEntryT& job);
  // For an attached job that others depend on.
  void record_attached_result(const wire::JobEntryT& job);
  void record_nodes();
  // Replaces the stored records, which removes the environments of finished jobs.
  void request_snapshot();
  // Runs task(is_stored), possibly inline, once the changes so far are synced, or that has failed
  // or timed out. Tasks run in order.
  void run_after_store(std::function<void(bool)> task);
  // The records of a snapshot, for another process to store.
  std::string encode_snapshot();

 private:
  bool is_recorded(const wire::JobEntryT& job) const;
  void append_job(const wire::JobEntryT& job, std::set<SubmissionId>& submission_ids,
                  std::string& records);
  void append_state(std::string& records) const;
  void schedule_write();
  void begin_snapshot();
  // Returns true once the snapshot is complete.
  bool extend_snapshot();
  void start_write();
  void handle_write(bool is_written);
  void discard_changes();
  void run_waiting_tasks();

  JobLedger& ledger_;
  std::optional<Ports> ports_;
  // While true, changes are not recorded.
  bool needs_snapshot_ = true;
  bool has_failed_ = false;  // since the last complete snapshot
  bool has_timed_out_ = false;
  bool is_writing_ = false;
  bool has_changed_nodes_ = false;
  // An earlier root, or a failed write, may have omitted some of the ledger's results.
  bool needs_all_results_ = true;
  std::optional<JobId> snapshot_cursor_;  // the next job of an incomplete snapshot
  std::set<SubmissionId> recorded_submissions_;
  QueueUpdate update_;
  wire::StoredResultsT results_;
  size_t snapshot_size_bytes_ = 0;
  size_t appended_size_bytes_ = 0;
  // Changes so far, those in the last write that has begun, and those that are synced.
  uint64_t change_count_ = 0;
  uint64_t written_count_ = 0;
  uint64_t stored_count_ = 0;
  std::deque<std::pair<uint64_t, std::function<void(bool)>>> waiting_tasks_;  // with change_count_
  Duration retry_interval_{};
  Timer write_timer_;
  Timer timeout_timer_;
};

}  // namespace banyan
