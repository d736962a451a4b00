// When the readers of a stream fetch single ranks' values, and which nodes pull the table.
#include <numeric>

#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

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
    return meter.get_unexpected_cost().get_total_bytes();
  };
  EXPECT_GT(compute_cost(0, false), (100 - kFreeMissCount) * kReaderCount << 20);
  EXPECT_LT(compute_cost(0, true), compute_cost(0, false) / 32);
  EXPECT_EQ(compute_cost(100, false), 0U);
}

// run_reads(record_miss) makes the readers of a sampled node miss; record_miss returns whether
// the reader is sampled. Returns the most misses of one reader at each level that the node reports.
template <typename Reads>
std::map<wire::DemandLevel, uint64_t> run_sampled_node(uint32_t reader_count, Reads run_reads,
                                                       bool shares_gateway = false) {
  SimulatedMeshCluster cluster({.node_count = 1});
  ControlTree root_tree(cluster.get_mesh(kRootNode));
  ControlTree tree(cluster.get_mesh(0));
  const Job job{.local_ranks = IndexSet({0, reader_count})};
  const StreamPlan plan{.nodes = IndexSet({0, 1}),
                        .owners = IndexSet({0, 1}),
                        .table_bytes = size_t{512} << 20,
                        .can_store_table = true};
  DemandMeter meter(reader_count, kFetchOverheadBytes);
  DemandSampler sampler(tree, job, plan, meter, shares_gateway,
                        {.on_hold_changed = [](bool) {}, .on_long_hold = [] {}});
  std::map<wire::DemandLevel, uint64_t> miss_counts;
  root_tree.reporter.get_dispatcher().add_handler<wire::DemandSampleT>(
      [&](NodeIndex, const wire::DemandSampleT& sample) {
        miss_counts[sample.level] =
            meter.get_unexpected_cost().round_bytes / kRoundTripBytes + kFreeMissCount;
      });
  sampler.set_fence_duration(1s);
  sampler.handle_probe();
  run_reads([&](Rank reader) {
    FetchCompletion completion;
    const auto owner = static_cast<Rank>(meter.get_miss_count());
    sampler.record_miss(reader, meter.record_miss(reader, owner, 0), false, completion);
    cluster.get_scheduler().run_for(1ms);
    return completion != nullptr;
  });
  return miss_counts;
}

TEST(DemandSamplerTest, ReadersThatAreHeldJustBeforeTheyAreBusyCountLikeTheSample) {
  constexpr uint32_t kReaderCount = 64;
  const auto count_misses_until_heavy = [](uint32_t other_miss_count) {
    const auto samples = run_sampled_node(kReaderCount, [&](auto record_miss) {
      for (uint32_t index = 0; index < kReaderCount * other_miss_count; ++index) {
        record_miss(index % kReaderCount);
      }
      for (uint32_t count = other_miss_count; count < kFreeMissCount - 3; ++count) record_miss(0);
      std::vector<Rank> readers = IndexSet({0, kReaderCount}).to_vector();
      for (uint32_t round = 0; round < 2000; ++round) {
        std::erase_if(readers, [&](Rank reader) { return !record_miss(reader); });
      }
    });
    return samples.at(wire::DemandLevel::Heavy);
  };
  EXPECT_GT(count_misses_until_heavy(kFreeMissCount - 3), kFreeMissCount);
  EXPECT_LT(2 * count_misses_until_heavy(kFreeMissCount - 3), count_misses_until_heavy(5));
}

TEST(DemandSamplerTest, MinorityOfHeavyReadersIsSampledAtAnyPosition) {
  constexpr uint32_t kReaderCount = 64;
  constexpr uint32_t kHeavyInterval = 4;
  uint32_t heavy_count = 0;
  for (uint32_t offset = 0; offset < kHeavyInterval; ++offset) {
    const auto samples = run_sampled_node(kReaderCount, [&](auto record_miss) {
      for (uint32_t round = 0; round < 2000; ++round) {
        for (Rank reader = 0; reader < kReaderCount; ++reader) {
          if (round < 50 || reader % kHeavyInterval == offset) record_miss(reader);
        }
      }
    });
    heavy_count += samples.contains(wire::DemandLevel::Heavy) ? 1 : 0;
  }
  EXPECT_GE(heavy_count, kHeavyInterval - 1);
}

TEST(DemandSamplerTest, SlowChainNeedsTheTableOnlyOnItsGateway) {
  const auto read_chain = [](auto record_miss) {
    for (uint32_t round = 0; round < 2000; ++round) record_miss(0);
  };
  EXPECT_TRUE(run_sampled_node(64, read_chain).contains(wire::DemandLevel::Heavy));
  const auto samples = run_sampled_node(64, read_chain, /*shares_gateway=*/true);
  EXPECT_FALSE(samples.contains(wire::DemandLevel::Heavy));
  EXPECT_LT(samples.at(wire::DemandLevel::Light), 700U);
}

class DemandSampleTest : public StreamTest {
 protected:
  static constexpr uint32_t kRanksPerNode = 8;
  static constexpr uint32_t kLargeNodeCount = 128;
  static constexpr size_t kValueSize = 16'000;

  void SetUp() override { start_job(kLargeNodeCount, kValueSize); }

  void start_job(uint32_t node_count, size_t value_size) {
    select_auto_mode(wire::FailurePolicy::Continue);
    start_cluster(kRanksPerNode, 0, node_count);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, value_size);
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

// The table has 18 MB, and each machine has four nodes.
class SharedGatewayTest : public DemandSampleTest {
 protected:
  static constexpr uint32_t kNodesPerMachine = 4;
  static constexpr uint32_t kMachineCount = 64;
  static constexpr size_t kRankBytes = kNodeBytes / kRanksPerNode;

  void SetUp() override {
    nodes_per_machine_ = kNodesPerMachine;
    start_job(kNodesPerMachine * kMachineCount, kRankBytes);
    ASSERT_EQ(count_complete_tables(), 0U);
  }

  Rank find_member_rank(uint32_t machine_index) {
    const NodeIndex first_node = machine_index * kNodesPerMachine;
    const bool is_gateway = find_gateway(first_node, kRanksPerNode) == first_node;
    return (first_node + (is_gateway ? 1 : 0)) * kRanksPerNode;
  }

  uint32_t count_current_owners(Rank reader) {
    return std::ranges::count_if(all_ranks_.to_vector(), [&](Rank owner) {
      return !cluster_->get_reader(reader).is_stale(owner);
    });
  }
};

TEST_F(SharedGatewayTest, LongChainMakesOnlyItsGatewayPullTheTable) {
  const Rank reader = find_member_rank(5);
  start_scattered_reads(IndexSet({reader, reader + 1}), 300);
  wait_for_reads(300);
  const Rank gateway_rank = find_gateway(reader / kRanksPerNode, kRanksPerNode) * kRanksPerNode;
  EXPECT_GT(count_current_owners(gateway_rank), all_ranks_.size() * 9 / 10);
  EXPECT_LE(count_current_owners(reader), 300 + kRanksPerNode);
}

TEST_F(SharedGatewayTest, ChainThatCostsMoreThanALocalCopyMakesItsNodePullTheTable) {
  const Rank reader = find_member_rank(5);
  start_scattered_reads(IndexSet({reader, reader + 1}), 3000);
  wait_for_reads(3000);
  EXPECT_LT(miss_count_, 500U);
}

TEST_F(SharedGatewayTest, TableEntersAMachineOfHeavyReadersOnce) {
  constexpr uint32_t kReaderCount = kNodesPerMachine * kRanksPerNode;
  const uint32_t node_count = kNodesPerMachine * kMachineCount;
  take_sent_bytes(node_count);
  start_scattered_reads(IndexSet({0, kReaderCount}), 1000);
  wait_for_reads(1000 * kReaderCount);
  const std::vector<uint64_t> byte_counts = take_sent_bytes(node_count);
  EXPECT_LT(std::reduce(byte_counts.begin() + kNodesPerMachine, byte_counts.end()),
            all_ranks_.size() * kRankBytes * 3 / 2);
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
