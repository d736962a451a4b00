// The backup's life cycle: each fault precedes or follows the loss of all holders of some values.
#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

class StreamRepairTest : public StreamTest {
 protected:
  // Holds a node's copies and a few further contributions, and so no collection.
  static constexpr size_t kSmallLimitBytes = 50 * kNodeBytes;

  void replace_backup() { cluster_->get_backup().replace_server(FenceCluster::kBackupLimitBytes); }
  size_t get_backup_bytes() { return cluster_->get_backup().get_server().get_stored_bytes(); }

  void expect_all_reads(Rank reader, Duration duration = 500ms) {
    for (Rank owner = 0; owner < kNodeCount; ++owner) start_read(reader, owner);
    EXPECT_EQ(collect_success_count(duration), kNodeCount);
    EXPECT_THAT(cluster_->get_abort_reasons(), testing::IsEmpty());
  }
};

TEST_F(StreamRepairTest, ReplacedBackupReceivesEveryTableAgain) {
  run_wireup(1);
  put_value(3, kNodeBytes, "second");
  run_fence(all_ranks_);
  const size_t stored_bytes = get_backup_bytes();
  for (int round = 0; round < 3; ++round) {
    replace_backup();
    cluster_->run_for(200ms);
    ASSERT_EQ(get_backup_bytes(), stored_bytes);
  }
  EXPECT_EQ(select_up_to_date_readers(0).size(), kHolderCount) << "nothing is collected";
  kill_nodes(all_ranks_ - IndexSet({5, 6}));
  expect_all_reads(5);
}

TEST_F(StreamRepairTest, OtherHoldersUploadForDeadGateways) {
  nodes_per_machine_ = 2;
  run_wireup(1, 0, 2 * kNodeCount);
  const size_t stored_bytes = get_backup_bytes();
  kill_nodes(IndexSet({0, kNodeCount}));
  replace_backup();
  cluster_->run_for(600ms);
  EXPECT_EQ(get_backup_bytes(), stored_bytes);
}

TEST_F(StreamRepairTest, OtherHoldersUploadForSilentOwnersWithoutDuplicates) {
  for (const uint32_t owner_count : {1U, kNodeCount}) {
    start_cluster(1);
    for (Rank rank = 0; rank < owner_count; ++rank) put_value(rank, 8 * kNodeBytes);
    run_fence(all_ranks_, 2s);
    cluster_->run_for(500ms);
    const size_t stored_bytes = get_backup_bytes();
    const size_t received_bytes = cluster_->get_backup().get_received_bytes();
    cluster_->silence_node(0);
    replace_backup();
    cluster_->run_for(500ms);
    EXPECT_EQ(get_backup_bytes(), stored_bytes);
    EXPECT_LT(cluster_->get_backup().get_received_bytes() - received_bytes, stored_bytes * 11 / 10);
  }
}

TEST_F(StreamRepairTest, AnotherHolderTakesOverAStalledUpload) {
  run_wireup(1);
  const size_t stored_bytes = get_backup_bytes();
  replace_backup();
  // Node 0 has sent its offer when the first frame reaches the backup.
  const size_t received_bytes = cluster_->get_backup().get_received_bytes();
  while (cluster_->get_backup().get_received_bytes() == received_bytes) cluster_->run_for(100us);
  cluster_->silence_node(0);
  cluster_->run_for(300ms);
  EXPECT_LT(get_backup_bytes(), stored_bytes);
  cluster_->run_for(400ms);
  EXPECT_EQ(get_backup_bytes(), stored_bytes);
}

TEST_F(StreamRepairTest, ValuesOutliveTheirHoldersAndThenTheBackup) {
  for (const bool is_replaced : {false, true}) {
    run_wireup(1, kSmallLimitBytes);
    kill_nodes(select_up_to_date_readers(0));
    cluster_->run_for(2s);
    if (is_replaced) {
      replace_backup();
    } else {
      cluster_->get_backup().set_silent(true);
    }
    expect_all_reads(1, 5s);
  }
}

TEST_F(StreamRepairTest, NodesCollectTheTableIfTheBackupIsSilentOrFull) {
  for (const bool is_full : {false, true}) {
    run_wireup(1);
    if (is_full) {
      cluster_->get_backup().replace_server(kNodeBytes);
    } else {
      cluster_->get_backup().set_silent(true);
    }
    cluster_->run_for(is_full ? 1s : 11s);
    for (Rank owner = 0; owner < kNodeCount; ++owner) {
      ASSERT_EQ(select_up_to_date_readers(owner), all_ranks_) << "owner " << owner;
    }
  }
}

TEST_F(StreamRepairTest, BackupIsUsedAgainAfterAPauseOfAnyLength) {
  for (const Duration pause_time : {3s, 6s, 9s, 60s}) {
    run_wireup(1, kSmallLimitBytes);
    cluster_->get_backup().pause_server(pause_time);
    kill_nodes(select_up_to_date_readers(0));
    cluster_->run_for(pause_time + 100ms);
    expect_all_reads(1);
    const size_t stored_bytes = get_backup_bytes();
    put_value(1, kNodeBytes, "second");
    run_fence(all_ranks_);
    EXPECT_GT(get_backup_bytes(), stored_bytes);
  }
}

TEST_F(StreamRepairTest, FencesStreamAgainOnceASlowBackupHasCaughtUp) {
  select_auto_mode(wire::FailurePolicy::Continue);
  start_cluster(1);
  cluster_->get_backup().pause_server(1s);
  for (const uint32_t reader_count : {kNodeCount, kHolderCount}) {
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes);
    run_fence(all_ranks_);
    EXPECT_EQ(select_up_to_date_readers(0).size(), reader_count);
    cluster_->run_for(2s);
  }
}

TEST_F(StreamRepairTest, OnlyAGetOfALostValueEndsTheJob) {
  run_wireup(1);
  replace_backup();
  kill_nodes(select_up_to_date_readers(0));
  cluster_->get_participant(1).prefetch_ranks(FenceCluster::kJobId, IndexSet({0, kNodeCount}));
  cluster_->run_for(20s);
  expect_reads(IndexSet({1, 2}), all_ranks_);
  EXPECT_THAT(cluster_->get_abort_reasons(), testing::IsEmpty());
  start_read(1, 0);
  EXPECT_EQ(collect_success_count(BackupClient::kSilenceTimeout + 200ms), 0U);
  EXPECT_THAT(cluster_->get_abort_reasons(),
              testing::ElementsAre(testing::HasSubstr("before the replaced backup")));
}

TEST_F(StreamRepairTest, NoCompletionRunsInsideItsRequest) {
  run_wireup(1);
  uint32_t completion_count = 0;
  for (Rank owner = 0; owner < kNodeCount; ++owner) {
    cluster_->get_participant(0).fetch_rank(FenceCluster::kJobId, 0, owner,
                                            [&](const RecordCopies&) { ++completion_count; });
  }
  EXPECT_EQ(completion_count, 0U);
  cluster_->run_for(500ms);
  EXPECT_EQ(completion_count, kNodeCount);
}

}  // namespace
}  // namespace banyan::test
