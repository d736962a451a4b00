// Parsers for option values. Each throws UsageError with the text and the expected form.
#pragma once

#include <cstdint>
#include <map>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "cli/text/usage_error.hpp"
#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"

namespace banyan::cli {

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

struct WarningSignal {
  int signal_number = 0;
  Duration lead_time{};
};

// A decimal integer in [minimum, maximum]. Leading zeros do not select octal.
uint64_t parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum);

// A non-empty list such as "7,2-5", in its own order.
std::vector<IndexRange> parse_index_ranges(std::string_view text, uint32_t max_index,
                                           std::string_view separators = ",");

// "50ms", "1.5s", "10m", "2h", "1d", "200us", a number of seconds, or "HH:MM:SS".
Duration parse_duration(std::string_view text);
Duration parse_positive_duration(std::string_view text);

// A number, or a name with or without SIG.
int parse_signal(const std::string& text);
// "SIGNAL@TIME", or "SIGNAL" for 60 s as in Slurm.
WarningSignal parse_warning_signal(const std::string& text);

// Separated by commas, colons or white space.
std::vector<uint64_t> parse_job_ids(std::string_view text);
int32_t parse_priority(std::string_view text);

// A positive number of bytes, with an optional binary unit: "64K", "1.5GiB", "512MB".
uint64_t parse_size(std::string_view text);

template <typename Value>
Value parse_choice(std::string_view text, const std::map<std::string_view, Value>& choices) {
  if (!choices.contains(text)) {
    throw UsageError("{:?} is not one of {}", text, fmt::join(std::views::keys(choices), ", "));
  }
  return choices.at(text);
}

uint16_t parse_port(std::string_view text);

// "FIRST-LAST", or one port.
PortRange parse_port_range(std::string_view text);

// Splits a command into words by the shell's rules, without running a shell or a substitution.
std::vector<std::string> parse_command(const std::string& text);

inline auto make_count_parser(uint32_t minimum, uint32_t maximum) {
  return [=](std::string_view text) {
    return static_cast<uint32_t>(parse_integer(text, minimum, maximum));
  };
}

template <typename Value>
auto make_choice_parser(std::map<std::string_view, Value> choices) {
  return
      [choices = std::move(choices)](std::string_view text) { return parse_choice(text, choices); };
}

}  // namespace banyan::cli
