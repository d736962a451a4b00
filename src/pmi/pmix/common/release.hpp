#pragma once

#include <pmix.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <string>

namespace banyan::pmi {

using Release = std::array<int, 3>;

// `text` is a result of PMIx_Get_version, such as "OpenPMIx 5.0.8 (...)".
inline Release parse_release(const char* text) {
  Release release{};
  text += std::strcspn(text, "0123456789");
  for (int& number : release) {
    char* end = nullptr;
    number = static_cast<int>(std::strtol(text, &end, 10));
    if (*end != '.') break;
    text = end + 1;
  }
  return release;
}

inline Release get_library_release() { return parse_release(PMIx_Get_version()); }

// Whether banyan's own client supports it. The structures and constants of these releases are
// equal, and the tests cover each.
inline bool is_tested_release(const Release& release) {
  constexpr std::array<std::array<int, 2>, 3> kSeries{{{4, 2}, {5, 0}, {6, 1}}};
  return std::ranges::count(kSeries, std::array{release[0], release[1]}) != 0;
}

inline std::string format_release(const Release& release) {
  return std::to_string(release[0]) + '.' + std::to_string(release[1]) + '.' +
         std::to_string(release[2]);
}

}  // namespace banyan::pmi
