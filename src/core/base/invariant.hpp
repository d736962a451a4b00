#pragma once

#include <stdexcept>
#include <string>

namespace banyan {

// For conditions that only a bug can break, and that no input from a peer may. Active in every
// build: a process that has broken one must not go on deciding.
inline void check_invariant(bool condition, const char* description) {
  if (!condition) throw std::logic_error(std::string("violated invariant: ") + description);
}

}  // namespace banyan
