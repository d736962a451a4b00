#include <gtest/gtest.h>

#include "core/messaging/budgets.hpp"
#include "core/messaging/routes.hpp"
#include "rank_abi/payload_slots.hpp"
#include "rank_abi/send_ring.hpp"

namespace banyan::messaging {
namespace {

constexpr uint32_t kDefaultRadix = 8;
// Less than half of a rank's socket buffer, at the kernel's default net.core.wmem_max.
constexpr uint32_t kPushedCostInSocket = 192 * kKibibyte;

// All that depends on the local ranks, with every window exceeded as far as it can be.
size_t sum_rank_budgets(uint32_t rank_count) {
  const uint32_t fragment_size = get_fragment_size(rank_count);
  const SendWindow window = get_send_window(rank_count, fragment_size);
  const uint32_t pushed_cost = get_push_window(rank_count, fragment_size) + fragment_size;
  const size_t slot_bytes =
      allows_payload_slots(window)
          ? PayloadSlots::get_size(window.destination_cost) - PayloadSlots::get_slot_offset(0)
          : 0;
  return rank_count *
         (window.total_cost + fragment_size + slot_bytes + SendRing::get_size(window.total_cost) +
          get_grant_window(rank_count, fragment_size) + pushed_cost -
          std::min(pushed_cost, kPushedCostInSocket));
}

// All that depends on the other nodes. A relay holds a window for each link in each direction.
size_t sum_node_budgets(uint32_t node_count) {
  const uint32_t bulk_link_count =
      Routes(node_count, kDefaultRadix, Lane::Bulk).get_relay_link_count();
  const uint32_t express_link_count =
      Routes(node_count, kDefaultRadix, Lane::Express).get_relay_link_count();
  size_t cost = 2 * (bulk_link_count * get_link_window(bulk_link_count) +
                     express_link_count * get_link_window(express_link_count) / 4);
  for (NodeIndex peer = 0; peer < node_count; ++peer) {
    cost += get_eager_allowance(node_count, bulk_link_count > 0, node_count / 2, peer);
  }
  return cost;
}

// The rest of the 64 MiB is for connection buffers and the allocator's overhead.
TEST(MessageBudgets, SumIsAtMost56MebibytesForEveryShape) {
  size_t max_rank_bytes = 0;
  for (uint32_t rank_count = 1; rank_count <= kMaxRanksPerNode; ++rank_count) {
    max_rank_bytes = std::max(max_rank_bytes, sum_rank_budgets(rank_count));
  }
  size_t max_node_bytes = 0;
  for (uint32_t node_count = 1; node_count <= kMaxNodeCount; node_count += 1 + node_count / 256) {
    max_node_bytes = std::max(max_node_bytes, sum_node_budgets(node_count));
  }
  RecordProperty("max_rank_bytes", std::to_string(max_rank_bytes));
  RecordProperty("max_node_bytes", std::to_string(max_node_bytes));
  EXPECT_LE(max_rank_bytes + max_node_bytes, 56 * kMebibyte);
}

TEST(MessageBudgets, SendWindowCoversTheAmountThatNeverBlocks) {
  for (uint32_t rank_count = 1; rank_count <= kMaxRanksPerNode; ++rank_count) {
    const SendWindow window = get_send_window(rank_count, get_fragment_size(rank_count));
    const uint32_t expected_cost = 256 * kKibibyte * 64 / std::max(rank_count, 64U);
    EXPECT_GE(window.total_cost, expected_cost) << rank_count << " ranks";
    EXPECT_GE(window.destination_cost, expected_cost / 2) << rank_count << " ranks";
  }
}

}  // namespace
}  // namespace banyan::messaging
