#pragma once

#include <pmix.h>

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

inline std::string format_release(const Release& release) {
  return std::to_string(release[0]) + '.' + std::to_string(release[1]) + '.' +
         std::to_string(release[2]);
}

}  // namespace banyan::pmi
