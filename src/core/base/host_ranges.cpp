#include "core/base/host_ranges.hpp"

#include <fmt/format.h>

#include <charconv>
#include <span>
#include <unordered_set>

namespace banyan {
namespace {

constexpr size_t kMinFoldedHostCount = 3;
constexpr std::string_view kDigits = "0123456789";

// The range that starts with the first of `hosts`.
HostRange fold_first_range(std::span<const std::string_view> hosts, bool allows_suffix) {
  const std::string_view name = hosts.front();
  const size_t number_end = name.find_last_of(kDigits) + 1;
  const size_t number_begin = name.substr(0, number_end).find_last_not_of(kDigits) + 1;
  const std::string_view prefix = name.substr(0, number_begin);
  const std::string_view digits = name.substr(number_begin, number_end - number_begin);
  const std::string_view suffix = name.substr(number_end);
  uint32_t first = 0;
  size_t count = 1;
  if ((allows_suffix || suffix.empty()) &&
      std::from_chars(digits.begin(), digits.end(), first).ec == std::errc{}) {
    while (count < hosts.size() && hosts[count] == fmt::format("{}{:0{}}{}", prefix, first + count,
                                                               digits.size(), suffix)) {
      ++count;
    }
  }
  if (count < kMinFoldedHostCount) return {std::string(name)};
  return {fmt::format("{}[{}-{:0{}}]{}", prefix, digits, first + count - 1, digits.size(), suffix),
          count};
}

}  // namespace

std::vector<HostRange> fold_host_names(const std::vector<std::string>& hosts, bool allows_suffix) {
  std::unordered_set<std::string_view> seen_hosts;
  std::vector<std::string_view> distinct_hosts;
  for (const std::string& host : hosts) {
    if (seen_hosts.insert(host).second) distinct_hosts.emplace_back(host);
  }
  std::vector<HostRange> ranges;
  for (size_t index = 0; index < distinct_hosts.size(); index += ranges.back().host_count) {
    ranges.push_back(fold_first_range(std::span(distinct_hosts).subspan(index), allows_suffix));
  }
  return ranges;
}

std::string format_host_ranges(const std::vector<std::string>& hosts, size_t max_range_count) {
  std::vector<std::string> patterns;
  size_t omitted_host_count = 0;
  for (HostRange& range : fold_host_names(hosts, /*allows_suffix=*/true)) {
    if (patterns.size() < max_range_count) {
      patterns.push_back(std::move(range.pattern));
    } else {
      omitted_host_count += range.host_count;
    }
  }
  return fmt::format(
      "{}{}", fmt::join(patterns, ", "),
      omitted_host_count == 0 ? "" : fmt::format(" and {} more", omitted_host_count));
}

}  // namespace banyan
