#include "cli/resident/event_log.hpp"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>

#include "cli/resident/tree_client.hpp"
#include "cli/text/diagnostic.hpp"
#include "event_log/event_line.hpp"
#include "queue_store/queue_directory.hpp"

namespace banyan::cli {
namespace {

// The log matters most when the tree does not answer.
constexpr std::chrono::seconds kRootTimeout{5};

class LogTimeoutError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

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

std::optional<int> find_exit_status(const EventLine& event) {
  if (event.type != kResultEventType) return std::nullopt;
  return event.has_exit_status_field ? event.exit_status : parse_exit_status(event.message);
}

}  // namespace

std::string get_event_log_path(const std::string& tree_path) {
  const std::filesystem::path path = std::filesystem::absolute(resolve_tree_path(tree_path));
  return std::filesystem::weakly_canonical(path).string() + ".log";
}

// Without a shared file system, a root on another machine has a copy of its own.
std::string fetch_root_log(const std::string& tree_path, os::LogSelection selection) {
  std::string content;
  bool has_timed_out = false;
  TreeClient tree(
      tree_path, kRootTimeout, /*is_long_lived=*/false,
      [&] {
        if (!has_timed_out) return;
        throw LogTimeoutError(fmt::format(
            "the root of {} has not sent its event log within {} s; its file system may be blocked",
            tree_path, kRootTimeout.count()));
      },
      TreeRelease::kAny);
  // A root whose file system is blocked still sends heartbeats.
  Timer answer_timer(tree.get_scheduler());
  const auto restart_timer = [&] {
    answer_timer.start(kRootTimeout, [&] { has_timed_out = true; });
  };
  const auto make_requests = [&] {
    restart_timer();
    content.clear();
    return std::vector{
        make_frame(wire::LogRequestT{.omits_untrusted_files = selection.omits_untrusted_files,
                                     .tail_size_bytes = selection.tail_size_bytes})};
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

std::set<std::string> read_tree_events(const std::string& tree_path, bool needs_latest_events) {
  std::string content;
  std::string failure;
  try {
    content = fetch_root_log(tree_path, /*selection=*/{});
  } catch (const VersionMismatchError&) {
    throw;
  } catch (const LogTimeoutError& error) {
    if (needs_latest_events) throw std::runtime_error(fmt::format("--log: {}", error.what()));
    failure = error.what();
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  const std::string path = get_event_log_path(tree_path);
  std::set<std::string> lines = split_event_lines(os::read_log_file(path) + content);
  remove_redundant_substitutes(lines);
  if (failure.empty()) return lines;
  if (lines.empty()) {
    throw std::runtime_error(fmt::format("{} has no events, and {}", path, failure));
  }
  if (std::filesystem::exists(tree_path)) print_diagnostic("banyan: {}\n", failure);
  return lines;
}

void remove_redundant_substitutes(std::set<std::string>& lines) {
  std::set<std::pair<std::string, JobId>> subjects;
  std::vector<std::pair<std::string, EventLine>> substitutes;
  for (const std::string& line : lines) {
    EventLine event = parse_event_line(line).value_or(EventLine{});
    if (event.is_substitute) {
      substitutes.emplace_back(line, std::move(event));
    } else {
      subjects.emplace(event.type, event.job_id);
    }
  }
  for (const auto& [line, event] : substitutes) {
    if (!subjects.emplace(event.type, event.job_id).second) lines.erase(line);
  }
}

StoredOutcomes find_logged_results(const std::string& tree_path, bool is_tree_running) {
  const std::string log_path = get_event_log_path(tree_path);
  for (const std::string& path : {log_path, os::get_previous_log_path(log_path)}) {
    if (!os::is_untrusted_log_file(path)) continue;
    print_diagnostic("banyan: ignoring the results in {}, which other users can write\n", path);
  }
  std::string content = os::read_log_file(log_path, {.omits_untrusted_files = true});
  try {
    if (is_tree_running) content += fetch_root_log(tree_path, {.omits_untrusted_files = true});
  } catch (const std::runtime_error& error) {
    print_diagnostic("banyan: cannot read the root's event log: {}\n", error.what());
  }
  StoredOutcomes results;
  // A root of release 0.2.0 that was cut off may have logged a result that was never committed.
  std::set<JobId> ambiguous_jobs;
  std::set<std::string> lines = split_event_lines(content);
  remove_redundant_substitutes(lines);
  for (const std::string& line : lines) {
    const EventLine event = parse_event_line(line).value_or(EventLine{});
    const std::optional<int> exit_status = find_exit_status(event);
    if (!exit_status) continue;
    if (!event.has_exit_status_field && results.contains(event.job_id) &&
        results[event.job_id].exit_status != *exit_status) {
      ambiguous_jobs.insert(event.job_id);
    }
    results[event.job_id] = {*exit_status, event.message};
  }
  for (const JobId job_id : ambiguous_jobs) results.erase(job_id);
  return results;
}

StoredOutcomes find_past_results(const std::string& tree_path, const std::set<JobId>& job_ids,
                                 bool is_tree_running) {
  StoredOutcomes results;
  try {
    QueueDirectory directory(resolve_tree_path(tree_path));
    if (!directory.exists() && is_tree_running) {
      const std::string original_path = read_tree_file(tree_path).original_path;
      if (!original_path.empty()) directory = QueueDirectory(original_path);
    }
    if (directory.exists()) results = directory.find_outcomes(job_ids);
  } catch (const std::runtime_error& error) {
    print_diagnostic("banyan: ignoring the results in the queue store: {}\n", error.what());
  }
  if (results.size() == job_ids.size()) return results;
  for (auto& [job_id, result] : find_logged_results(tree_path, is_tree_running)) {
    if (job_ids.contains(job_id)) results.emplace(job_id, std::move(result));
  }
  return results;
}

std::string read_job_events(const std::string& tree_path, const LaunchPlan& plan) {
  std::set<JobId> job_ids;
  for (const JobPlan& job : plan.jobs) job_ids.insert(job.spec.job_id);
  std::vector<std::string> lines;
  for (const std::string& line : read_tree_events(tree_path, /*needs_latest_events=*/true)) {
    const EventLine event = parse_event_line(line).value_or(EventLine{});
    if (job_ids.contains(event.script_job_id)) job_ids.insert(event.job_id);
    if (event.job_id == 0 ? !lines.empty() : job_ids.contains(event.job_id)) lines.push_back(line);
  }
  if (!lines.empty()) lines.back() = mark_last_line(lines.back());
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace banyan::cli
