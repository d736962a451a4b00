#include "cli/resident/event_log.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "cli/resident/tree_client.hpp"
#include "cli/text/usage_error.hpp"
#include "os/io/log_file.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::json;

// The log matters most when the tree does not answer.
constexpr std::chrono::seconds kRootTimeout{5};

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
  TreeClient tree(tree_path, kRootTimeout);
  const auto make_requests = [&] {
    content.clear();
    return std::vector{
        make_frame(wire::LogRequestT{.omits_untrusted_files = omits_untrusted_files})};
  };
  tree.exchange_frames(make_requests, [&](const Frame& frame) {
    const auto* part = get_header<wire::LogContent>(frame);
    if (part != nullptr) content += as_string_view(frame.payload.get_span());
    return part != nullptr && part->is_last();
  });
  return content;
}

std::set<std::string> read_tree_events(const std::string& tree_path) {
  std::string content;
  std::string failure;
  try {
    content = fetch_root_log(tree_path, /*omits_untrusted_files=*/false);
  } catch (const VersionMismatchError&) {
    throw;
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  const std::string path = get_event_log_path(tree_path);
  std::set<std::string> lines = split_lines(os::read_log_file(path) + content);
  if (failure.empty()) return lines;
  if (lines.empty()) {
    throw std::runtime_error(fmt::format("{} has no events, and {}", path, failure));
  }
  if (std::filesystem::exists(tree_path)) fmt::print(stderr, "banyan: {}\n", failure);
  return lines;
}

std::string get_text(const Json& event, const char* key) {
  const auto field = event.find(key);
  return field != event.end() && field->is_string() ? field->get<std::string>() : "";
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
  return std::filesystem::weakly_canonical(std::filesystem::absolute(tree_path)).string() + ".log";
}

int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json) {
  if (!tree_path && log_path.empty()) throw UsageError("log needs --tree FILE or a log file");
  if (!tree_path && !std::filesystem::is_regular_file(log_path)) {
    throw UsageError("{} is not a file", log_path);
  }
  for (const std::string& line :
       tree_path ? read_tree_events(*tree_path)
                 : split_lines(os::read_log_file(std::filesystem::canonical(log_path)))) {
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
    fmt::print(stderr, "banyan: ignoring the results in {}, which other users can write\n", path);
  }
  std::string content = os::read_log_file(log_path, /*omits_untrusted_files=*/true);
  try {
    if (is_tree_running) content += fetch_root_log(tree_path, /*omits_untrusted_files=*/true);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "banyan: cannot read the root's event log: {}\n", error.what());
  }
  std::map<JobId, LoggedResult> results;
  for (const std::string& line : split_lines(content)) {
    const Json event = Json::parse(line);
    const auto exit_status = event.find("exit_status");
    if (exit_status == event.end() || !exit_status->is_number_integer()) continue;
    constexpr int kBase = 10;
    results[std::strtoull(get_text(event, "job_id").c_str(), nullptr, kBase)] = {
        exit_status->get<int>(), get_text(event, "message")};
  }
  return results;
}

std::string read_job_events(const std::string& tree_path, const LaunchPlan& plan) {
  std::set<std::string> id_texts;
  for (const JobPlan& job : plan.jobs) id_texts.insert(std::to_string(job.spec.job_id));
  std::vector<std::string> lines;
  for (const std::string& line : read_tree_events(tree_path)) {
    const std::string job_id = get_text(Json::parse(line), "job_id");
    if (job_id.empty() ? !lines.empty() : id_texts.contains(job_id)) lines.push_back(line);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace banyan::cli
