#pragma once

#include "core/topology/view.hpp"

namespace banyan {

// Orders the announcements, or the log segments, of all roots of a tree.
struct LogPosition {
  Term term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const LogPosition&) const = default;
};

}  // namespace banyan
