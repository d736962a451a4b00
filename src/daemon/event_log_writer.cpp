#include "daemon/event_log_writer.hpp"

#include <unistd.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "core/base/host_ranges.hpp"
#include "core/base/utc_time.hpp"
#include "os/io/log_file.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxUnwrittenBytes = size_t{1} << 20;
constexpr size_t kMaxEventMessageSize = 2048;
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

std::string EventLogWriter::format_event(const Event& event) const {
  using Json = nlohmann::ordered_json;
  std::vector<std::string> hosts;
  for (const NodeIndex node : event.nodes.to_vector()) {
    if (node < hosts_.size()) hosts.push_back(hosts_[node]);
  }
  const Json line{{"time", format_current_time()},
                  {"type", event.type},
                  {"job_id", event.job_id == 0 ? Json() : Json(std::to_string(event.job_id))},
                  {"nodes", event.nodes.to_string()},
                  {"hosts", format_host_ranges(hosts, kMaxHostRangeCount)},
                  {"message", event.message.substr(0, kMaxEventMessageSize)},
                  {"source", fmt::format("{}:{}", asio::ip::host_name(), ::getpid())}};
  return line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

void EventLogWriter::write_event(const Event& event) {
  const bool is_last = event.type == "fenced_out";
  if (path_.empty() || (!is_root_ && !is_last && event.type != "lease_expiring")) return;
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

void EventLogWriter::read_events(Reader reader) {
  const std::lock_guard lock(mutex_);
  readers_.push_back(std::move(reader));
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
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return handled_count_ < request_count_; });
    const uint64_t request_count = request_count_;
    std::string lines = std::exchange(unwritten_lines_, {});
    const std::vector<Reader> readers = std::exchange(readers_, {});
    lock.unlock();
    if (lines.empty() || os::append_to_log_file(path_, lines, is_root_)) lines.clear();
    for (const Reader& reader : readers) reader(os::read_log_file(path_) + lines);
    lock.lock();
    unwritten_lines_.insert(0, lines);
    handled_count_ = request_count;
    lock.unlock();
    condition_.notify_all();
    std::this_thread::sleep_for(kWriteInterval);
  }
}

}  // namespace banyan
