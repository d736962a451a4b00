#include "cli/text/host_pattern.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <cctype>

#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
constexpr size_t kMaxNameSize = 253;
constexpr uint64_t kMaxRangeValue = 999'999'999'999'999'999;

void check_name_size(size_t size) {
  if (size > kMaxNameSize) throw UsageError("a name has more than {} characters", kMaxNameSize);
}

// Names become arguments of ssh, so none may look like an option or contain shell syntax.
void check_name(std::string_view name, std::string_view kind) {
  check_name_size(name.size());
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  if (name.empty() || name.starts_with('-') || !std::ranges::all_of(name, is_allowed)) {
    throw UsageError("{:?} is not a valid {} name", name, kind);
  }
}

void check_expansion_size(uint64_t name_count) {
  if (name_count > kMaxNodeCount) {
    throw UsageError("a range expands to more than the limit of {} hosts", kMaxNodeCount);
  }
}

// Expands "01-03,7". A range is padded to the width of its first number.
std::vector<std::string> expand_ranges(std::string_view text) {
  std::vector<std::string> numbers;
  for (const std::string_view range : split_fields(text, ", ")) {
    const size_t dash = range.find('-');
    const std::string_view first_text = range.substr(0, dash);
    check_name_size(first_text.size());
    const uint64_t first = parse_integer(first_text, 0, kMaxRangeValue);
    const uint64_t last =
        dash == kNotFound ? first : parse_integer(range.substr(dash + 1), 0, kMaxRangeValue);
    if (last < first) throw UsageError("the range {:?} is descending", range);
    check_expansion_size(numbers.size() + (last - first + 1));
    for (uint64_t number = first; number <= last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, first_text.size()));
    }
  }
  if (numbers.empty()) throw UsageError("a pair of brackets contains no range");
  return numbers;
}

std::vector<std::string> append_suffixes(const std::vector<std::string>& prefixes,
                                         const std::vector<std::string>& suffixes) {
  check_expansion_size(prefixes.size() * suffixes.size());
  std::vector<std::string> names;
  for (const std::string& prefix : prefixes) {
    for (const std::string& suffix : suffixes) {
      check_name_size(prefix.size() + suffix.size());
      names.push_back(prefix + suffix);
    }
  }
  return names;
}

std::vector<std::string> expand_names(std::string_view pattern) {
  std::vector<std::string> names{""};
  for (std::string_view rest = pattern; !rest.empty();) {
    if (rest.starts_with('[')) {
      const size_t end = rest.find(']');
      if (end == kNotFound) throw UsageError("{:?} lacks a closing bracket", pattern);
      names = append_suffixes(names, expand_ranges(rest.substr(1, end - 1)));
      rest.remove_prefix(end + 1);
    } else {
      const std::string literal(rest.substr(0, rest.find('[')));
      names = append_suffixes(names, {literal});
      rest.remove_prefix(literal.size());
    }
  }
  for (const std::string& name : names) check_name(name, "host");
  return names;
}

// Returns ADDRESS[%ZONE] without brackets, or nullopt if `text` is not an IPv6 address.
std::optional<std::string> parse_ipv6_address(std::string_view text) {
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  const size_t percent = text.find('%');
  in6_addr address{};
  // inet_pton would ignore what follows a null character.
  if (text.find('\0') != kNotFound ||
      inet_pton(AF_INET6, std::string(text.substr(0, percent)).c_str(), &address) != 1) {
    return std::nullopt;
  }
  if (percent != kNotFound) check_name(text.substr(percent + 1), "interface");
  return std::string(text);
}

// The resolver would read "4" or "4.0" as an IPv4 address.
void check_not_number(std::string_view text) {
  if (!text.empty() && text.find_first_not_of("0123456789.") == kNotFound &&
      std::ranges::count(text, '.') != 3) {
    throw UsageError("{0:?} is a number, not a host name; write a slot count as HOST:{0}", text);
  }
}

}  // namespace

HostPattern parse_host_pattern(std::string_view text) {
  uint64_t repeat_count = 1;
  if (const size_t asterisk = text.find('*'); asterisk != kNotFound) {
    repeat_count = parse_slot_count(text.substr(asterisk + 1));
    text = text.substr(0, asterisk);
  }
  std::string_view user_prefix;
  if (const size_t at = text.find('@'); at != kNotFound) {
    check_name(text.substr(0, at), "user");
    user_prefix = text.substr(0, at + 1);
    text.remove_prefix(at + 1);
  }
  HostPattern pattern;
  if (const size_t colon = text.rfind(':'); colon != kNotFound && !parse_ipv6_address(text)) {
    pattern.slot_count = parse_slot_count(text.substr(colon + 1));
    text = text.substr(0, colon);
  }
  check_not_number(text);
  const auto address = parse_ipv6_address(text);
  const std::vector<std::string> names = address ? std::vector{*address} : expand_names(text);
  check_expansion_size(repeat_count * names.size());
  for (; repeat_count > 0; --repeat_count) {
    for (const std::string& name : names) pattern.names.push_back(std::string(user_prefix) + name);
  }
  return pattern;
}

uint32_t parse_slot_count(std::string_view text) {
  try {
    return static_cast<uint32_t>(parse_integer(text, 1, kMaxRanksPerNode));
  } catch (const UsageError& error) {
    throw UsageError("the slot count {}", error.what());
  }
}

std::vector<std::string_view> split_fields(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> fields;
  bool is_in_brackets = false;
  size_t start = 0;
  for (size_t index = 0; index <= text.size(); ++index) {
    if (index == text.size() || (!is_in_brackets && separators.find(text[index]) != kNotFound)) {
      if (index > start) fields.push_back(text.substr(start, index - start));
      start = index + 1;
    } else if (text[index] == '[' || text[index] == ']') {
      is_in_brackets = text[index] == '[';
    }
  }
  return fields;
}

}  // namespace banyan::cli
