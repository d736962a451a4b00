#include "core/queue/state/queue_recorder.hpp"

#include "core/job/result_message.hpp"
#include "core/stored_queue/stored_queue.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// After this long, a command offers to write the store itself.
constexpr Duration kAttemptTimeout = 2s;
// Both this and kMaxRetryInterval are well within the wait of a resume that has claimed the store.
constexpr Duration kCheckInterval = 2s;
// The ledger remembers at least 128 attached jobs, and a new root stores those again.
constexpr Duration kAttachedResultDelay = 50ms;
constexpr Duration kMinRetryInterval = 500ms;
constexpr Duration kMaxRetryInterval = 4s;
// Per task, so that a death does not wait for a whole snapshot.
constexpr size_t kSnapshotStepJobCount = 512;
// The appended records may exceed the snapshot by this much.
constexpr size_t kSlackBytes = size_t{4} << 20;
// Of the changes that accumulate behind a blocked write.
constexpr size_t kMaxBacklogBytes = size_t{32} << 20;

}  // namespace

QueueRecorder::QueueRecorder(Scheduler& scheduler, JobLedger& ledger)
    : ledger_(ledger),
      writers_(scheduler),
      write_timer_(scheduler),
      idle_timer_(scheduler),
      timeout_timer_(scheduler) {}

void QueueRecorder::start_recording(Ports ports) {
  if (ports_) return;
  writers_.attach_tree(*ports.tree, ports.on_superseded);
  writers_.add_writer("the root", ports.write_update);
  ports_ = std::move(ports);
  schedule_write();
}

QueueWriterSet::WriterId QueueRecorder::add_writer(std::string name,
                                                   QueueWriterSet::WriteFunction write_update) {
  const auto id = writers_.add_writer(std::move(name), std::move(write_update));
  if (has_failed_ && !is_writing_) write_timer_.start({}, [this] { start_write(); });
  return id;
}

bool QueueRecorder::is_recorded(const wire::JobEntryT& job) const {
  return ports_ && ledger_.find_submission(job.submission_id)->get_options().is_detached;
}

void QueueRecorder::record_new_job(const wire::JobEntryT& job) {
  // The first unfinished job of a submission sets its environment.
  if (ledger_.find_submission(job.submission_id)->unfinished_count == 1) {
    recorded_submissions_.erase(job.submission_id);
  }
  record_job(job);
}

void QueueRecorder::record_job(const wire::JobEntryT& job) {
  if (!is_recorded(job)) return;
  if (!needs_snapshot_) append_job(job);
  schedule_write();
}

void QueueRecorder::add_result(const wire::JobEntryT& job) {
  append_result(job.job_id, {job.result->exit_status, describe_result(*job.result)}, results_,
                update_.result_records);
}

void QueueRecorder::record_result(const wire::JobEntryT& job) {
  if (!ports_) return;
  const bool is_first_result = results_.statuses.empty();
  if (update_.result_records.size() < kMaxBacklogBytes) add_result(job);
  if (is_recorded(job)) {
    record_job(job);
  } else if (is_first_result && idle_timer_.is_pending()) {
    schedule_next_write();
  }
}

void QueueRecorder::record_attached_result(const wire::JobEntryT& job) {
  if (!ports_) return;
  if (!needs_snapshot_) {
    wire::StoredResultsT results;
    append_result(job.job_id, {job.result->exit_status, describe_result(*job.result)}, results,
                  update_.job_records);
    flush_results(results, update_.job_records);
  }
  schedule_write();
}

void QueueRecorder::record_nodes() {
  has_changed_nodes_ = true;
  if (ports_) schedule_write();
}

void QueueRecorder::request_snapshot() {
  if (!ports_) return;
  needs_snapshot_ = true;
  has_failed_ = false;
  write_timer_.cancel();
  schedule_write();
}

// The store has no result of a job that the ledger has forgotten, so a submission's record lists
// only the dependencies that are unfinished.
void QueueRecorder::append_job(const wire::JobEntryT& job) {
  std::string& records = update_.job_records;
  if (recorded_submissions_.insert(job.submission_id).second) {
    wire::SubmissionEntryT submission = ledger_.find_submission(job.submission_id)->entry;
    std::erase_if(submission.options->dependency_ids, [this](JobId job_id) {
      const wire::JobEntryT* dependency = ledger_.find_job(job_id);
      return dependency == nullptr || !dependency->spec;
    });
    append_record(records, make_frame(submission));
  }
  wire::JobEntryT& entry = *ledger_.find_job(job.job_id);
  const bool is_interrupted = entry.is_interrupted;
  entry.is_interrupted |= ports_->is_running(job.job_id);
  append_record(records, make_frame(entry));
  entry.is_interrupted = is_interrupted;
}

void QueueRecorder::append_state() {
  append_record(update_.job_records, make_frame(ports_->describe_nodes()));
  append_record(update_.job_records,
                make_frame(wire::StoredOrderT{.last_order = ledger_.get_last_order()}));
}

void QueueRecorder::schedule_write() {
  ++change_count_;
  if (!is_writing_) {
    idle_timer_.cancel();
    write_timer_.start_unless_pending({}, [this] { start_write(); });
  } else if (update_.job_records.size() > kMaxBacklogBytes) {
    discard_changes();
  }
}

void QueueRecorder::begin_snapshot() {
  needs_snapshot_ = false;
  update_.is_snapshot = true;
  update_.job_records.clear();
  recorded_submissions_.clear();
  snapshot_cursor_ = 0;
  has_changed_nodes_ = true;
}

// A job that changes meanwhile is recorded at once, and its last record counts.
bool QueueRecorder::extend_snapshot() {
  if (!snapshot_cursor_) return true;
  const auto& jobs = ledger_.get_jobs();
  auto entry = jobs.lower_bound(*snapshot_cursor_);
  for (size_t count = 0; entry != jobs.end() && count < kSnapshotStepJobCount; ++entry, ++count) {
    const wire::JobEntryT& job = entry->second;
    if (is_recorded(job)) append_job(job);
    if (needs_all_results_ && !job.spec) add_result(job);
  }
  flush_results(results_, update_.result_records);
  snapshot_cursor_ = entry == jobs.end() ? std::nullopt : std::optional(entry->first);
  return !snapshot_cursor_;
}

void QueueRecorder::start_write() {
  idle_timer_.cancel();
  if (needs_snapshot_ ||
      (!update_.is_snapshot && appended_size_bytes_ > snapshot_size_bytes_ + kSlackBytes)) {
    has_failed_ = false;
    begin_snapshot();
  }
  if (!extend_snapshot()) {
    write_timer_.start({}, [this] { start_write(); });
    return;
  }
  if (std::exchange(has_changed_nodes_, false)) append_state();
  flush_results(results_, update_.result_records);
  if (update_.is_snapshot) {
    needs_all_results_ = false;
    snapshot_size_bytes_ = update_.job_records.size();
    appended_size_bytes_ = 0;
  } else {
    appended_size_bytes_ += update_.job_records.size();
  }
  is_writing_ = true;
  written_count_ = change_count_;
  ports_->tree->announcer.run_after_commit([this, update = std::exchange(update_, {})]() mutable {
    timeout_timer_.start(kAttemptTimeout, [this] {
      has_timed_out_ = true;
      run_waiting_tasks();
    });
    writers_.write_update(std::move(update), std::bind_front(&QueueRecorder::handle_write, this));
  });
}

void QueueRecorder::handle_write(QueueWriterSet::Outcome outcome) {
  is_writing_ = false;
  has_timed_out_ = false;
  timeout_timer_.cancel();
  has_failed_ = outcome == QueueWriterSet::Outcome::kFailed;
  retry_interval_ = has_failed_
                        ? std::clamp(2 * retry_interval_, kMinRetryInterval, kMaxRetryInterval)
                        : Duration();
  if (outcome == QueueWriterSet::Outcome::kWritten) {
    stored_count_ = written_count_;
  } else {
    // The files may have lost earlier changes too.
    discard_changes();
    ++change_count_;
  }
  schedule_next_write();
  run_waiting_tasks();
}

void QueueRecorder::schedule_next_write() {
  if (stored_count_ != change_count_) {
    write_timer_.start(retry_interval_, [this] { start_write(); });
    return;
  }
  const bool has_results = !results_.statuses.empty() || !update_.result_records.empty();
  idle_timer_.start(has_results ? kAttachedResultDelay : kCheckInterval, [this] { start_write(); });
}

void QueueRecorder::discard_changes() {
  needs_snapshot_ = true;
  needs_all_results_ = true;
  update_.job_records = {};
}

void QueueRecorder::run_after_store(std::function<void()> task) {
  store_tasks_.emplace_back(change_count_, std::move(task));
  run_waiting_tasks();
}

void QueueRecorder::run_after_attempt(std::function<void(bool)> task) {
  attempt_tasks_.emplace_back(change_count_, std::move(task));
  run_waiting_tasks();
}

void QueueRecorder::run_waiting_tasks() {
  while (!store_tasks_.empty() && store_tasks_.front().first <= stored_count_) {
    const auto task = std::move(store_tasks_.front().second);
    store_tasks_.pop_front();
    task();
  }
  while (!attempt_tasks_.empty()) {
    const bool is_stored = attempt_tasks_.front().first <= stored_count_;
    if (!is_stored && !has_failed_ && !has_timed_out_) return;
    const auto task = std::move(attempt_tasks_.front().second);
    attempt_tasks_.pop_front();
    task(is_stored);
  }
}

}  // namespace banyan
