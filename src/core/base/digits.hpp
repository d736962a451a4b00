#pragma once

#include <cstdint>

namespace banyan {

// The smallest base in which `digit_count` digits represent `value_count` values.
constexpr uint32_t find_base(uint32_t value_count, uint32_t digit_count) {
  for (uint32_t base = 2;; ++base) {
    uint64_t capacity = 1;
    for (uint32_t digit = 0; digit < digit_count; ++digit) capacity *= base;
    if (capacity >= value_count) return base;
  }
}

}  // namespace banyan
