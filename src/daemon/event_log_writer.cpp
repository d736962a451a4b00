#include "daemon/event_log_writer.hpp"

#include <unistd.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "core/base/host_ranges.hpp"
#include "core/base/utc_time.hpp"
#include "daemon/event_log_rotation.hpp"
#include "os/io/liveness_lock.hpp"
#include "os/io/log_file.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxUnwrittenBytes = size_t{8} << 20;
constexpr size_t kMaxWriteBytes = size_t{1} << 20;
constexpr size_t kMaxHostRangeCount = 16;
constexpr Duration kFlushTimeout = 200ms;
// Collects the events of a burst into one write.
constexpr Duration kWriteInterval = 5ms;

std::string format_current_time() {
  return format_utc_time(
      std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()));
}

}  // namespace

void EventLogWriter::set_hosts(std::vector<std::string> hosts) {
  const std::lock_guard lock(mutex_);
  hosts_ = std::move(hosts);
}

void EventLogWriter::set_own_host(NodeIndex node, std::string host) {
  const std::lock_guard lock(mutex_);
  hosts_.resize(node + 1);
  hosts_[node] = std::move(host);
}

std::string EventLogWriter::format_event(const Event& event) const {
  using Json = nlohmann::ordered_json;
  std::vector<std::string> hosts;
  for (const NodeIndex node : event.nodes.to_vector()) {
    if (node < hosts_.size() && !hosts_[node].empty()) hosts.push_back(hosts_[node]);
  }
  const auto format_id = [](uint64_t id) { return id == 0 ? Json() : Json(std::to_string(id)); };
  const Json line{{"time", format_current_time()},
                  {"type", event.type},
                  {"job_id", format_id(event.job_id)},
                  {"submission_id", format_id(event.submission_id)},
                  {"nodes", event.nodes.to_string()},
                  {"hosts", format_host_ranges(hosts, kMaxHostRangeCount)},
                  {"exit_status", event.exit_status ? Json(*event.exit_status) : Json()},
                  {"message", event.message.substr(0, kMaxEventMessageSize)},
                  {"source", fmt::format("{}:{}", asio::ip::host_name(), ::getpid())}};
  return line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

void EventLogWriter::write_event(const Event& event) {
  const bool is_last = event.type == "fenced_out";
  const bool is_daemon_event =
      is_last || event.type == "lease_expiring" || event.type == "election_started";
  if (path_.empty() || (!is_root_ && !is_daemon_event)) return;
  {
    const std::lock_guard lock(mutex_);
    unwritten_lines_ += format_event(event);
    if (unwritten_lines_.size() > kMaxUnwrittenBytes) {
      unwritten_lines_.erase(0, unwritten_lines_.find('\n', kMaxUnwrittenBytes / 4) + 1);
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
  return failed_lines_;
}

void EventLogWriter::read_events(bool omits_untrusted_files, Reader reader) {
  const std::lock_guard lock(mutex_);
  readers_.emplace_back(omits_untrusted_files, std::move(reader));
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
  os::FileDescriptor tree_file;
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return handled_count_ < request_count_; });
    const uint64_t request_count = request_count_;
    std::string lines = std::exchange(unwritten_lines_, {});
    const auto readers = std::exchange(readers_, {});
    const std::vector<FlushHandler> flush_handlers = std::exchange(flush_handlers_, {});
    const std::optional<uint64_t> lock_id = lock_id_;
    lock.unlock();
    const std::string path = directory_.resolve_log_path();
    append_lines(path, lines);
    lock.lock();
    failed_lines_ = lines;
    lock.unlock();
    for (const FlushHandler& on_flushed : flush_handlers) on_flushed(lines.empty());
    for (const auto& [omits_untrusted_files, reader] : readers) {
      reader(os::read_log_file(path, omits_untrusted_files) + lines);
    }
    if (lock_id && !tree_file) {
      tree_file = os::acquire_liveness_lock(get_tree_file_path(path), *lock_id);
    }
    lock.lock();
    unwritten_lines_.insert(0, lines);
    handled_count_ = request_count;
    condition_.notify_all();
    condition_.wait_for(lock, kWriteInterval, [this] { return !flush_handlers_.empty(); });
  }
}

// Leaves in `lines` what could not be written.
void EventLogWriter::append_lines(const std::string& path, std::string& lines) const {
  while (!lines.empty()) {
    const size_t size = std::min(lines.find('\n', kMaxWriteBytes), lines.size() - 1) + 1;
    const size_t written_size =
        os::append_to_log_file(path, std::string_view(lines).substr(0, size), is_root_);
    lines.erase(0, written_size);
    if (is_root_ && is_resident_) rotate_event_log_if_full(path);
    if (written_size < size) return;
  }
}

}  // namespace banyan
