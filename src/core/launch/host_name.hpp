#pragma once

#include <string_view>

namespace banyan {

// Returns the host of "[user@]host".
inline std::string_view strip_user_name(std::string_view destination) {
  const size_t separator = destination.rfind('@');
  return separator == std::string_view::npos ? destination : destination.substr(separator + 1);
}

}  // namespace banyan
