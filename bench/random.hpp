// Seeded sampling in constant time and memory, with integer arithmetic only, so that every rank on
// every machine computes the same values and the program does not load libm.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

namespace banyan::bench {

// The SplitMix64 output function.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31);
}

constexpr uint64_t hash_pair(uint64_t seed, uint64_t index) {
  return mix_bits(mix_bits(seed) + (index + 1) * 0x9e3779b97f4a7c15U);
}

class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  // Uniform in [0, count). The modulo bias is negligible for 32-bit counts.
  uint64_t draw_uniform(uint64_t count) { return hash_pair(seed_, draw_count_++) % count; }

  // An index in [0, count) with probability proportional to 1 / (index + 1). Rejection sampling:
  // every interval [2^j, 2^(j+1)) is proposed equally often, and k is accepted with chance 2^j / k.
  uint32_t draw_zipf(uint32_t count) {
    while (true) {
      const uint64_t base = uint64_t{1} << draw_uniform(std::bit_width(count));
      const uint64_t candidate = base + draw_uniform(base);
      if (candidate <= count && draw_uniform(candidate) < base) {
        return static_cast<uint32_t>(candidate - 1);
      }
    }
  }

 private:
  uint64_t seed_;
  uint64_t draw_count_ = 0;
};

// Element `index` of a random permutation of [0, count): a Feistel network with cycle walking.
constexpr uint32_t permute_index(uint64_t seed, uint32_t index, uint32_t count) {
  constexpr uint64_t kRoundCount = 4;
  const uint32_t half_bit_count = (std::bit_width(count) + 1) / 2;
  const uint32_t half_mask = (1U << half_bit_count) - 1;
  do {
    uint32_t left = index >> half_bit_count;
    uint32_t right = index & half_mask;
    for (uint64_t round = 0; round < kRoundCount; ++round) {
      left ^= hash_pair(seed, round << 32 | right) & half_mask;
      std::swap(left, right);
    }
    index = left << half_bit_count | right;
  } while (index >= count);
  return index;
}

}  // namespace banyan::bench
