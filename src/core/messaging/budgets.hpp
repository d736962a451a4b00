// How a daemon divides its memory for messages. Amounts are costs (get_fragment_cost), and every
// window may be exceeded by one fragment or packet.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/messaging/message_types.hpp"

namespace banyan::messaging {

inline constexpr uint32_t kKibibyte = 1 << 10;
inline constexpr uint32_t kMebibyte = 1 << 20;

// One slow destination can take only half of a rank's window.
constexpr SendWindow get_send_window(uint32_t local_rank_count) {
  const uint32_t total_cost =
      std::clamp(16 * kMebibyte / local_rank_count, 256 * kKibibyte, 8 * kMebibyte);
  return {total_cost, total_cost / 2};
}

// Limits both what is granted for a rank and, separately, what is pushed to it.
constexpr uint32_t get_receive_window(uint32_t local_rank_count) {
  return std::clamp(8 * kMebibyte / local_rank_count, 128 * kKibibyte, 2 * kMebibyte);
}

// What one node may send to another without a grant. Adjacent nodes exchange halos and get more.
constexpr uint32_t get_eager_allowance(uint32_t node_count, NodeIndex first, NodeIndex second) {
  const bool is_adjacent = std::max(first, second) - std::min(first, second) <= 1;
  return is_adjacent ? kMebibyte : std::min(8 * kMebibyte / node_count, kMebibyte);
}

// What a neighbour may send over one link before credit returns.
constexpr uint32_t get_link_window(uint32_t neighbour_count) {
  return std::clamp(8 * kMebibyte / neighbour_count, 16 * kKibibyte, kMebibyte);
}

}  // namespace banyan::messaging
