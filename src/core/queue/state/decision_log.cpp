#include "core/queue/state/decision_log.hpp"

#include "wire/job_ledger_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// Bounds the nodes' memory while the file cannot be written. Further events have no record.
constexpr size_t kMaxUnwrittenBytes = size_t{4} << 20;
// A blocked file system delays clients once, for this long.
constexpr Duration kWriteTimeout = 500ms;
// Bounds the events that a new root repeats.
constexpr Duration kEraseDelay = 50ms;
constexpr Duration kWriteRetryInterval = 1s;

}  // namespace

DecisionLog::DecisionLog(Scheduler& scheduler, FlushFunction flush_events)
    : scheduler_(scheduler), flush_events_(std::move(flush_events)) {}

void DecisionLog::attach_resident_tree(ControlTree& tree) {
  tree_ = &tree;
  std::map<uint64_t, std::pair<Event, UnwrittenEvent>> events;
  for (const auto& [key, record] : tree.records.get_records()) {
    const auto entry = unpack_header<wire::EventEntryT>(record.frame);
    if (!entry) continue;
    events[entry->sequence] = {
        {entry->type, entry->message, IndexSet::from_wire(entry->nodes), entry->job_id,
         entry->exit_status, entry->submission_id, entry->script_job_id},
        {key, get_encoded_size(record.frame)}};
  }
  for (auto& [sequence, event] : events) {
    last_sequence_ = sequence;
    log_after_commit(std::move(event.first), std::move(event.second));
  }
}

void DecisionLog::log_event(Event event) {
  if (tree_ == nullptr) {
    scheduler_.log_event(event);
    return;
  }
  UnwrittenEvent entry;
  if (unwritten_bytes_ < kMaxUnwrittenBytes) {
    const Frame frame =
        make_frame(wire::EventEntryT{.sequence = ++last_sequence_,
                                     .type = event.type,
                                     .message = event.message.substr(0, kMaxEventMessageSize),
                                     .nodes = event.nodes.to_wire(),
                                     .job_id = event.job_id,
                                     .exit_status = event.exit_status,
                                     .submission_id = event.submission_id,
                                     .script_job_id = event.script_job_id});
    entry = {fmt::format("event/{}", last_sequence_), get_encoded_size(frame)};
    if (!reusable_keys_.empty()) {
      entry.key = std::move(reusable_keys_.front());
      reusable_keys_.pop_front();
    }
    tree_->records.set_record(entry.key, frame);
  }
  log_after_commit(std::move(event), std::move(entry));
}

void DecisionLog::log_after_commit(Event event, UnwrittenEvent entry) {
  unwritten_bytes_ += entry.size_bytes;
  tree_->announcer.run_after_commit([this, event = std::move(event), entry = std::move(entry)] {
    scheduler_.log_event(event);
    ++logged_count_;
    if (!entry.key.empty()) unwritten_events_.emplace(logged_count_, entry);
    flush_timer_.start_unless_pending(kEraseDelay, [this] { start_flush(); });
  });
}

void DecisionLog::run_after_write(std::function<void()> task) {
  waiting_tasks_.emplace_back(logged_count_, std::move(task));
  run_waiting_tasks();
}

void DecisionLog::run_waiting_tasks() {
  while (!waiting_tasks_.empty() &&
         (has_flush_timed_out_ || waiting_tasks_.front().first <= flushed_count_)) {
    const auto task = std::move(waiting_tasks_.front().second);
    waiting_tasks_.pop_front();
    task();
  }
  if (!waiting_tasks_.empty()) start_flush();
}

void DecisionLog::start_flush() {
  if (std::exchange(is_flushing_, true)) return;
  flush_timer_.cancel();
  timeout_timer_.start(kWriteTimeout, [this] {
    has_flush_timed_out_ = true;
    run_waiting_tasks();
  });
  flush_events_(std::bind_front(&DecisionLog::handle_flush, this, logged_count_));
}

void DecisionLog::handle_flush(uint64_t event_count, bool is_written) {
  is_flushing_ = false;
  has_flush_timed_out_ = false;
  timeout_timer_.cancel();
  flushed_count_ = event_count;
  while (is_written && !unwritten_events_.empty() &&
         unwritten_events_.begin()->first <= event_count) {
    UnwrittenEvent entry = std::move(unwritten_events_.extract(unwritten_events_.begin()).mapped());
    unwritten_bytes_ -= entry.size_bytes;
    reusable_keys_.push_back(std::move(entry.key));
    erase_timer_.start_unless_pending(kEraseDelay, [this] { erase_written_records(); });
  }
  if (!unwritten_events_.empty()) {
    flush_timer_.start(is_written ? kEraseDelay : kWriteRetryInterval, [this] { start_flush(); });
  }
  run_waiting_tasks();
}

void DecisionLog::erase_written_records() {
  for (const std::string& key : std::exchange(reusable_keys_, {})) {
    tree_->records.erase_record(key, Urgency::kTimely);
  }
}

}  // namespace banyan
