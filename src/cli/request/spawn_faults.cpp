#include "cli/request/spawn_faults.hpp"

#include <algorithm>
#include <numeric>
#include <random>

#include "cli/text/value_parsers.hpp"
#include "core/base/types.hpp"
#include "os/io/random.hpp"

namespace banyan::cli {

SpawnFaultRequest parse_spawn_faults(std::string_view text) {
  if (std::ranges::count(text, ',') != 3) {
    throw UsageError("{:?} is not three counts and a time, such as 3,3,20,3s", text);
  }
  SpawnFaultRequest request;
  for (uint32_t* count : {&request.refused_count, &request.hung_count, &request.slow_count}) {
    *count = parse_integer(text.substr(0, text.find(',')), 0, kMaxNodeCount);
    text.remove_prefix(text.find(',') + 1);
  }
  request.max_delay = parse_duration(text);
  return request;
}

std::vector<wire::SpawnFault> choose_spawn_faults(const SpawnFaultRequest& request,
                                                  size_t slot_count) {
  const uint32_t fault_count = request.refused_count + request.hung_count + request.slow_count;
  if (fault_count == 0) return {};
  if (fault_count > slot_count) {
    throw UsageError("--spawn-faults names {} nodes, but the tree has {}", fault_count, slot_count);
  }
  std::mt19937_64 random(os::generate_random_id());
  std::vector<uint32_t> slots(slot_count);
  std::iota(slots.begin(), slots.end(), 0U);
  std::ranges::shuffle(slots, random);
  std::uniform_int_distribution<uint32_t> delays_ms(
      0, std::min<int64_t>(request.max_delay / std::chrono::milliseconds(1), UINT32_MAX));
  std::vector<wire::SpawnFault> faults;
  const auto add_faults = [&](wire::SpawnFaultKind kind, uint32_t count) {
    for (; count > 0; --count) faults.emplace_back(slots[faults.size()], delays_ms(random), kind);
  };
  add_faults(wire::SpawnFaultKind::Refused, request.refused_count);
  add_faults(wire::SpawnFaultKind::Hung, request.hung_count);
  add_faults(wire::SpawnFaultKind::Slow, request.slow_count);
  return faults;
}

}  // namespace banyan::cli
