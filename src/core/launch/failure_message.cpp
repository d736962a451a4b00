#include "core/launch/failure_message.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/host_ranges.hpp"
#include "core/launch/host_name.hpp"

namespace banyan {
namespace {

// The root's children are not adjacent in a large tree, and it starts up to this many by default.
constexpr size_t kMaxFailedRangeCount = 64;

bool has_multiple_hosts(const std::vector<std::string>& hosts) {
  return std::ranges::adjacent_find(hosts, std::not_equal_to()) != hosts.end();
}

// ssh's messages contain the host name, as in "connect to host n7 port 22".
std::string mask_host_name(const HostFailure& failure) {
  constexpr std::string_view kPlaceholder = "HOST";
  const std::string_view name = strip_user_name(failure.host);
  std::string text = failure.cause;
  const auto is_alphanumeric_at = [&](size_t offset) {
    return offset < text.size() && std::isalnum(static_cast<unsigned char>(text[offset])) != 0;
  };
  for (size_t offset = text.find(name); offset < text.size();
       offset = text.find(name, offset + 1)) {
    if (is_alphanumeric_at(offset - 1) || is_alphanumeric_at(offset + name.size())) continue;
    text.replace(offset, name.size(), kPlaceholder);
    offset += kPlaceholder.size();
  }
  return text;
}

}  // namespace

std::string describe_hosts(const std::vector<std::string>& hosts, size_t max_range_count) {
  return fmt::format("{} {}", has_multiple_hosts(hosts) ? "hosts" : "host",
                     format_host_ranges(hosts, max_range_count));
}

std::string describe_failures(const HostFailure& first, const std::vector<HostFailure>& failures) {
  const std::string masked_cause = mask_host_name(first);
  std::vector<std::string> matching_hosts;
  std::vector<std::string> other_hosts;
  for (const HostFailure& failure : failures) {
    const bool is_match = failure.cause == first.cause || mask_host_name(failure) == masked_cause;
    (is_match ? matching_hosts : other_hosts).push_back(failure.host);
  }
  const bool is_cause_shared = std::ranges::any_of(failures, [&](const HostFailure& failure) {
    return failure.host != first.host && failure.cause == first.cause;
  });
  std::string message = fmt::format(
      "launch failed on {}: {}", describe_hosts(matching_hosts, kMaxFailedRangeCount),
      has_multiple_hosts(matching_hosts) && !is_cause_shared ? masked_cause : first.cause);
  if (!other_hosts.empty()) {
    message += fmt::format("; {} failed with another cause",
                           describe_hosts(other_hosts, kMaxFailedRangeCount));
  }
  return message;
}

}  // namespace banyan
