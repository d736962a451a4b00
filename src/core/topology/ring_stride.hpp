#pragma once

#include <cstdint>
#include <numbers>
#include <numeric>

namespace banyan {

// Coprime to ring_size, so every position gets a turn, and near its golden section, so consecutive
// positions are far apart.
inline uint32_t get_ring_stride(uint32_t ring_size) {
  auto stride = static_cast<uint32_t>(ring_size / std::numbers::phi);
  while (std::gcd(stride, ring_size) != 1) ++stride;
  return stride;
}

}  // namespace banyan
