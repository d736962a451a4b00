#include "daemon/event_log_writer.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "core/base/host_ranges.hpp"
#include "core/base/utc_time.hpp"
#include "os/io/log_file.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxUnwrittenBytes = size_t{8} << 20;
constexpr size_t kMaxWriteBytes = size_t{1} << 20;
constexpr size_t kRotationSizeBytes = size_t{4} << 20;
// Holds the submissions of a full queue, with messages of kMaxEventMessageSize.
constexpr size_t kMaxRetainedBytes = size_t{48} << 20;
constexpr size_t kMaxHostRangeCount = 16;
constexpr Duration kFlushTimeout = 200ms;
// Collects the events of a burst into one write.
constexpr Duration kWriteInterval = 5ms;

std::string format_current_time() {
  return format_utc_time(
      std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()));
}

// Empty if the event has none. Inside a JSON string the quotes would be escaped.
std::string find_job_id(const std::string& line) {
  constexpr std::string_view kPrefix = R"("job_id":")";
  const size_t offset = line.find(kPrefix);
  if (offset == std::string::npos) return {};
  const size_t start = offset + kPrefix.size();
  return line.substr(start, line.find('"', start) - start);
}

// The lines of the jobs that have no "job_finished" in `content`.
std::string select_unfinished_job_events(const std::string& content, size_t max_size_bytes) {
  std::vector<std::string> lines;
  std::set<std::string> omitted_ids{""};
  std::istringstream stream(content);
  for (std::string line; std::getline(stream, line);) {
    if (line.find(R"("type":"job_finished")") != std::string::npos) {
      omitted_ids.insert(find_job_id(line));
    }
    lines.push_back(std::move(line));
  }
  // The newest first: each line starts with its time, and the jobs of dead trees never finish.
  std::ranges::sort(lines, std::greater<>());
  std::string selection;
  for (const std::string& line : lines) {
    if (omitted_ids.contains(find_job_id(line))) continue;
    if (selection.size() + line.size() < max_size_bytes) selection.append(line).push_back('\n');
  }
  return selection;
}

// A job's events remain for at least one rotation after its end.
void rotate_if_full(const std::string& path) {
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error || size <= std::min<uint64_t>(kRotationSizeBytes, limit.rlim_cur / 2)) return;
  const std::string lines = select_unfinished_job_events(
      os::read_single_log_file(os::get_previous_log_path(path)),
      std::min<uint64_t>(kMaxRetainedBytes, limit.rlim_cur - std::min(size, limit.rlim_cur)));
  if (os::append_to_log_file(path, lines, /*may_create=*/false) == lines.size()) {
    os::rotate_log_file(path);
  }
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
  const Json line{{"time", format_current_time()},
                  {"type", event.type},
                  {"job_id", event.job_id == 0 ? Json() : Json(std::to_string(event.job_id))},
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
  if (is_root_) os::end_partial_log_line(path_);
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return handled_count_ < request_count_; });
    const uint64_t request_count = request_count_;
    std::string lines = std::exchange(unwritten_lines_, {});
    const std::vector<Reader> readers = std::exchange(readers_, {});
    const std::vector<FlushHandler> flush_handlers = std::exchange(flush_handlers_, {});
    lock.unlock();
    append_lines(lines);
    for (const FlushHandler& on_flushed : flush_handlers) on_flushed(lines.empty());
    for (const Reader& reader : readers) reader(os::read_log_file(path_) + lines);
    lock.lock();
    unwritten_lines_.insert(0, lines);
    handled_count_ = request_count;
    condition_.notify_all();
    condition_.wait_for(lock, kWriteInterval, [this] { return !flush_handlers_.empty(); });
  }
}

// Leaves in `lines` what could not be written.
void EventLogWriter::append_lines(std::string& lines) const {
  while (!lines.empty()) {
    const size_t size = std::min(lines.find('\n', kMaxWriteBytes), lines.size() - 1) + 1;
    const size_t written_size =
        os::append_to_log_file(path_, std::string_view(lines).substr(0, size), is_root_);
    lines.erase(0, written_size);
    if (is_root_ && is_resident_) rotate_if_full(path_);
    if (written_size < size) return;
  }
}

}  // namespace banyan
