// Gets of a table that exceeds the store's limit.
#include "core/store/bypass_buffer.hpp"
#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

class StoreBypassTest : public StreamTest {
 protected:
  // A node's copies take more than half of it, so every miss bypasses the store.
  static constexpr size_t kLimitBytes = 30 * kNodeBytes;
};

TEST_F(StoreBypassTest, EveryRankReadsEveryValueAndTheNextFenceFits) {
  for (const uint32_t nodes_per_machine : {1, 2}) {
    nodes_per_machine_ = nodes_per_machine;
    run_wireup(2, 60 * kNodeBytes);
    for (const Rank reader : all_ranks_.to_vector()) {
      for (const Rank owner : all_ranks_.to_vector()) start_read(reader, owner);
    }
    EXPECT_EQ(collect_success_count(1s), all_ranks_.size() * all_ranks_.size());
    EXPECT_GT(std::exchange(bypass_count_, 0), 0U);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes / 4, "second");
    run_fence(all_ranks_);
    expect_reads(IndexSet({0, 4}), all_ranks_, "second");
  }
}

TEST_F(StoreBypassTest, LatestPutWinsAmongTheStoreAndSeveralStreams) {
  start_cluster(1, kLimitBytes);
  const IndexSet readers({0, 8});
  for (const size_t size : {size_t{8000}, kNodeBytes, size_t{9000}, size_t{10}}) {
    if (size == 10) cluster_->get_participant(0).disable_streaming(FenceCluster::kJobId);
    for (const Rank rank : all_ranks_.to_vector()) {
      put_value(rank, 8);
      put_value(rank, size);
      put_value(rank, 8, std::to_string(size));
    }
    run_fence(all_ranks_);
    for (const char* key : {"key", "8000", "9000", "absent"}) {
      expect_reads(readers, all_ranks_, key);
    }
  }
  EXPECT_GT(bypass_count_, 0U);
}

TEST_F(StoreBypassTest, ConcurrentGetsPastTheBufferSurviveSilentHolders) {
  constexpr size_t kValueBytes = BypassBuffer::kCapacityBytes / 8;
  start_cluster(1, 30 * kValueBytes);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kValueBytes);
  run_fence(all_ranks_, 2s);
  const Rank reader = *(all_ranks_ - select_up_to_date_readers(0)).find_next(0);
  for (const Rank owner : all_ranks_.to_vector()) start_read(reader, owner);
  cluster_->run_for(1ms);
  for (const NodeIndex node : (all_ranks_ - IndexSet({reader, reader + 1})).to_vector()) {
    cluster_->silence_node(node);
  }
  EXPECT_EQ(collect_success_count(5s), kNodeCount);
  EXPECT_GT(bypass_count_, 32U);
  EXPECT_GT(cluster_->get_backup().get_sent_bytes(), 16 * kValueBytes);
}

TEST_F(StoreBypassTest, FurtherKeysOfOneRankAreNotFetchedAgain) {
  run_wireup(1, kLimitBytes);
  const IndexSet reader =
      IndexSet::from_indexes({*(all_ranks_ - select_up_to_date_readers(0)).find_next(0)});
  expect_reads(reader, IndexSet({0, 1}));
  take_sent_bytes();
  expect_reads(reader, IndexSet({0, 1}), "absent");
  EXPECT_EQ(bypass_count_, 2U);
  EXPECT_LT(std::ranges::max(take_sent_bytes()), kNodeBytes);
}

TEST_F(StoreBypassTest, DefaultFenceMustFitIfAReaderCannotBypass) {
  select_auto_mode(wire::FailurePolicy::Abort);
  overflow_bytes_ = 1000 * kNodeBytes;
  for (const Status expected_status : {Status::kOk, Status::kLimitExceeded}) {
    start_cluster(1, kLimitBytes);
    if (expected_status != Status::kOk) cluster_->get_job_store(7).disable_bypass();
    std::vector<Status> statuses;
    for (const Rank rank : all_ranks_.to_vector()) {
      put_value(rank, kNodeBytes);
      cluster_->enter_fence(rank, all_ranks_,
                            [&](Status status, const IndexSet&) { statuses.push_back(status); });
    }
    cluster_->run_for(1s);
    EXPECT_EQ(statuses, std::vector(kNodeCount, expected_status));
  }
}

TEST_F(StoreBypassTest, NodeAloneOnItsMachineDoesNotFailTheDefaultFence) {
  select_auto_mode(wire::FailurePolicy::Continue);
  overflow_bytes_ = 200 * kNodeBytes;
  lone_node_ = 7;
  // With the second limit, the lone node reserves the table.
  for (const size_t limit_bytes : {kLimitBytes, 40 * kNodeBytes}) {
    run_wireup(1, limit_bytes);
    for (const Rank owner : all_ranks_.to_vector()) start_read(7, owner);
    EXPECT_EQ(collect_success_count(1s), kNodeCount);
    expect_reads(IndexSet({8, 10}), all_ranks_);
  }
}

TEST_F(StoreBypassTest, BufferHoldsItsCapacityOrOneRank) {
  constexpr size_t kSize = BypassBuffer::kCapacityBytes / 3;
  start_cluster(1, 0, 2);
  BypassBuffer buffer(cluster_->get_scheduler());
  EXPECT_TRUE(buffer.open_copy(0, kSize));
  EXPECT_TRUE(buffer.open_copy(1, kSize));
  EXPECT_FALSE(buffer.open_copy(2, 4 * kSize));
  EXPECT_FALSE(buffer.open_copy(3, 8)) << "it must not overtake rank 2";
  EXPECT_FALSE(buffer.complete_copy(0).empty());
  EXPECT_THAT(buffer.close_copy(0), testing::IsEmpty());
  EXPECT_FALSE(buffer.find_complete_copy(0).empty());
  EXPECT_THAT(buffer.close_copy(1), testing::ElementsAre(2));
  EXPECT_TRUE(buffer.find_complete_copy(0).empty());
  EXPECT_THAT(buffer.close_copy(2), testing::ElementsAre(3));
  buffer.complete_copy(3);
  buffer.close_copy(3);
  cluster_->run_for(BypassBuffer::kRetentionTime + 1ms);
  EXPECT_TRUE(buffer.find_complete_copy(3).empty());
}

TEST_F(StoreBypassTest, GetsLeaveHalfOfTheMachineToPuts) {
  constexpr size_t kShareBytes = 56 * kNodeBytes;
  constexpr size_t kMachineBytes = kNodeCount * kShareBytes;
  overflow_bytes_ = kMachineBytes - kShareBytes;
  start_cluster(1, kShareBytes);
  const auto count_used_bytes = [&] {
    size_t byte_count = 0;
    for (Rank rank = 0; rank < kNodeCount; ++rank) {
      const JobStore& store = cluster_->get_job_store(rank);
      byte_count += store.get_reserved_bytes() + overflow_bytes_ - store.get_free_overflow_bytes();
    }
    return byte_count;
  };
  for (Rank rank = 0; rank < kNodeCount; ++rank) {
    cluster_->get_heap_segment(rank).set_machine(kMachineBytes, count_used_bytes);
    put_value(rank, kNodeBytes);
  }
  run_fence(all_ranks_);
  for (Rank owner = 0; owner < kNodeCount; ++owner) {
    expect_reads(all_ranks_, IndexSet({owner, owner + 1}));
  }
  // Puts of 40% of each share fit, and further ones stop at the machine's limit.
  for (int index = 0; index < 56; ++index) {
    for (Rank rank = 0; rank < kNodeCount; ++rank) {
      const Status status = cluster_->put_value(rank, "later", make_value(index, kNodeBytes));
      ASSERT_TRUE(status == Status::kOk || index >= 22) << "put " << index << " of rank " << rank;
    }
  }
  EXPECT_LE(count_used_bytes(), kMachineBytes);
}

}  // namespace
}  // namespace banyan::test
