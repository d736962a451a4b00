// The operations that the workload needs from a launcher. Each executable links one implementation.
// Every error ends the process.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace banyan::bench {

using Value = std::array<uint8_t, 2048>;

struct JobPosition {
  uint32_t rank = 0;
  uint32_t rank_count = 0;
};

JobPosition initialize_client();
void put_value(const Value& value);
void run_fence(bool has_new_data);
// The result is valid until the next call.
std::span<const uint8_t> get_value(uint32_t rank);
void finalize_client();

}  // namespace banyan::bench
