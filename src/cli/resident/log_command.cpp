#include <fmt/format.h>

#include <filesystem>

#include "cli/resident/commands.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/text/usage_error.hpp"
#include "event_log/event_line.hpp"
#include "os/io/log_file.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

std::string format_event(EventLine event) {
  std::string subject = event.job_id == 0 ? "" : fmt::format("job {} ", event.job_id);
  if (!event.nodes.empty()) {
    subject +=
        fmt::format("{}{}[node {}] ", event.hosts, event.hosts.empty() ? "" : " ", event.nodes);
  }
  std::ranges::replace_if(
      event.message, [](unsigned char byte) { return byte < ' '; }, ' ');
  return fmt::format("{}  {:<16}  {}{}", event.time, event.type, subject, event.message);
}

std::set<std::string> read_file_events(const std::string& path) {
  if (!std::filesystem::is_regular_file(path)) throw UsageError("{} is not a file", path);
  auto lines = split_event_lines(os::read_single_log_file(std::filesystem::canonical(path)));
  remove_redundant_substitutes(lines);
  return lines;
}

}  // namespace

int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json) {
  if (!tree_path && log_path.empty()) throw UsageError("log needs --tree FILE or a log file");
  for (const std::string& line :
       tree_path ? read_tree_events(*tree_path) : read_file_events(log_path)) {
    fmt::print("{}\n", is_json ? line : format_event(parse_event_line(line).value_or(EventLine{})));
  }
  os::check_result(std::fflush(stdout), "cannot write to stdout");
  return 0;
}

}  // namespace banyan::cli
