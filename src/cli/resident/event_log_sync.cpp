#include "cli/resident/event_log_sync.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <map>

#include "cli/resident/event_log.hpp"
#include "cli/text/diagnostic.hpp"
#include "core/job/result_message.hpp"
#include "event_log/event_line.hpp"
#include "event_log/rotation.hpp"
#include "os/io/log_file.hpp"
#include "os/process/process.hpp"

namespace banyan::cli {
namespace {

// A command's events are usually within the first of these from the log's end. On a busy tree they
// are among those of hundreds of jobs that have shared a commit.
constexpr std::array kTailSizesBytes{size_t{64} << 10, size_t{256} << 10, size_t{1} << 20};
// Up to this many job ids, a search for each is faster than parsing a line.
constexpr size_t kMaxSearchedIdCount = 16;

// By the job id in decimal, and the type.
using EventIndex = std::map<std::pair<std::string, std::string>, const Event*>;

// From the last line, and only as far as needed.
void erase_logged_events(std::string_view content, EventIndex& events) {
  while (!content.empty() && !events.empty()) {
    const size_t offset = content.rfind('\n') + 1;
    const std::string_view line = content.substr(offset);
    content = content.substr(0, std::max<size_t>(offset, 1) - 1);
    const auto has_job_id = [&](const auto& entry) {
      return line.find(entry.first.first) != std::string_view::npos;
    };
    if (events.size() <= kMaxSearchedIdCount && std::ranges::none_of(events, has_job_id)) continue;
    if (const auto event = parse_event_line(line)) {
      events.erase({std::to_string(event->job_id), event->type});
    }
  }
}

// Returns 0 or an errno value, and leaves in `lines` what could not be written.
int append_lines(const std::string& log_path, std::string& lines) {
  os::end_partial_log_line(log_path);
  errno = 0;
  lines.erase(0, os::append_to_log_file(log_path, lines, /*may_create=*/true));
  if (lines.empty()) return 0;
  return errno == 0 ? ENOSPC : errno;  // a short write sets none
}

// Runs `task`, which returns 0 or an errno value, in a child process, because a process cannot exit
// while one of its threads is in fsync. The child's only descriptor is `directory`, as 0.
std::optional<std::string> run_in_child(int directory, std::chrono::seconds timeout,
                                        const std::function<int()>& task) {
  std::signal(SIGCHLD, SIG_DFL);  // an inherited SIG_IGN would discard the child's status
  const pid_t pid = ::fork();
  if (pid < 0) return "cannot fork: " + std::generic_category().message(errno);
  if (pid == 0) {
    if (::dup2(directory, 0) < 0) ::close(0);
    ::closefrom(1);  // a reader of the command's output waits until every copy is closed
    ::prctl(PR_SET_NAME, "banyan-sync");
    std::signal(SIGXFSZ, SIG_IGN);
    try {
      ::_exit(task());
    } catch (const std::system_error& error) {
      ::_exit(error.code().value());
    } catch (const std::exception&) {
      ::_exit(EIO);
    }
  }
  const os::FileDescriptor child = os::open_pidfd(pid);
  if (child && !os::wait_until_readable(child.get(), timeout)) {
    return fmt::format("its file system has not answered within {} s", timeout.count());
  }
  int status = 0;
  if (::waitpid(pid, &status, 0) != pid || !WIFEXITED(status)) return "banyan-sync was killed";
  if (WEXITSTATUS(status) == 0) return std::nullopt;
  return std::generic_category().message(WEXITSTATUS(status));
}

}  // namespace

EventLogSync::EventLogSync(const std::string& tree_path)
    : tree_path_(tree_path.empty() ? "" : std::filesystem::absolute(resolve_tree_path(tree_path))),
      directory_(
          ::open(std::filesystem::path(tree_path_).parent_path().c_str(), O_PATH | O_CLOEXEC)) {}

void EventLogSync::set_tree(const TreeFile& tree, const std::vector<std::string>& hosts) {
  original_path_ = tree.original_path;
  first_root_incarnation_ = tree.root.incarnation;
  hosts_ = HostNameTable(hosts);
}

void EventLogSync::add_submission(JobId job_id, uint64_t submission_id) {
  events_.push_back({.type = kSubmissionEventType,
                     .message = "confirmed to banyan run --detach",
                     .job_id = job_id,
                     .submission_id = submission_id});
}

void EventLogSync::add_result(const wire::JobFinishedT& result) {
  if (result.rank_count == 0) return;
  events_.push_back({.type = kResultEventType,
                     .message = describe_result(result),
                     .nodes = IndexSet::from_wire(result.nodes),
                     .job_id = result.job_id,
                     .exit_status = result.exit_status});
}

std::string EventLogSync::find_tree_path() const {
  const std::filesystem::path path = tree_path_;
  std::error_code error;
  const bool is_renamed =
      !std::filesystem::equivalent(path.parent_path(), "/proc/self/fd/0/", error) && directory_ &&
      !holds_tree(tree_path_, first_root_incarnation_);
  return is_renamed ? "/proc/self/fd/0/" + path.filename().string() : tree_path_;
}

std::optional<std::string> EventLogSync::run_file_task(
    const std::function<int(const std::string&)>& task, std::chrono::seconds timeout) const {
  return run_in_child(directory_.get(), timeout, [&] { return task(find_tree_path()); });
}

int EventLogSync::write_events() const {
  EventIndex missing_events;
  for (const Event& event : events_) {
    missing_events[{std::to_string(event.job_id), event.type}] = &event;
  }
  std::error_code error;
  const std::string own_path = find_tree_path();
  const std::string log_path = own_path + ".log";
  for (const size_t size_bytes : kTailSizesBytes) {
    if (missing_events.empty()) break;
    erase_logged_events(os::read_single_log_file(log_path, size_bytes), missing_events);
  }
  if (!missing_events.empty()) erase_logged_events(os::read_log_file(log_path), missing_events);

  // The root writes beside the original of a copy.
  if ((events_.empty() || !missing_events.empty()) && !original_path_.empty() &&
      !std::filesystem::equivalent(original_path_, own_path, error) &&
      holds_tree(original_path_, first_root_incarnation_)) {
    const std::string original_log_path = original_path_ + ".log";
    erase_logged_events(missing_events.empty() ? "" : os::read_log_file(original_log_path),
                        missing_events);
    if (const int error_number = os::sync_log_file(original_log_path)) return error_number;
  }
  if (!missing_events.empty()) {
    std::string lines;
    for (const auto& [key, event] : missing_events) {
      lines += format_event_line(*event, hosts_, /*is_substitute=*/true);
    }
    if (const int error_number = append_lines(log_path, lines)) return error_number;
    rotate_event_log_if_full(log_path);
  }
  return os::sync_log_file(log_path);
}

void EventLogSync::sync_log(std::chrono::seconds timeout) const {
  const auto failure = run_in_child(directory_.get(), timeout, [this] { return write_events(); });
  if (!failure) return;
  print_diagnostic("banyan: {} not synced to the event log {}.log: {}\n",
                   events_.empty() ? "the latest events are"
                                   : fmt::format("{} confirmed event(s) are", events_.size()),
                   tree_path_, *failure);
}

bool save_unwritten_events(const std::string& tree_path, const std::string& content) {
  const std::string path = get_event_log_path(tree_path);
  const std::set<std::string> logged_lines = split_event_lines(os::read_log_file(path));
  std::string lines;
  for (const std::string& line : split_event_lines(content)) {
    if (!logged_lines.contains(line)) lines += line + '\n';
  }
  if (lines.empty()) return true;
  if (append_lines(path, lines) == 0) {
    print_diagnostic("banyan: appended the events that the root could not write to {}\n", path);
    return true;
  }
  const std::string message = fmt::format(
      "banyan: cannot write the event log {}; append these {} line(s) to keep their results:\n{}",
      path, std::ranges::count(lines, '\n'), lines);
  return std::fputs(message.c_str(), stderr) != EOF;
}

}  // namespace banyan::cli
