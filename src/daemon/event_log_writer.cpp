#include "daemon/event_log_writer.hpp"

#include <csignal>

#include "event_log/event_line.hpp"
#include "event_log/rotation.hpp"
#include "os/io/liveness_lock.hpp"
#include "os/io/log_file.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// Beyond this, only submissions and results are kept.
constexpr size_t kMaxUnwrittenDiagnosticBytes = size_t{8} << 20;
constexpr size_t kMaxWriteBytes = size_t{1} << 20;
constexpr Duration kFlushTimeout = 200ms;
// Collects the events of a burst into one write.
constexpr Duration kWriteInterval = 5ms;

}  // namespace

void EventLogWriter::set_hosts(HostNameTable hosts) {
  const std::lock_guard lock(mutex_);
  hosts_ = std::move(hosts);
}

void EventLogWriter::set_own_host(NodeIndex node, std::string host) {
  const std::lock_guard lock(mutex_);
  hosts_.set_node_count(node + 1);
  hosts_.assign_name(node, hosts_.add_name(std::move(host)));
}

std::string EventLogWriter::format_omission() const {
  if (omitted_event_count_ == 0) return {};
  return format_event_line(
      {.type = "events_omitted",
       .message = fmt::format("{} event(s), of which 0 were submissions or results, did not fit in "
                              "memory while the log could not be written",
                              omitted_event_count_)},
      hosts_);
}

void EventLogWriter::set_writes_held(bool is_held) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(are_writes_held_, is_held) && !is_held) wake_thread();
}

void EventLogWriter::write_event(const Event& event) {
  const bool is_last = event.type == "fenced_out";
  const bool is_daemon_event =
      is_last || event.type == "lease_expiring" || event.type == "election_started";
  if (path_.empty() || (!is_root_ && !is_daemon_event)) return;
  {
    const std::lock_guard lock(mutex_);
    const bool is_job_event = event.type == kSubmissionEventType || event.type == kResultEventType;
    if (is_job_event || queued_lines_.size() + backlog_.size() < kMaxUnwrittenDiagnosticBytes) {
      queued_lines_ += format_event_line(event, hosts_);
    } else {
      ++omitted_event_count_;
    }
    wake_thread();
  }
  if (is_last) flush_events();
}

void EventLogWriter::flush_events() {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, kFlushTimeout,
                      [this, count = request_count_] { return handled_count_ >= count; });
}

void EventLogWriter::start_flush(FlushHandler on_flushed) {
  const std::lock_guard lock(mutex_);
  flush_handlers_.push_back(std::move(on_flushed));
  wake_thread();
}

std::string EventLogWriter::get_failed_lines() {
  const std::lock_guard lock(mutex_);
  return failed_size_ == 0 ? "" : backlog_.substr(0, failed_size_) + format_omission();
}

size_t EventLogWriter::get_unwritten_bytes() {
  const std::lock_guard lock(mutex_);
  return queued_lines_.size() + backlog_.size();
}

void EventLogWriter::read_events(os::LogSelection selection, Reader reader) {
  const std::lock_guard lock(mutex_);
  readers_.emplace_back(selection, std::move(reader));
  wake_thread();
}

void EventLogWriter::open_directory() {
  const std::lock_guard lock(mutex_);
  wake_thread();
}

void EventLogWriter::lock_tree_file(uint64_t lock_id) {
  const std::lock_guard lock(mutex_);
  lock_id_ = lock_id;
  wake_thread();
}

void EventLogWriter::wake_thread() {
  if (request_count_++ != 0) {
    condition_.notify_all();
    return;
  }
  try {
    std::thread([this] { access_file(); }).detach();
  } catch (const std::system_error&) {
    request_count_ = 0;  // the next event tries again
  }
}

void EventLogWriter::access_file() {
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
  if (is_root_) os::end_partial_log_line(directory_.resolve_log_path());
  const os::FileDescriptor writer_lock =
      is_root_ && !is_resident_
          ? os::acquire_liveness_lock(directory_.resolve_log_path(), os::kLogWriterLockId)
          : os::FileDescriptor();
  os::FileDescriptor tree_file;
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return handled_count_ < request_count_; });
    const uint64_t request_count = request_count_;
    if (backlog_.empty()) {
      backlog_ = format_omission();
      omitted_event_count_ = 0;
    }
    backlog_ += std::exchange(queued_lines_, {});
    const bool is_held = are_writes_held_;
    const auto readers = std::exchange(readers_, {});
    const std::vector<FlushHandler> flush_handlers = std::exchange(flush_handlers_, {});
    const std::optional<uint64_t> lock_id = lock_id_;
    lock.unlock();
    const std::string path = directory_.resolve_log_path();
    const size_t written_size = is_held ? 0 : append_lines(path, backlog_);
    lock.lock();
    if (written_size != 0) backlog_ = backlog_.substr(written_size);
    failed_size_ = backlog_.size();
    lock.unlock();
    for (const FlushHandler& on_flushed : flush_handlers) on_flushed(backlog_.empty());
    for (const auto& [selection, reader] : readers) {
      const bool has_whole_tail =
          selection.tail_size_bytes != 0 && backlog_.size() >= selection.tail_size_bytes;
      reader(has_whole_tail ? backlog_.substr(backlog_.size() - selection.tail_size_bytes)
                            : os::read_log_file(path, selection) + backlog_);
    }
    if (lock_id && !tree_file) {
      tree_file = os::acquire_liveness_lock(get_tree_file_path(path), *lock_id);
    }
    lock.lock();
    handled_count_ = request_count;
    condition_.notify_all();
    condition_.wait_for(lock, kWriteInterval, [this] { return !flush_handlers_.empty(); });
  }
}

size_t EventLogWriter::append_lines(const std::string& path, std::string_view lines) const {
  size_t offset = 0;
  while (offset < lines.size()) {
    const size_t end = std::min(lines.find('\n', offset + kMaxWriteBytes), lines.size() - 1) + 1;
    offset += os::append_to_log_file(path, lines.substr(offset, end - offset), is_root_);
    if (is_root_ && is_resident_) rotate_event_log_if_full(path);
    if (offset < end) break;
  }
  return offset;
}

}  // namespace banyan
