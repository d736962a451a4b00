// Temporary: selects transfer shapes and parameters for the comparison in journal/fence-data.md.
#pragma once

#include <cstddef>
#include <cstdlib>

namespace banyan {

inline size_t get_tuning(const char* name, size_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::strtoull(text, nullptr, 10);
}

}  // namespace banyan
