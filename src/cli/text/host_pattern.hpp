// The syntax of one entry of a host list. Errors are UsageErrors.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace banyan::cli {

struct HostPattern {
  std::vector<std::string> names;
  std::optional<uint32_t> slot_count;
};

// Parses [USER@]HOST[:SLOTS]. HOST is an IPv6 address, with brackets if SLOTS follows, or a name
// with any number of bracketed range lists such as "rack[1-2]node[01-04,09]". As in srun, a
// suffix *N repeats the entry N times.
HostPattern parse_host_pattern(std::string_view text);

uint32_t parse_slot_count(std::string_view text);

// Splits `text` at each of `separators` that is outside brackets, and omits empty fields.
std::vector<std::string_view> split_fields(std::string_view text, std::string_view separators);

}  // namespace banyan::cli
