// One line of an event log. Every release reads the lines of every earlier one (docs/ensembles.md).
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "core/base/event_log.hpp"
#include "core/base/host_name_table.hpp"

namespace banyan {

inline constexpr const char* kSubmissionEventType = "job_submitted";
inline constexpr const char* kResultEventType = "job_finished";

// A field that the line lacks is empty or 0.
struct EventLine {
  std::string time;
  std::string type;
  std::string source;  // HOST:PID
  JobId job_id = 0;
  uint64_t submission_id = 0;
  JobId script_job_id = 0;
  std::string nodes;
  std::string hosts;
  std::optional<int> exit_status;
  bool has_exit_status_field = false;  // release 0.2.0 has none
  std::string message;
  bool is_substitute = false;  // a command has written it, because it did not find the root's line
  bool is_last = false;        // of the --log file of a run on a resident tree
};

// With the current time, this process as the source, and a newline.
std::string format_event_line(const Event& event, const HostNameTable& hosts,
                              bool is_substitute = false);
// Returns the valid `line`, which has no line end, with is_last set.
std::string mark_last_line(std::string_view line);
// nullopt for anything else, such as the partial line that a crash or a full disk leaves.
std::optional<EventLine> parse_event_line(std::string_view line);
// The valid lines without their line ends. Each starts with its time, so the set sorts them.
std::set<std::string> split_event_lines(const std::string& content);

}  // namespace banyan
