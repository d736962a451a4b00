#include <gtest/gtest.h>

#include "core/job/job_table.hpp"
#include "core/messaging/budgets.hpp"
#include "core/messaging/routes.hpp"
#include "rank_abi/payload_slots.hpp"
#include "rank_abi/send_ring.hpp"

namespace banyan::messaging {
namespace {

constexpr uint32_t kDefaultRadix = 8;
// Less than half of a rank's socket buffer, at the kernel's default net.core.wmem_max.
constexpr uint32_t kPushedCostInSocket = 192 * kKibibyte;

// Of one of rank_count local ranks, with every window exceeded as far as it can be.
size_t get_rank_budget(uint32_t rank_count) {
  const uint32_t fragment_size = get_fragment_size(rank_count);
  const SendWindow window = get_send_window(rank_count, fragment_size);
  const uint32_t pushed_cost = get_push_window(rank_count, fragment_size) + fragment_size;
  const size_t slot_bytes =
      allows_payload_slots(window)
          ? PayloadSlots::get_size(window.destination_cost) - PayloadSlots::get_slot_offset(0)
          : 0;
  return window.total_cost + fragment_size + window.get_overdraft_size() + slot_bytes +
         SendRing::get_size(window.total_cost) + get_grant_window(rank_count, fragment_size) +
         pushed_cost - std::min(pushed_cost, kPushedCostInSocket);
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

size_t get_max_node_budgets() {
  size_t max_bytes = 0;
  for (uint32_t node_count = 1; node_count <= kMaxNodeCount; node_count += 1 + node_count / 256) {
    max_bytes = std::max(max_bytes, sum_node_budgets(node_count));
  }
  return max_bytes;
}

// The rest of the 64 MiB is for connection buffers and the allocator's overhead.
TEST(MessageBudgets, SumIsAtMost56MebibytesForEveryShape) {
  size_t max_rank_bytes = 0;
  for (uint32_t rank_count = 1; rank_count <= kMaxRanksPerNode; ++rank_count) {
    max_rank_bytes = std::max(max_rank_bytes, rank_count * get_rank_budget(rank_count));
  }
  const size_t max_node_bytes = get_max_node_budgets();
  RecordProperty("max_rank_bytes", std::to_string(max_rank_bytes));
  RecordProperty("max_node_bytes", std::to_string(max_node_bytes));
  EXPECT_LE(max_rank_bytes + max_node_bytes, 56 * kMebibyte);
}

// Each job is sized for at least its own ranks and those of the older jobs that still run.
TEST(MessageBudgets, SumIsAtMost232MebibytesForEverySequenceOfJobs) {
  constexpr uint32_t kMaxTotalRankCount = 4096;
  // By rank count. A job may have been sized for more ranks, of jobs that have since ended.
  std::vector<size_t> later_budgets(kMaxTotalRankCount + 2);
  for (uint32_t count = kMaxTotalRankCount; count > 0; --count) {
    later_budgets[count] =
        std::max(later_budgets[count + 1], get_rank_budget(get_sizing_rank_count(1, count)));
  }
  std::vector<size_t> max_sums(kMaxTotalRankCount + 1);
  for (uint32_t total = 1; total <= kMaxTotalRankCount; ++total) {
    max_sums[total] = max_sums[total - 1] + later_budgets[total];
    if (total > kMaxRanksPerNode) continue;
    max_sums[total] = std::max(max_sums[total], total * get_rank_budget(total));
  }
  RecordProperty("max_rank_bytes", std::to_string(max_sums.back()));
  EXPECT_LE(max_sums.back() + get_max_node_budgets(), 232 * kMebibyte);
}

TEST(MessageBudgets, LaterJobKeepsTheAmountThatNeverBlocks) {
  for (uint32_t total = 2; total <= 4096; ++total) {
    const uint32_t count = get_sizing_rank_count(1, total);
    EXPECT_GE(get_send_window(count, get_fragment_size(count)).total_cost,
              256 * kKibibyte * 64 / std::max(total, 64U));
  }
}

TEST(MessageBudgets, RootCountsTheRanksOfJobsThatShareANode) {
  JobTable table(kRootNode);
  const auto add_job = [&](JobId job_id, std::vector<wire::MapBlock> map) {
    wire::JobSpecT spec;
    spec.job_id = job_id;
    spec.map = std::move(map);
    return table.add_job(spec)->spec.shared_rank_count;
  };
  EXPECT_EQ(add_job(1, {{0, 2, 3}, {0, 1, 1}}), 0);
  EXPECT_EQ(add_job(2, {{2, 2, 50}}), 0);
  EXPECT_EQ(add_job(3, {{0, 2, 2}}), 6);
  EXPECT_EQ(add_job(4, {{1, 2, 1}}), 51);
  table.remove_job(1);
  table.remove_job(3);
  EXPECT_EQ(add_job(5, {{0, 1, 7}}), 0);
  wire::JobSpecT restored_spec;
  restored_spec.job_id = 6;
  restored_spec.map = {{0, 1, 1}};
  restored_spec.shared_rank_count = 3;
  EXPECT_EQ(table.add_job(restored_spec, /*is_restored=*/true)->spec.shared_rank_count, 3);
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
