#include "core/queue/state/queue_recorder.hpp"

#include "core/job/result_message.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// A blocked file system delays submissions and starts once, for this long.
constexpr Duration kWriteTimeout = 2s;
constexpr Duration kMinRetryInterval = 500ms;
constexpr Duration kMaxRetryInterval = 30s;
// Per task, so that a death does not wait for a whole snapshot.
constexpr size_t kSnapshotStepJobCount = 512;
// The appended records may exceed the snapshot by this much.
constexpr size_t kSlackBytes = size_t{4} << 20;
// Of the changes that accumulate behind a blocked write.
constexpr size_t kMaxBacklogBytes = size_t{32} << 20;
constexpr size_t kMaxResultsPerRecord = 1024;
constexpr size_t kMaxMessageSize = 2048;

void add_result(const wire::JobEntryT& job, wire::StoredResultsT& results) {
  results.statuses.emplace_back(job.job_id, job.result->exit_status);
  results.messages.push_back(describe_result(*job.result).substr(0, kMaxMessageSize));
}

void flush_results(wire::StoredResultsT& results, std::string& records) {
  if (!results.statuses.empty()) append_record(records, make_frame(std::exchange(results, {})));
}

}  // namespace

QueueRecorder::QueueRecorder(Scheduler& scheduler, JobLedger& ledger)
    : ledger_(ledger), write_timer_(scheduler), timeout_timer_(scheduler) {}

void QueueRecorder::start_recording(Ports ports) {
  if (ports_) return;
  ports_ = std::move(ports);
  schedule_write();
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
  if (!needs_snapshot_) append_job(job, recorded_submissions_, update_.job_records);
  schedule_write();
}

void QueueRecorder::record_result(const wire::JobEntryT& job) {
  if (!is_recorded(job)) return;
  if (!has_failed_) add_result(job, results_);
  if (results_.statuses.size() >= kMaxResultsPerRecord) {
    flush_results(results_, update_.result_records);
  }
  record_job(job);
}

void QueueRecorder::record_attached_result(const wire::JobEntryT& job) {
  if (!ports_) return;
  wire::StoredResultsT results;
  add_result(job, results);
  if (!needs_snapshot_) flush_results(results, update_.job_records);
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
void QueueRecorder::append_job(const wire::JobEntryT& job, std::set<SubmissionId>& submission_ids,
                               std::string& records) {
  if (submission_ids.insert(job.submission_id).second) {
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

void QueueRecorder::append_state(std::string& records) const {
  append_record(records, make_frame(ports_->describe_nodes()));
  append_record(records, make_frame(wire::StoredOrderT{.last_order = ledger_.get_last_order()}));
}

std::string QueueRecorder::encode_snapshot() {
  std::string records;
  append_state(records);
  std::set<SubmissionId> submission_ids;
  for (const auto& [job_id, job] : ledger_.get_jobs()) {
    if (is_recorded(job)) append_job(job, submission_ids, records);
  }
  return records;
}

void QueueRecorder::schedule_write() {
  ++change_count_;
  if (!is_writing_) {
    write_timer_.start_unless_pending({}, [this] { start_write(); });
  } else if (update_.job_records.size() + update_.result_records.size() > kMaxBacklogBytes) {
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
    if (!is_recorded(job)) continue;
    append_job(job, recorded_submissions_, update_.job_records);
    if (needs_all_results_ && !job.spec) add_result(job, results_);
  }
  flush_results(results_, update_.result_records);
  snapshot_cursor_ = entry == jobs.end() ? std::nullopt : std::optional(entry->first);
  return !snapshot_cursor_;
}

void QueueRecorder::start_write() {
  if (needs_snapshot_ ||
      (!update_.is_snapshot && appended_size_bytes_ > snapshot_size_bytes_ + kSlackBytes)) {
    has_failed_ = false;
    begin_snapshot();
  }
  if (!extend_snapshot()) {
    write_timer_.start({}, [this] { start_write(); });
    return;
  }
  if (std::exchange(has_changed_nodes_, false)) append_state(update_.job_records);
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
  ports_->run_after_commit([this, update = std::exchange(update_, {})]() mutable {
    timeout_timer_.start(kWriteTimeout, [this] {
      has_timed_out_ = true;
      run_waiting_tasks();
    });
    ports_->write_update(std::move(update), std::bind_front(&QueueRecorder::handle_write, this));
  });
}

void QueueRecorder::handle_write(bool is_written) {
  is_writing_ = false;
  has_timed_out_ = false;
  timeout_timer_.cancel();
  if (is_written) {
    stored_count_ = written_count_;
    retry_interval_ = {};
  } else {
    discard_changes();
    retry_interval_ = std::clamp(2 * retry_interval_, kMinRetryInterval, kMaxRetryInterval);
  }
  if (stored_count_ != change_count_) {
    write_timer_.start(retry_interval_, [this] { start_write(); });
  }
  run_waiting_tasks();
}

void QueueRecorder::discard_changes() {
  has_failed_ = true;
  needs_snapshot_ = true;
  needs_all_results_ = true;
  update_ = {};
  results_ = {};
}

void QueueRecorder::run_after_store(std::function<void(bool)> task) {
  waiting_tasks_.emplace_back(change_count_, std::move(task));
  run_waiting_tasks();
}

void QueueRecorder::run_waiting_tasks() {
  while (!waiting_tasks_.empty()) {
    const bool is_stored = waiting_tasks_.front().first <= stored_count_;
    if (!is_stored && !has_failed_ && !has_timed_out_) return;
    const auto task = std::move(waiting_tasks_.front().second);
    waiting_tasks_.pop_front();
    task(is_stored);
  }
}

}  // namespace banyan
