// Copies the ledger's detached jobs to the queue store, from which `start --resume` restores them.
//
// A root first writes a snapshot, and then appends each changed entry. Whatever interrupts that,
// such as a failed write, is followed by another snapshot, so memory does not grow with the
// backlog. One write is in flight, and has all that has accumulated during the previous one. Only
// committed state is written. An idle queue sends empty updates, which find a replaced file or a
// claim of the store.
#pragma once

#include "core/queue/state/job_ledger.hpp"
#include "core/queue/state/queue_writer_set.hpp"
#include "wire/queue_store_generated.h"

namespace banyan {

class QueueRecorder {
 public:
  struct Ports {
    ControlTree* tree;
    QueueWriterSet::WriteFunction write_update;  // in the root's process
    std::function<void()> on_superseded;
    std::function<wire::StoredNodesT()> describe_nodes;
    std::function<bool(JobId)> is_running;
  };

  QueueRecorder(Scheduler& scheduler, JobLedger& ledger);

  // Before this call nothing is recorded, and everything counts as stored.
  void start_recording(Ports ports);
  // These two ignore an attached job.
  void record_new_job(const wire::JobEntryT& job);
  void record_job(const wire::JobEntryT& job);
  // That of an attached job is written a little later, and synced with the next snapshot.
  void record_result(const wire::JobEntryT& job);
  // Syncs it at once, for an attached job that others depend on.
  void record_attached_result(const wire::JobEntryT& job);
  void record_nodes();
  // Replaces the stored records, which removes the environments of finished jobs.
  void request_snapshot();
  // Runs `task`, possibly inline, once the changes so far are synced, however long that takes.
  // Tasks run in order.
  void run_after_store(std::function<void()> task);
  // Runs task(is_stored) likewise, or as soon as all writers have failed or a write is slow.
  void run_after_attempt(std::function<void(bool)> task);
  // As in QueueWriterSet.
  QueueWriterSet::WriterId add_writer(std::string name, QueueWriterSet::WriteFunction write_update);
  void remove_writer(QueueWriterSet::WriterId id) { writers_.remove_writer(id); }
  std::string describe_failure() const { return writers_.describe_failure(); }

 private:
  bool is_recorded(const wire::JobEntryT& job) const;
  void append_job(const wire::JobEntryT& job);
  void append_state();
  void add_result(const wire::JobEntryT& job);
  void schedule_write();
  void begin_snapshot();
  // Returns true once the snapshot is complete.
  bool extend_snapshot();
  void start_write();
  void schedule_next_write();
  void handle_write(QueueWriterSet::Outcome outcome);
  void discard_changes();
  void run_waiting_tasks();

  JobLedger& ledger_;
  std::optional<Ports> ports_;
  QueueWriterSet writers_;
  // While true, changes are not recorded.
  bool needs_snapshot_ = true;
  bool has_failed_ = false;  // until the next attempt begins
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
  // Both with change_count_.
  std::deque<std::pair<uint64_t, std::function<void()>>> store_tasks_;
  std::deque<std::pair<uint64_t, std::function<void(bool)>>> attempt_tasks_;
  Duration retry_interval_{};
  Timer write_timer_;
  Timer idle_timer_;  // for a write that nothing waits for
  Timer timeout_timer_;
};

}  // namespace banyan
