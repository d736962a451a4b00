#pragma once

#include <algorithm>
#include <cctype>
#include <string>
#include <string_view>

namespace banyan {

// Returns the host of "[user@]host".
inline std::string_view strip_user_name(std::string_view destination) {
  const size_t separator = destination.rfind('@');
  return separator == std::string_view::npos ? destination : destination.substr(separator + 1);
}

// Host names are not case-sensitive, unlike user names.
inline std::string normalize_host_entry(std::string_view entry) {
  std::string text(entry);
  const auto host = text.begin() + static_cast<ptrdiff_t>(text.find('@') + 1);
  std::transform(host, text.end(), host, [](unsigned char letter) { return std::tolower(letter); });
  return text;
}

inline std::string get_host_name(std::string_view entry) {
  return normalize_host_entry(strip_user_name(entry));
}

inline std::string_view get_short_host_name(std::string_view name) {
  return name.substr(0, name.find('.'));
}

// Compares without user names. A name without a domain matches that name in any domain.
inline bool is_same_host(std::string_view entry, std::string_view other_entry) {
  const std::string name = get_host_name(entry);
  const std::string other = get_host_name(other_entry);
  return other == name || other == get_short_host_name(name) || get_short_host_name(other) == name;
}

// In a list that selects hosts, it stands for all those for which is_loopback_host is true.
inline constexpr std::string_view kAnyLoopbackHost = "127.*";

// Whether `entry` means the host on which it is resolved.
inline bool is_loopback_host(std::string_view entry) {
  const std::string name = get_host_name(entry);
  const bool is_ipv4_address = name.find_first_not_of("0123456789.") == std::string::npos;
  return name == "localhost" || name.starts_with("localhost.") || name == "::1" ||
         (is_ipv4_address && name.starts_with("127."));
}

}  // namespace banyan
