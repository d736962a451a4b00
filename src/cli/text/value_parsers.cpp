#include "cli/text/value_parsers.hpp"

#include <nss.h>
#include <wordexp.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <csignal>
#include <cstring>
#include <map>
#include <optional>
#include <string>

#include "cli/text/host_pattern.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

using UnitTable = std::map<std::string_view, double>;

// As microseconds this is 142 years, which a nanosecond clock can still represent.
constexpr double kMaxQuantity = 0x1p52;

// Parses a non-negative decimal number followed by a key of `units`, in either case.
std::optional<uint64_t> parse_quantity(std::string_view text, const UnitTable& units) {
  double number = 0;
  const auto [number_end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc{}) return std::nullopt;
  std::string suffix(number_end, text.end());
  std::ranges::transform(suffix, suffix.begin(),
                         [](unsigned char character) { return std::tolower(character); });
  const auto unit = units.find(suffix);
  if (unit == units.end()) return std::nullopt;
  const double quantity = number * unit->second;
  if (std::isnan(quantity) || quantity < 0 || quantity > kMaxQuantity) return std::nullopt;
  return std::llround(quantity);
}

Duration parse_clock_duration(std::string_view text) {
  constexpr uint64_t kMaxHours = 1'000'000;
  const size_t first = text.find(':');
  const size_t last = text.rfind(':');
  return std::chrono::hours(parse_integer(text.substr(0, first), 0, kMaxHours)) +
         std::chrono::minutes(parse_integer(text.substr(first + 1, last - first - 1), 0, 59)) +
         std::chrono::seconds(parse_integer(text.substr(last + 1), 0, 59));
}

}  // namespace

uint64_t parse_integer(std::string_view text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value < minimum || value > maximum) {
    throw UsageError("{:?} is not an integer from {} to {}", text, minimum, maximum);
  }
  return value;
}

std::vector<IndexRange> parse_index_ranges(std::string_view text, uint32_t max_index,
                                           std::string_view separators) {
  std::vector<IndexRange> ranges;
  for (const std::string_view range : split_fields(text, separators)) {
    const size_t dash = range.find('-');
    const auto first = static_cast<uint32_t>(parse_integer(range.substr(0, dash), 0, max_index));
    const auto last =
        static_cast<uint32_t>(parse_integer(range.substr(dash + 1), first, max_index));
    ranges.push_back({first, last + 1});
  }
  if (ranges.empty()) throw UsageError("{:?} is not a list such as 0,2-5", text);
  return ranges;
}

Duration parse_duration(std::string_view text) {
  if (std::ranges::count(text, ':') == 2) return parse_clock_duration(text);
  const UnitTable units{{"us", 1},   {"ms", 1e3},   {"", 1e6},     {"s", 1e6},
                        {"m", 60e6}, {"min", 60e6}, {"h", 3600e6}, {"d", 86400e6}};
  const auto duration_us = parse_quantity(text, units);
  if (!duration_us) {
    throw UsageError("{:?} is not a duration such as 50ms, 30s, 10m, 2h or 01:30:00", text);
  }
  return Duration(*duration_us);
}

Duration parse_positive_duration(std::string_view text) {
  const Duration duration = parse_duration(text);
  if (duration == Duration::zero()) throw UsageError("{:?} is not a positive duration", text);
  return duration;
}

uint64_t parse_size(std::string_view text) {
  const UnitTable units{{"", 1},         {"b", 1},       {"k", 0x1p10},   {"kb", 0x1p10},
                        {"kib", 0x1p10}, {"m", 0x1p20},  {"mb", 0x1p20},  {"mib", 0x1p20},
                        {"g", 0x1p30},   {"gb", 0x1p30}, {"gib", 0x1p30}, {"t", 0x1p40},
                        {"tb", 0x1p40},  {"tib", 0x1p40}};
  const uint64_t size_bytes = parse_quantity(text, units).value_or(0);
  if (size_bytes == 0) {
    throw UsageError("{:?} is not a positive size such as 64K, 512M or 4G", text);
  }
  return size_bytes;
}

int parse_signal(const std::string& text) {
  const char* name = text.c_str() + (::strncasecmp(text.c_str(), "SIG", 3) == 0 ? 3 : 0);
  for (int number = 1; number <= SIGRTMAX; ++number) {
    const char* abbreviation = ::sigabbrev_np(number);
    if (text == std::to_string(number) ||
        (abbreviation != nullptr && ::strcasecmp(name, abbreviation) == 0)) {
      return number;
    }
  }
  throw UsageError("{:?} is not a signal, such as USR1 or 10", text);
}

WarningSignal parse_warning_signal(const std::string& text) {
  constexpr std::chrono::seconds kDefaultLeadTime{60};
  if (text.starts_with("B:") || text.starts_with("R:")) {
    throw UsageError("{:?}: every rank gets the signal, so omit {}", text, text.substr(0, 2));
  }
  const size_t offset = text.find('@');
  return {parse_signal(text.substr(0, offset)),
          offset == std::string::npos ? kDefaultLeadTime
                                      : parse_positive_duration(text.substr(offset + 1))};
}

std::vector<uint64_t> parse_job_ids(std::string_view text) {
  constexpr std::string_view kSeparators = ",: \t\r\n";
  std::vector<uint64_t> job_ids;
  for (size_t start = text.find_first_not_of(kSeparators); start != std::string_view::npos;) {
    const size_t end = text.find_first_of(kSeparators, start);
    job_ids.push_back(parse_integer(text.substr(start, end - start), 1, UINT64_MAX));
    start = text.find_first_not_of(kSeparators, end);
  }
  if (job_ids.empty()) throw UsageError("{:?} has no job id", text);
  return job_ids;
}

int32_t parse_priority(std::string_view text) {
  int32_t priority = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), priority);
  if (error == std::errc{} && end == text.end()) return priority;
  throw UsageError("{:?} is not an integer from {} to {}", text, INT32_MIN, INT32_MAX);
}

uint16_t parse_port(std::string_view text) {
  return static_cast<uint16_t>(parse_integer(text, 1, UINT16_MAX));
}

PortRange parse_port_range(std::string_view text) {
  const size_t dash = text.find('-');
  const uint16_t first = parse_port(text.substr(0, dash));
  if (dash == std::string_view::npos) return {first, first};
  return {first, static_cast<uint16_t>(parse_integer(text.substr(dash + 1), first, UINT16_MAX))};
}

std::vector<std::string> parse_command(const std::string& text) {
  std::vector<std::string> words;
  // For ~USER. A static executable cannot safely load the host's NSS modules.
  ::__nss_configure_lookup("passwd", "files");
  wordexp_t expansion{};
  if (::wordexp(text.c_str(), &expansion, WRDE_NOCMD | WRDE_UNDEF) == 0) {
    words.assign(expansion.we_wordv, expansion.we_wordv + expansion.we_wordc);
    ::wordfree(&expansion);
  }
  if (words.empty()) {
    throw UsageError("{:?} is not a program with arguments; quote special characters", text);
  }
  return words;
}

}  // namespace banyan::cli
