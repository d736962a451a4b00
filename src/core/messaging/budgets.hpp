// How a daemon divides its memory for messages. Amounts are costs (get_fragment_cost), and every
// window may be exceeded by one fragment or packet. message_budgets_test.cpp checks the sum.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "core/base/types.hpp"
#include "rank_abi/message_types.hpp"

namespace banyan::messaging {

inline constexpr uint32_t kKibibyte = 1 << 10;
inline constexpr uint32_t kMebibyte = 1 << 20;

// The local rank count for which a job's windows are sized. A job cannot take back the windows of
// those that started before it, so a later job takes less than its share while that is above the
// amount that never blocks. shared_rank_count is that of JobSpec.
constexpr uint32_t get_sizing_rank_count(uint32_t local_rank_count, uint32_t shared_rank_count) {
  constexpr uint32_t kMaxRankCount = 16384;
  return std::max({local_rank_count, std::min(shared_rank_count, kMaxRankCount),
                   4 * std::min(shared_rank_count, 16U)});
}

// Every rank may exceed its windows by a fragment, so crowded nodes need smaller ones.
constexpr uint32_t get_fragment_size(uint32_t max_ranks_per_node) {
  return std::min(std::bit_floor(4 * kMebibyte / max_ranks_per_node), kMaxFragmentSize);
}

// One slow destination can take only half of a rank's window. The sizes of the rank's payload slots
// and send ring follow from the window, and their pages stay resident beside the heap.
constexpr SendWindow get_send_window(uint32_t local_rank_count, uint32_t fragment_size) {
  // The documented amount that never blocks.
  const uint32_t min_cost =
      std::max(std::min(16 * kMebibyte / local_rank_count, 256 * kKibibyte), 4 * fragment_size);
  const uint32_t total_cost =
      std::clamp(10 * kMebibyte / local_rank_count, min_cost, 8 * kMebibyte);
  return {total_cost, total_cost / 2, fragment_size};
}

// On a node with more than 32 ranks, the minimum windows leave no memory for payload slots.
constexpr bool allows_payload_slots(SendWindow window) {
  return window.destination_cost >= 160 * kKibibyte;
}

// What is granted for a rank. Unlike the other windows, it is never exceeded.
constexpr uint32_t get_grant_window(uint32_t local_rank_count, uint32_t fragment_size) {
  return std::clamp(8 * kMebibyte / local_rank_count, 2 * get_fragment_cost(fragment_size),
                    2 * kMebibyte);
}

// What is pushed to a rank, and what a Pull reads ahead.
constexpr uint32_t get_push_window(uint32_t local_rank_count, uint32_t fragment_size) {
  return std::clamp(4 * kMebibyte / local_rank_count, 2 * fragment_size, 2 * kMebibyte);
}

// What one node may send to another without a grant. Adjacent nodes exchange halos and get more.
// Without bulk relays, a part of their budget is added.
constexpr uint32_t get_eager_allowance(uint32_t node_count, bool has_bulk_relays, NodeIndex first,
                                       NodeIndex second) {
  const bool is_adjacent = std::max(first, second) - std::min(first, second) <= 1;
  const uint32_t total_cost = (has_bulk_relays ? 7 : 10) * kMebibyte;
  return is_adjacent ? kMebibyte : std::min(total_cost / node_count, kMebibyte);
}

// What a neighbour may send over one bulk link before credit returns. An express link gets a
// quarter of it.
constexpr uint32_t get_link_window(uint32_t relay_link_count) {
  return std::clamp(5 * kMebibyte / std::max(relay_link_count, 1U), 16 * kKibibyte, kMebibyte);
}

}  // namespace banyan::messaging
