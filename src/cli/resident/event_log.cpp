#include "cli/resident/event_log.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "cli/resident/tree_client.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/event_log.hpp"
#include "os/io/log_file.hpp"
#include "os/io/system_error.hpp"
#include "os/process/process.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::json;

// The log matters most when the tree does not answer.
constexpr std::chrono::seconds kRootTimeout{5};
constexpr std::chrono::milliseconds kSyncTimeout{500};

class LogTimeoutError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Each line starts with its time, so this sorts them. It also drops the second of two copies.
std::set<std::string> split_lines(const std::string& content) {
  std::set<std::string> lines;
  std::istringstream stream(content);
  for (std::string line; std::getline(stream, line);) {
    if (line.ends_with('\r')) line.pop_back();
    // A crash or a full disk can leave a partial line.
    if (line.starts_with(R"({"time":)") && Json::accept(line)) lines.insert(std::move(line));
  }
  return lines;
}

// Without a shared file system, a root on another machine has a copy of its own.
std::string fetch_root_log(const std::string& tree_path, bool omits_untrusted_files) {
  std::string content;
  bool has_timed_out = false;
  TreeClient tree(tree_path, kRootTimeout, /*is_long_lived=*/false, [&] {
    if (!has_timed_out) return;
    throw LogTimeoutError(fmt::format(
        "the root of {} has not sent its event log within {} s; its file system may be blocked",
        tree_path, kRootTimeout.count()));
  });
  // A root whose file system is blocked still sends heartbeats.
  Timer answer_timer(tree.get_scheduler());
  const auto restart_timer = [&] {
    answer_timer.start(kRootTimeout, [&] { has_timed_out = true; });
  };
  const auto make_requests = [&] {
    restart_timer();
    content.clear();
    return std::vector{
        make_frame(wire::LogRequestT{.omits_untrusted_files = omits_untrusted_files})};
  };
  tree.exchange_frames(make_requests, [&](const Frame& frame) {
    const auto* part = get_header<wire::LogContent>(frame);
    if (part == nullptr) return false;
    restart_timer();
    content += as_string_view(frame.payload.get_span());
    return part->is_last();
  });
  return content;
}

// With needs_latest_events, throws if a running root does not send its unwritten events.
std::set<std::string> read_tree_events(const std::string& tree_path,
                                       bool needs_latest_events = false) {
  std::string content;
  std::string failure;
  try {
    content = fetch_root_log(tree_path, /*omits_untrusted_files=*/false);
  } catch (const VersionMismatchError&) {
    throw;
  } catch (const LogTimeoutError& error) {
    if (needs_latest_events) throw std::runtime_error(fmt::format("--log: {}", error.what()));
    failure = error.what();
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  const std::string path = get_event_log_path(tree_path);
  std::set<std::string> lines = split_lines(os::read_log_file(path) + content);
  if (failure.empty()) return lines;
  if (lines.empty()) {
    throw std::runtime_error(fmt::format("{} has no events, and {}", path, failure));
  }
  if (std::filesystem::exists(tree_path)) print_diagnostic("banyan: {}\n", failure);
  return lines;
}

std::string get_text(const Json& event, const char* key) {
  const auto field = event.find(key);
  return field != event.end() && field->is_string() ? field->get<std::string>() : "";
}

// Release 0.2.0 has the status only in the message: "NAME (member 4): status 1: REASON". Returns
// nullopt if the name or the reason makes that ambiguous, or if the status may be truncated.
std::optional<int> parse_exit_status(std::string_view message) {
  constexpr std::string_view kPrefix = "): status ";
  const size_t offset = message.find(kPrefix);
  if (offset == std::string_view::npos || offset != message.rfind(kPrefix)) return std::nullopt;
  const std::string_view text = message.substr(offset + kPrefix.size());
  int exit_status = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), exit_status);
  if (error != std::errc{} || (end == text.end() && message.size() >= kMaxEventMessageSize)) {
    return std::nullopt;
  }
  return exit_status;
}

std::optional<int> find_exit_status(const Json& event) {
  if (get_text(event, "type") != "job_finished") return std::nullopt;
  const auto field = event.find("exit_status");
  if (field == event.end()) return parse_exit_status(get_text(event, "message"));
  return field->is_number_integer() ? std::optional(field->get<int>()) : std::nullopt;
}

std::string format_event(const Json& event) {
  std::string subject;
  if (const std::string id = get_text(event, "job_id"); !id.empty()) subject = "job " + id + " ";
  if (const std::string nodes = get_text(event, "nodes"); !nodes.empty()) {
    const std::string hosts = get_text(event, "hosts");
    subject += fmt::format("{}{}[node {}] ", hosts, hosts.empty() ? "" : " ", nodes);
  }
  std::string message = get_text(event, "message");
  std::ranges::replace_if(
      message, [](unsigned char byte) { return byte < ' '; }, ' ');
  return fmt::format("{}  {:<16}  {}{}", get_text(event, "time"), get_text(event, "type"), subject,
                     message);
}

}  // namespace

std::string get_event_log_path(const std::string& tree_path) {
  const std::filesystem::path path = std::filesystem::absolute(resolve_tree_path(tree_path));
  return std::filesystem::weakly_canonical(path).string() + ".log";
}

// In a child process, because a process cannot exit while one of its threads is in fsync.
void sync_event_log(const std::string& tree_path) {
  const pid_t pid = ::fork();
  if (pid < 0) return;  // the kernel's writeback syncs the log
  if (pid == 0) {
    ::closefrom(0);  // a reader of the command's output waits until every copy is closed
    ::prctl(PR_SET_NAME, "banyan-sync");
    try {
      os::sync_log_file(get_event_log_path(tree_path));
    } catch (const std::exception&) {
      ::_exit(EXIT_FAILURE);
    }
    ::_exit(EXIT_SUCCESS);
  }
  if (const os::FileDescriptor child = os::open_pidfd(pid)) {
    os::wait_until_readable(child.get(), kSyncTimeout);
  }
  ::waitpid(pid, nullptr, WNOHANG);
}

std::string append_missing_events(const std::string& path, const std::string& content) {
  const std::set<std::string> logged_lines = split_lines(os::read_log_file(path));
  std::string lines;
  for (const std::string& line : split_lines(content)) {
    if (!logged_lines.contains(line)) lines += line + '\n';
  }
  if (lines.empty()) return lines;
  os::end_partial_log_line(path);
  lines.erase(0, os::append_to_log_file(path, lines, /*may_create=*/true));
  if (lines.empty()) {
    print_diagnostic("banyan: appended the events that the root could not write to {}\n", path);
  }
  return lines;
}

bool save_unwritten_events(const std::string& tree_path, const std::string& content) {
  if (content.empty()) return true;
  const std::string path = get_event_log_path(tree_path);
  const std::string lines = append_missing_events(path, content);
  if (lines.empty()) return true;
  const std::string message = fmt::format(
      "banyan: cannot write the event log {}; append these {} line(s) to keep their results:\n{}",
      path, std::ranges::count(lines, '\n'), lines);
  return std::fputs(message.c_str(), stderr) != EOF;
}

int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json) {
  if (!tree_path && log_path.empty()) throw UsageError("log needs --tree FILE or a log file");
  if (!tree_path && !std::filesystem::is_regular_file(log_path)) {
    throw UsageError("{} is not a file", log_path);
  }
  for (const std::string& line :
       tree_path ? read_tree_events(*tree_path)
                 : split_lines(os::read_single_log_file(std::filesystem::canonical(log_path)))) {
    fmt::print("{}\n", is_json ? line : format_event(Json::parse(line)));
  }
  os::check_result(std::fflush(stdout), "cannot write to stdout");
  return 0;
}

std::map<JobId, LoggedResult> find_logged_results(const std::string& tree_path,
                                                  bool is_tree_running) {
  const std::string log_path = get_event_log_path(tree_path);
  for (const std::string& path : {log_path, os::get_previous_log_path(log_path)}) {
    if (!os::is_untrusted_log_file(path)) continue;
    print_diagnostic("banyan: ignoring the results in {}, which other users can write\n", path);
  }
  std::string content = os::read_log_file(log_path, /*omits_untrusted_files=*/true);
  try {
    if (is_tree_running) content += fetch_root_log(tree_path, /*omits_untrusted_files=*/true);
  } catch (const std::runtime_error& error) {
    print_diagnostic("banyan: cannot read the root's event log: {}\n", error.what());
  }
  std::map<JobId, LoggedResult> results;
  // A root of release 0.2.0 that was cut off may have logged a result that was never committed.
  std::set<JobId> ambiguous_jobs;
  for (const std::string& line : split_lines(content)) {
    const Json event = Json::parse(line);
    const std::optional<int> exit_status = find_exit_status(event);
    if (!exit_status) continue;
    constexpr int kBase = 10;
    const JobId job_id = std::strtoull(get_text(event, "job_id").c_str(), nullptr, kBase);
    if (!event.contains("exit_status") && results.contains(job_id) &&
        results[job_id].exit_status != *exit_status) {
      ambiguous_jobs.insert(job_id);
    }
    results[job_id] = {*exit_status, get_text(event, "message")};
  }
  for (const JobId job_id : ambiguous_jobs) results.erase(job_id);
  return results;
}

std::string read_job_events(const std::string& tree_path, const LaunchPlan& plan) {
  std::set<std::string> id_texts;
  for (const JobPlan& job : plan.jobs) id_texts.insert(std::to_string(job.spec.job_id));
  std::vector<std::string> lines;
  for (const std::string& line : read_tree_events(tree_path, /*needs_latest_events=*/true)) {
    const std::string job_id = get_text(Json::parse(line), "job_id");
    if (job_id.empty() ? !lines.empty() : id_texts.contains(job_id)) lines.push_back(line);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace banyan::cli
