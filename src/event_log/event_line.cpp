#include "event_log/event_line.hpp"

#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/base/host_ranges.hpp"
#include "core/base/utc_time.hpp"

namespace banyan {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxHostRangeCount = 16;
constexpr std::string_view kLinePrefix = R"({"time":)";

std::string get_source() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), HOST_NAME_MAX);
  return fmt::format("{}:{}", host.data(), ::getpid());
}

// A JSON number cannot hold 64 bits in every reader.
Json format_id(uint64_t id) { return id == 0 ? Json() : Json(std::to_string(id)); }

std::string get_text(const Json& event, const char* key) {
  const auto field = event.find(key);
  return field != event.end() && field->is_string() ? field->get<std::string>() : "";
}

uint64_t get_id(const Json& event, const char* key) {
  const std::string text = get_text(event, key);
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  return id;
}

}  // namespace

std::string format_event_line(const Event& event, const HostNameTable& hosts, bool is_substitute) {
  std::vector<std::string> event_hosts;
  for (const NodeIndex node : event.nodes.to_vector()) {
    if (const std::string& host = hosts.get_name(node); !host.empty()) event_hosts.push_back(host);
  }
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  Json line{{"time", format_utc_time(std::chrono::floor<Duration>(now))},
            {"type", event.type},
            {"job_id", format_id(event.job_id)},
            {"submission_id", format_id(event.submission_id)},
            {"nodes", event.nodes.to_string()},
            {"hosts", format_host_ranges(event_hosts, kMaxHostRangeCount)},
            {"exit_status", event.exit_status ? Json(*event.exit_status) : Json()},
            {"message", event.message.substr(0, kMaxEventMessageSize)},
            {"source", get_source()}};
  if (event.script_job_id != 0) line["script_job_id"] = format_id(event.script_job_id);
  if (is_substitute) line["is_substitute"] = true;
  return line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string mark_last_line(std::string_view line) {
  Json event = Json::parse(line);
  event["is_last"] = true;
  return event.dump();
}

std::optional<EventLine> parse_event_line(std::string_view line) {
  if (!line.starts_with(kLinePrefix)) return std::nullopt;
  const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (event.is_discarded()) return std::nullopt;
  const auto status = event.find("exit_status");
  const bool has_status = status != event.end() && status->is_number_integer();
  return EventLine{.time = get_text(event, "time"),
                   .type = get_text(event, "type"),
                   .source = get_text(event, "source"),
                   .job_id = get_id(event, "job_id"),
                   .submission_id = get_id(event, "submission_id"),
                   .script_job_id = get_id(event, "script_job_id"),
                   .nodes = get_text(event, "nodes"),
                   .hosts = get_text(event, "hosts"),
                   .exit_status = has_status ? std::optional(status->get<int>()) : std::nullopt,
                   .has_exit_status_field = status != event.end(),
                   .message = get_text(event, "message"),
                   .is_substitute = event.contains("is_substitute"),
                   .is_last = event.contains("is_last")};
}

std::set<std::string> split_event_lines(const std::string& content) {
  std::set<std::string> lines;
  std::istringstream stream(content);
  for (std::string line; std::getline(stream, line);) {
    if (line.ends_with('\r')) line.pop_back();
    if (line.starts_with(kLinePrefix) && Json::accept(line)) lines.insert(std::move(line));
  }
  return lines;
}

}  // namespace banyan
