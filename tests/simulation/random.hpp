#pragma once

#include <bit>
#include <random>

#include "core/base/scheduler.hpp"

namespace banyan::simulation {

// Uses no standard distribution, because their results differ between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  // Both are in [0, bound). A skewed integer is about log-uniform.
  uint32_t draw_integer(uint64_t bound) { return static_cast<uint32_t>(engine_() % bound); }
  uint32_t draw_skewed_integer(uint32_t bound) {
    return draw_integer(std::min(bound, 1U << draw_integer(std::bit_width(bound) + 1)));
  }
  bool draw_boolean(uint32_t true_percent) { return draw_integer(100) < true_percent; }
  Duration draw_duration(Duration maximum) { return Duration(draw_integer(maximum.count() + 1)); }

 private:
  std::mt19937_64 engine_;
};

}  // namespace banyan::simulation
