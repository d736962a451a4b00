#pragma once

#include <pmix.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <string>

namespace banyan::pmi {

using Release = std::array<int, 3>;

// That of the loaded libpmix, which reports "OpenPMIx 5.0.8 (...)".
inline Release get_library_release() {
  Release release{};
  const char* text = PMIx_Get_version();
  text += std::strcspn(text, "0123456789");
  for (int& number : release) {
    char* end = nullptr;
    number = static_cast<int>(std::strtol(text, &end, 10));
    if (*end != '.') break;
    text = end + 1;
  }
  return release;
}

inline std::string format_release(const Release& release) {
  return std::to_string(release[0]) + '.' + std::to_string(release[1]) + '.' +
         std::to_string(release[2]);
}

}  // namespace banyan::pmi
