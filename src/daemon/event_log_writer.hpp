// Writes a process's events to its tree's log, as JSON lines (docs/ensembles.md).
//
// A root writes all of its events, and a daemon only why it exits or starts an election. The file
// is accessed on a thread of its own, so a hung file system delays no protocol. What cannot be
// written stays in memory. Diagnostic events have a limit, and an event counts what exceeds it.
// Submissions and results are all kept: the root bounds them by refusing further submissions.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "core/base/event_log.hpp"
#include "core/base/host_name_table.hpp"
#include "event_log/event_log_directory.hpp"
#include "os/io/log_file.hpp"

namespace banyan {

// All functions are callable from any thread. The process exits without destroying it.
class EventLogWriter {
 public:
  using Reader = std::function<void(const std::string& content)>;
  using FlushHandler = std::function<void(bool is_written)>;

  // Without a path it does nothing. Only a resident tree's root rotates the file.
  EventLogWriter(std::string path, bool is_root, bool is_resident)
      : path_(std::move(path)), is_root_(is_root), is_resident_(is_resident) {}

  // Indexed by node.
  void set_hosts(HostNameTable hosts);
  // For a process that does not know the other hosts.
  void set_own_host(NodeIndex node, std::string host);
  // While held, every write fails. A tree that has no tree file yet may share its path with
  // another.
  void set_writes_held(bool is_held);
  // The event "fenced_out" precedes the exit, and is therefore flushed.
  void write_event(const Event& event);
  // Waits for the events so far to be written, for a short time at most.
  void flush_events();
  // Writes the events so far without delay. on_flushed runs on the file's thread.
  void start_flush(FlushHandler on_flushed);
  // The lines that the last completed write has left unwritten. Does not block.
  std::string get_failed_lines();
  size_t get_unwritten_bytes();
  // `reader` runs on the file's thread.
  void read_events(os::LogSelection selection, Reader reader);
  // Opens it on the file's thread without an event, so that a later rename does not hide it.
  void open_directory();
  // Acquires a liveness lock on the tree file, on the file's thread, and keeps it until the exit.
  void lock_tree_file(uint64_t lock_id);
  EventLogDirectory& get_directory() { return directory_; }

 private:
  std::string format_omission() const;
  void wake_thread();
  void access_file();
  // Returns the size of the lines that were written.
  size_t append_lines(const std::string& path, std::string_view lines) const;

  const std::string path_;
  const bool is_root_;
  const bool is_resident_;
  EventLogDirectory directory_{path_, is_resident_};
  std::mutex mutex_;
  std::condition_variable condition_;
  HostNameTable hosts_;
  std::string queued_lines_;
  std::string backlog_;     // changed only by the file's thread, which reads it without the mutex
  size_t failed_size_ = 0;  // of backlog_
  uint64_t omitted_event_count_ = 0;
  bool are_writes_held_ = false;
  std::vector<std::pair<os::LogSelection, Reader>> readers_;  // the arguments of read_events
  std::vector<FlushHandler> flush_handlers_;
  std::optional<uint64_t> lock_id_;
  uint64_t request_count_ = 0;
  uint64_t handled_count_ = 0;
};

}  // namespace banyan
