// --spawn-faults, which emulates bad hosts for benchmarks.
#pragma once

#include <string_view>
#include <vector>

#include "core/base/scheduler.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan::cli {

struct SpawnFaultRequest {
  uint32_t refused_count = 0;
  uint32_t hung_count = 0;
  uint32_t slow_count = 0;
  Duration max_delay{};
};

// "REFUSED,HUNG,SLOW,TIME". Throws UsageError.
SpawnFaultRequest parse_spawn_faults(std::string_view text);

// Chooses distinct slots, and uniform delays, at random. Throws UsageError.
std::vector<wire::SpawnFault> choose_spawn_faults(const SpawnFaultRequest& request,
                                                  size_t slot_count);

}  // namespace banyan::cli
