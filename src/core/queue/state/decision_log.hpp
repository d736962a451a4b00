// Logs the events that describe a root's decisions, such as a job's result.
//
// In a resident tree an event is a record in the same commit as its decision. It is logged after
// that commit, so a replaced root logs nothing. The record remains until the event is in the file,
// and a new root repeats the events that still have one.
#pragma once

#include <deque>
#include <map>

#include "core/base/event_log.hpp"
#include "core/control/control_tree.hpp"

namespace banyan {

class DecisionLog {
 public:
  // Writes the events that the scheduler has been given. Never runs on_flushed inline. A blocked
  // file system delays it without limit.
  using FlushFunction = std::function<void(std::function<void(bool is_written)> on_flushed)>;

  DecisionLog(Scheduler& scheduler, FlushFunction flush_events);

  // Before this call, events are logged at once. Repeats the events of the previous roots.
  void attach_resident_tree(ControlTree& tree);
  // Call it in the same task that changes the records.
  void log_event(Event event);
  // Runs `task`, possibly inline, once the events that are committed so far are in the file, or
  // the write has failed or timed out. Tasks run in order.
  void run_after_write(std::function<void()> task);

 private:
  struct UnwrittenEvent {
    std::string key;  // empty: it has no record
    size_t size_bytes = 0;
  };

  void log_after_commit(Event event, UnwrittenEvent entry);
  void start_flush();
  void handle_flush(uint64_t event_count, bool is_written);
  void run_waiting_tasks();
  void erase_written_records();

  Scheduler& scheduler_;
  FlushFunction flush_events_;
  ControlTree* tree_ = nullptr;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, UnwrittenEvent> unwritten_events_;  // by logged_count_
  size_t unwritten_bytes_ = 0;
  // Of written events, the oldest first. Overwriting such a record saves the update that erases it.
  std::deque<std::string> reusable_keys_;
  // Events of this root that are logged, and that a flush has tried to write.
  uint64_t logged_count_ = 0;
  uint64_t flushed_count_ = 0;
  bool is_flushing_ = false;
  bool has_flush_timed_out_ = false;
  std::deque<std::pair<uint64_t, std::function<void()>>> waiting_tasks_;  // with logged_count_
  Timer flush_timer_{scheduler_};
  Timer timeout_timer_{scheduler_};
  Timer erase_timer_{scheduler_};
};

}  // namespace banyan
