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

TEST(DemandMeterTest, ExpectedAndSharedMissesCostLess) {
  constexpr uint32_t kReaderCount = 64;
  const auto compute_cost = [](uint64_t expected_count, bool are_misses_shared) {
    DemandMeter meter(kReaderCount, /*miss_bytes=*/size_t{1} << 20);
    meter.set_expected_demand({expected_count, 0});
    for (Rank round = 0; round < 100; ++round) {
      for (Rank reader = 0; reader < kReaderCount; ++reader) {
        meter.record_miss(reader, round * kReaderCount + (are_misses_shared ? 0 : reader), 0);
      }
    }
    return meter.get_unexpected_cost();
  };
  EXPECT_GT(compute_cost(0, false), (100 - kFreeMissCount) * kReaderCount << 20);
  EXPECT_LT(compute_cost(0, true), compute_cost(0, false) / 32);
  EXPECT_EQ(compute_cost(100, false), 0U);
}

TEST(DemandSamplerTest, ReadersThatAreHeldJustBeforeTheyAreBusyCountLikeTheSample) {
  constexpr uint32_t kReaderCount = 64;
  const auto count_misses_until_heavy = [](uint32_t other_miss_count) {
    SimulatedMeshCluster cluster({.node_count = 1});
    ControlTree root_tree(cluster.get_mesh(kRootNode));
    ControlTree tree(cluster.get_mesh(0));
    uint64_t miss_count = 0;
    root_tree.reporter.get_dispatcher().add_handler<wire::DemandSampleT>(
        [&](NodeIndex, const wire::DemandSampleT& sample) {
          if (sample.level == wire::DemandLevel::Heavy) miss_count = sample.demand.miss_count();
        });
    const Job job{.local_ranks = IndexSet({0, kReaderCount})};
    const StreamPlan plan{.nodes = IndexSet({0, 1}),
                          .owners = IndexSet({0, 1}),
                          .table_bytes = size_t{512} << 20,
                          .can_store_table = true};
    DemandMeter meter(kReaderCount, kFetchOverheadBytes);
    DemandSampler sampler(tree, job, plan, meter, {.on_hold_changed = [](bool) {}});
    for (Rank rank = 0, index = 0; index < kReaderCount; ++index) {
      const Rank reader = kReaderCount - 1 - index;
      for (uint32_t count = reader == 0 ? 2000 : other_miss_count; count > 0; --count) {
        FetchCompletion completion;
        sampler.record_miss(reader, meter.record_miss(reader, rank++, 0), false, completion);
      }
    }
    cluster.get_scheduler().run_for(100ms);
    return miss_count;
  };
  EXPECT_GT(count_misses_until_heavy(kFreeMissCount - 3), kFreeMissCount);
  EXPECT_LT(2 * count_misses_until_heavy(kFreeMissCount - 3), count_misses_until_heavy(5));
}

class DemandSampleTest : public StreamTest {
 protected:
  static constexpr uint32_t kRanksPerNode = 8;
  static constexpr uint32_t kLargeNodeCount = 128;
  static constexpr size_t kValueSize = 16'000;

  void SetUp() override {
    select_auto_mode(wire::FailurePolicy::Continue);
    start_cluster(kRanksPerNode, 0, kLargeNodeCount);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kValueSize);
    run_fence(all_ranks_);
  }

  void start_scattered_reads(const IndexSet& readers, uint32_t read_count) {
    for (const Rank reader : readers.to_vector()) {
      start_dependent_reads(reader, read_count, [this] { return random_() % all_ranks_.size(); });
    }
  }

  // Returns the time that the reads took.
  Duration wait_for_reads(uint32_t read_count) {
    Duration duration{};
    for (; duration < 10s && read_counts_[Status::kOk] < read_count; duration += 5ms) {
      cluster_->run_for(5ms);
    }
    EXPECT_EQ(collect_success_count(0ms), read_count);
    return duration;
  }

  uint32_t count_complete_tables() {
    uint32_t count = 0;
    for (Rank reader = 0; reader < all_ranks_.size(); reader += kRanksPerNode) {
      const auto is_stale = [&](Rank owner) {
        return cluster_->get_reader(reader).is_stale(owner);
      };
      count += std::ranges::none_of(all_ranks_.to_vector(), is_stale) ? 1 : 0;
    }
    return count;
  }

  std::minstd_rand random_{1};
};

TEST_F(DemandSampleTest, ReadersBelowTheCostOfTheTableOnlyFetch) {
  start_scattered_reads(all_ranks_, 25);
  EXPECT_LT(wait_for_reads(25 * all_ranks_.size()), 650ms) << "no hold may reach its timeout";
  EXPECT_EQ(count_complete_tables(), 0U);
}

TEST_F(DemandSampleTest, DenseReadersGetTheTableSoonAfterTheirFreeMisses) {
  start_scattered_reads(all_ranks_, 200);
  wait_for_reads(200 * all_ranks_.size());
  EXPECT_LT(miss_count_, (kFreeMissCount + 15) * all_ranks_.size());
  cluster_->run_for(200ms);
  EXPECT_EQ(count_complete_tables(), kLargeNodeCount);
}

TEST_F(DemandSampleTest, FewHeavyReadersLoadOnlyTheirOwnNodes) {
  const IndexSet heavy_readers = IndexSet::from_indexes({0, 300, 700});
  start_scattered_reads(heavy_readers, 1000);
  start_scattered_reads(all_ranks_ - heavy_readers, 10);
  wait_for_reads(3 * 1000 + 10 * (all_ranks_.size() - 3));
  EXPECT_LE(count_complete_tables(), 3U);
}

TEST_F(DemandSampleTest, OneHeavyReaderOnEveryNodeMakesAllPullTheTable) {
  IndexSet readers;
  for (Rank rank = 3; rank < all_ranks_.size(); rank += kRanksPerNode) readers.insert(rank);
  start_scattered_reads(readers, 300);
  wait_for_reads(300 * readers.size());
  EXPECT_LT(miss_count_, kFreeMissCount * readers.size());
}

// The parameter is the number of reads per rank.
class PausedNodesTest : public DemandSampleTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(PausedNodesTest, DelayOtherNodesByLessThanASecond) {
  start_scattered_reads(all_ranks_, GetParam());
  const Duration baseline = wait_for_reads(GetParam() * all_ranks_.size());
  SetUp();
  IndexSet readers = all_ranks_;
  for (NodeIndex node = 1; node < kLargeNodeCount; node += 19) {
    cluster_->pause_node(node, 3s);
    readers = readers - IndexSet({node * kRanksPerNode, (node + 1) * kRanksPerNode});
  }
  start_scattered_reads(readers, GetParam());
  EXPECT_LT(wait_for_reads(GetParam() * readers.size()), baseline + 1s);
}

INSTANTIATE_TEST_SUITE_P(ReadCounts, PausedNodesTest, testing::Values(25, 200));

TEST_F(DemandSampleTest, HoldEndsWithoutAnEstimate) {
  start_scattered_reads(all_ranks_, 25);
  // The hold has begun once only the sampled readers miss.
  for (uint32_t earlier_count = 0; miss_count_ - earlier_count > all_ranks_.size() / 8;) {
    earlier_count = miss_count_;
    cluster_->run_for(10ms);
  }
  cluster_->pause_node(kRootNode, 1h);
  EXPECT_THAT(wait_for_reads(25 * all_ranks_.size()),
              testing::AllOf(testing::Gt(600ms), testing::Lt(1100ms)));
}

}  // namespace
}  // namespace banyan::test
