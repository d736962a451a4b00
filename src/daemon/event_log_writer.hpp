// Writes a process's events to its tree's log, as JSON lines (docs/ensembles.md).
//
// A root writes all of its events, and a daemon only why it exits. The file is accessed on a thread
// of its own, so a hung file system delays no protocol. What cannot be written stays in memory.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "core/base/event_log.hpp"

namespace banyan {

// All functions are callable from any thread. The process exits without destroying it.
class EventLogWriter {
 public:
  using Reader = std::function<void(const std::string& content)>;

  // Without a path it does nothing.
  EventLogWriter(std::string path, bool is_root) : path_(std::move(path)), is_root_(is_root) {}

  // Indexed by node.
  void set_hosts(std::vector<std::string> hosts);
  // The event "fenced_out" precedes the exit, and is therefore flushed.
  void write_event(const Event& event);
  // Waits for the events so far to be written, for a short time at most.
  void flush_events();
  // `reader` runs on the file's thread.
  void read_events(Reader reader);

 private:
  std::string format_event(const Event& event) const;
  void wake_thread();
  void access_file();

  const std::string path_;
  const bool is_root_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::string> hosts_;
  std::string unwritten_lines_;
  std::vector<Reader> readers_;
  uint64_t request_count_ = 0;
  uint64_t handled_count_ = 0;
};

}  // namespace banyan
