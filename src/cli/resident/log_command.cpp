#include <fmt/format.h>
#include <poll.h>

#include <asio/ip/host_name.hpp>
#include <csignal>
#include <filesystem>

#include "cli/resident/commands.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/text/printable_text.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/watch/log_follower.hpp"
#include "event_log/event_line.hpp"
#include "event_log/event_log_directory.hpp"
#include "os/io/liveness_lock.hpp"
#include "os/io/log_file.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

constexpr std::chrono::milliseconds kFilePollInterval{100};
constexpr uint64_t kPollsPerRootRequest = 10;
// A launcher takes its lock just after it has created the file.
constexpr uint64_t kMaxUnlockedPollCount = 20;

std::string format_event(const EventLine& event) {
  std::string subject = event.job_id == 0 ? "" : fmt::format("job {} ", event.job_id);
  if (!event.nodes.empty()) {
    subject +=
        fmt::format("{}{}[node {}] ", event.hosts, event.hosts.empty() ? "" : " ", event.nodes);
  }
  return fmt::format("{}  {:<16}  {}{}", event.time, event.type, subject,
                     replace_control_characters(event.message));
}

std::set<std::string> read_file_events(const std::string& path) {
  if (!std::filesystem::is_regular_file(path)) throw UsageError("{} is not a file", path);
  const std::string content = os::read_single_log_file(std::filesystem::canonical(path));
  auto lines = split_event_lines(content);
  if (lines.empty() && content.find_first_not_of(" \t\r\n") != std::string::npos) {
    throw UsageError("{} has no line of an event log; for a tree file, use --tree", path);
  }
  remove_redundant_substitutes(lines);
  return lines;
}

void print_events(const std::set<std::string>& lines, bool is_json) {
  for (const std::string& line : lines) {
    fmt::print("{}\n", is_json ? line : format_event(parse_event_line(line).value_or(EventLine{})));
  }
  os::check_result(std::fflush(stdout), "cannot write to stdout");
}

// So that `log --follow | head` ends although no further event comes.
void wait_for_next_poll() {
  pollfd output{.fd = STDOUT_FILENO, .events = 0};
  if (::poll(&output, 1, kFilePollInterval.count()) <= 0) return;
  std::raise(SIGPIPE);
  throw std::system_error(EPIPE, std::generic_category(), "cannot write to stdout");
}

// The roots of a resident tree hold no lock on its log.
bool is_log_of_tree(const std::string& path) try {
  const std::string tree_path = get_tree_file_path(path);
  if (get_event_log_path(tree_path) != path || !std::filesystem::is_regular_file(tree_path)) {
    return false;
  }
  read_tree_file_without_nodes(tree_path);
  return true;
} catch (const UsageError&) {
  return false;
}

// Until the last event, or until the writers have exited without one. The lack of their lock proves
// that only where it would be visible: some file systems have no locks, or none between hosts.
void follow_file(const std::string& path, bool is_json) {
  if (!std::filesystem::is_regular_file(path)) throw UsageError("{} is not a file", path);
  const std::string file_path = std::filesystem::canonical(path);
  LogTail tail([&](size_t size_bytes) {
    return os::read_single_log_file(file_path, size_bytes == 0 ? os::kMaxLogFileBytes : size_bytes);
  });
  const bool has_locks =
      static_cast<bool>(os::acquire_liveness_lock(file_path, os::kLogWriterLockId + 1));
  const std::string own_source = asio::ip::host_name() + ':';
  bool has_seen_lock = false;
  bool has_events = false;
  bool is_writer_remote = false;
  uint64_t unlocked_poll_count = 0;
  for (EventFilter filter;; wait_for_next_poll()) {
    const bool is_locked = !os::wait_for_liveness_lock_release(file_path, os::kLogWriterLockId, {});
    has_seen_lock |= is_locked;
    const std::set<std::string> lines = filter.select_new_lines(tail.read_new_content());
    print_events(lines, is_json);
    if (!lines.empty()) {
      const EventLine event = parse_event_line(*lines.rbegin()).value_or(EventLine{});
      if (event.is_last || event.type == "tree_stopped") return;
      // The first event is the root's. Other hosts' daemons append too.
      if (!std::exchange(has_events, true)) {
        is_writer_remote =
            !parse_event_line(*lines.begin()).value_or(EventLine{}).source.starts_with(own_source);
      }
    }
    unlocked_poll_count = is_locked || !lines.empty() ? 0 : unlocked_poll_count + 1;
    if (unlocked_poll_count >= kMaxUnlockedPollCount && has_locks &&
        (has_seen_lock || !is_writer_remote) && !is_log_of_tree(file_path)) {
      return;
    }
  }
}

// Until the tree has ended. The root has the events that are not in this host's file.
void follow_tree(const std::string& tree_path, bool is_json) {
  if (!std::filesystem::exists(tree_path)) {
    print_events(read_tree_events(tree_path), is_json);
    return;
  }
  const uint64_t incarnation = read_tree_file(tree_path).root.incarnation;
  LogTail file_tail([path = get_event_log_path(tree_path)](size_t size_bytes) {
    return os::read_log_file(path, {.tail_size_bytes = size_bytes});
  });
  LogTail root_tail([&](size_t size_bytes) {
    return fetch_root_log(tree_path, {.tail_size_bytes = size_bytes});
  });
  EventFilter filter;
  for (uint64_t poll_count = 0;; ++poll_count, wait_for_next_poll()) {
    bool has_ended = false;
    std::optional<std::string> failure;
    std::string content;
    bool is_complete = false;
    if (poll_count % kPollsPerRootRequest == 0) {
      is_complete = filter.is_full();
      if (is_complete) {
        file_tail.rewind();
        root_tail.rewind();
      }
      try {
        has_ended = !holds_tree(tree_path, incarnation);
        if (!has_ended) content = root_tail.read_new_content() + '\n';
      } catch (const TreeLostError& error) {
        has_ended = error.is_refused_or_gone();
        if (error.state == TreeLostError::State::kRefused) failure = error.what();
        is_complete = false;
      } catch (const VersionMismatchError&) {
        throw;
      } catch (const std::runtime_error&) {
        is_complete = false;  // the root's file system is blocked, or the tree file has just gone
      }
    }
    content += file_tail.read_new_content();
    print_events(filter.select_new_lines(content), is_json);
    if (failure) throw std::runtime_error(*failure);
    if (has_ended) return;
    if (is_complete) filter.forget_other_lines(content);
  }
}

}  // namespace

int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json, bool follows) {
  if (!tree_path && log_path.empty()) throw UsageError("log needs --tree FILE or a log file");
  if (follows) {
    tree_path ? follow_tree(*tree_path, is_json) : follow_file(log_path, is_json);
  } else {
    print_events(tree_path ? read_tree_events(*tree_path) : read_file_events(log_path), is_json);
  }
  return 0;
}

}  // namespace banyan::cli
