// Incompressible values that any rank can regenerate from the seed and the owner's rank.
#pragma once

#include <cstdint>
#include <span>

namespace banyan::bench {

void generate_value(uint64_t seed, uint32_t rank, std::span<uint8_t> value);

// Returns whether every byte equals the output of generate_value.
bool verify_value(uint64_t seed, uint32_t rank, std::span<const uint8_t> value);

}  // namespace banyan::bench
