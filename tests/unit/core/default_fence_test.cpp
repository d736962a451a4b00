// --fence-data auto in a job that can outlive a death.
#include <set>

#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

class DefaultFenceTest : public StreamTest {
 protected:
  DefaultFenceTest() { select_auto_mode(wire::FailurePolicy::Continue); }

  void put_all_values() {
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes);
  }

  size_t count_stored_bytes() { return cluster_->get_backup().get_server().get_stored_bytes(); }
};

TEST_F(DefaultFenceTest, StreamsWithTheBackupAndOutlivesAllButOneNode) {
  for (const auto policy : {wire::FailurePolicy::Auto, wire::FailurePolicy::Continue}) {
    select_auto_mode(policy);
    run_wireup(1);
    EXPECT_GT(count_stored_bytes(), kNodeCount * kNodeBytes);
    EXPECT_EQ(select_up_to_date_readers(0).size(), kHolderCount);
    kill_nodes(all_ranks_ - IndexSet({5, 6}));
    cluster_->run_for(50ms);
    expect_reads(all_ranks_, IndexSet({0, kNodeCount}));
  }
}

TEST_F(DefaultFenceTest, GatewaysUploadForTheirGroups) {
  nodes_per_machine_ = 4;
  start_cluster(1, 0, 4 * kNodeCount);
  for (const Rank rank : all_ranks_.to_vector()) {
    if (rank % 3 != 0) put_value(rank, rank % 5 == 0 ? 100 : kNodeBytes);
  }
  run_fence(all_ranks_);
  EXPECT_EQ(cluster_->get_backup().get_link_count(), kNodeCount);
  const IndexSet owners = all_ranks_;
  kill_nodes(all_ranks_ - IndexSet({5, 6}));
  cluster_->run_for(50ms);
  expect_reads(all_ranks_, owners);
}

// The table has 18 MB, and a gateway's copies 4.5 MB, which exceed the headroom.
TEST_F(DefaultFenceTest, PausedGatewayDelaysOnlyTheUploadsOfItsGroup) {
  constexpr size_t kLimitBytes = size_t{12} << 20;
  nodes_per_machine_ = 4;
  for (const size_t overflow_bytes : {3 * kLimitBytes, size_t{0}}) {
    overflow_bytes_ = overflow_bytes;
    fence_data_ = overflow_bytes == 0 ? wire::FenceData::Stream : wire::FenceData::Auto;
    start_cluster(1, kLimitBytes, 4 * kNodeCount);
    put_all_values();
    const Rank late_rank = find_gateway(0);
    uint32_t success_count = 0;
    const auto enter_fence = [&](Rank rank) {
      cluster_->enter_fence(rank, all_ranks_, [&](Status status, const IndexSet&) {
        success_count += status == Status::kOk ? 1 : 0;
      });
    };
    cluster_->pause_node(late_rank, 3s);
    for (const Rank rank : all_ranks_.to_vector()) {
      if (rank != late_rank) enter_fence(rank);
    }
    cluster_->run_for(3s);
    EXPECT_EQ(count_stored_bytes() / kNodeBytes, all_ranks_.size() - nodes_per_machine_);
    enter_fence(late_rank);
    cluster_->run_for(100ms);
    EXPECT_EQ(success_count, all_ranks_.size());
  }
}

TEST_F(DefaultFenceTest, CollectsWithoutABackupOrIfThatLacksTheMemory) {
  for (const auto limit_bytes : {std::optional<size_t>(), std::optional(10 * kNodeBytes)}) {
    backup_limit_bytes_ = limit_bytes;
    run_wireup(1);
    expect_reads(all_ranks_, all_ranks_);
    EXPECT_EQ(miss_count_, 0U);
  }
}

TEST_F(DefaultFenceTest, UnreachableBackupDelaysOnlyTheFirstFenceBriefly) {
  start_cluster(1);
  cluster_->get_backup().set_silent(true);
  for (const Duration timeout : {500ms, 200ms}) {
    put_all_values();
    run_fence(all_ranks_, timeout);
  }
  kill_nodes(all_ranks_ - IndexSet({5, 6}));
  expect_reads(all_ranks_, IndexSet({0, kNodeCount}));
  EXPECT_EQ(miss_count_, 0U);
}

TEST_F(DefaultFenceTest, PausedHolderDoesNotMultiplyTheTimeoutOfASilentBackup) {
  constexpr Duration kPause = 1500ms;
  start_cluster(1);
  cluster_->get_backup().set_silent(true);
  put_all_values();
  // Its enter vote has left by then, and its copies have not.
  cluster_->get_scheduler().schedule_task(1us,
                                          [&] { cluster_->pause_node(kNodeCount - 1, kPause); });
  run_fence(all_ranks_, kPause + 1200ms);
}

// The uploads end at any time before, during or after the collection that their timeout starts.
TEST_F(DefaultFenceTest, EitherWinnerOfTheRaceKeepsEveryValue) {
  std::set<bool> are_tables_complete;
  for (Duration delay = 180ms; delay < 400ms; delay += 20ms) {
    start_cluster(1);
    SimulatedBackup& backup = cluster_->get_backup();
    backup.set_silent(true);
    cluster_->get_scheduler().schedule_task(delay, [&] {
      backup.set_silent(false);
      backup.reset_links();
    });
    put_all_values();
    run_fence(all_ranks_);
    kill_nodes(all_ranks_ - IndexSet({5, 6}));
    cluster_->run_for(50ms);
    expect_reads(all_ranks_, IndexSet({0, kNodeCount}));
    are_tables_complete.insert(std::exchange(miss_count_, 0) == 0);
  }
  EXPECT_EQ(are_tables_complete.size(), 2U);
}

TEST_F(DefaultFenceTest, TablePastTheLimitStreamsOnlyIfEveryValueIsReadable) {
  for (const size_t overflow_count : {60, 70}) {
    overflow_bytes_ = overflow_count * kNodeBytes;
    start_cluster(1, 24 * kNodeBytes);
    put_all_values();
    std::map<Status, uint32_t> outcome_counts;
    for (const Rank rank : all_ranks_.to_vector()) {
      cluster_->enter_fence(rank, all_ranks_,
                            [&](Status status, const IndexSet&) { ++outcome_counts[status]; });
    }
    cluster_->run_for(1s);
    const Status status = overflow_count < kNodeCount ? Status::kLimitExceeded : Status::kOk;
    ASSERT_THAT(outcome_counts, testing::ElementsAre(std::pair(status, kNodeCount)));
  }
  expect_reads(all_ranks_, all_ranks_);
  put_value(0, kNodeBytes, "second");
  run_fence(all_ranks_);
}

TEST_F(DefaultFenceTest, CopiesPastTheLimitUseTheOverflow) {
  overflow_bytes_ = 80 * kNodeBytes;
  run_wireup(1, kHolderCount / 2 * kNodeBytes);
  expect_reads(IndexSet({0, 4}), all_ranks_);
  put_value(0, kNodeBytes, "second");
  run_fence(all_ranks_);
  expect_reads(all_ranks_, IndexSet({0, 1}), "second");
}

}  // namespace
}  // namespace banyan::test
