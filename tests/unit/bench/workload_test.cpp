#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "read_pattern.hpp"
#include "value_generator.hpp"

namespace banyan::bench {
namespace {

using ::testing::ElementsAre;

std::vector<uint32_t> list_peers(ReadPattern pattern, const banyan_job_info_t& job,
                                 uint64_t seed = 1) {
  std::vector<uint32_t> peers;
  visit_peers(pattern, job, seed, [&](uint32_t peer) { peers.push_back(peer); });
  return peers;
}

std::vector<uint32_t> list_indexes(uint32_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

TEST(ValueGeneratorTest, DetectsEveryFlippedBit) {
  for (const size_t size : {0, 1, 3, 4, 63, 64, 2048, 2051}) {
    std::vector<uint8_t> value(size);
    generate_value(5, 7, value);
    ASSERT_TRUE(verify_value(5, 7, value));
    for (size_t bit = 0; bit < size * 8; ++bit) {
      value[bit / 8] ^= 1U << (bit % 8);
      ASSERT_FALSE(verify_value(5, 7, value)) << "size " << size << ", bit " << bit;
      value[bit / 8] ^= 1U << (bit % 8);
    }
  }
}

TEST(ValueGeneratorTest, DependsOnSeedAndRank) {
  std::vector<uint8_t> value(16);
  generate_value(5, 7, value);
  EXPECT_FALSE(verify_value(6, 7, value));
  EXPECT_FALSE(verify_value(5, 8, value));
  EXPECT_FALSE(verify_value(7, 5, value));
}

TEST(ValueGeneratorTest, BytesAreUniform) {
  std::array<int, 256> byte_counts{};
  std::vector<uint8_t> value(2048);
  for (uint32_t rank = 0; rank < 1250; ++rank) {
    generate_value(1, rank, value);
    for (const uint8_t byte : value) ++byte_counts[byte];
  }
  for (const int count : byte_counts) EXPECT_NEAR(count, 10000, 500);  // 5 standard deviations
}

TEST(RandomTest, PermutationIsABijection) {
  for (const uint32_t count : {1, 2, 3, 16, 17, 1000, 128000}) {
    std::vector<uint32_t> indexes = list_indexes(count);
    for (uint32_t& index : indexes) index = permute_index(9, index, count);
    EXPECT_TRUE(count < 16 || !std::ranges::is_sorted(indexes));
    std::ranges::sort(indexes);
    EXPECT_EQ(indexes, list_indexes(count));
  }
}

TEST(RandomTest, ZipfFrequencyIsInverseToIndex) {
  constexpr int kDrawCount = 2000000;
  constexpr uint32_t kIndexCount = 20;
  std::array<int, kIndexCount> draw_counts{};
  Random random(3);
  for (int draw = 0; draw < kDrawCount; ++draw) ++draw_counts.at(random.draw_zipf(kIndexCount));
  double harmonic_number = 0;
  for (uint32_t index = 0; index < kIndexCount; ++index) harmonic_number += 1.0 / (index + 1);
  for (uint32_t index = 0; index < kIndexCount; ++index) {
    EXPECT_NEAR(draw_counts[index] * harmonic_number * (index + 1) / kDrawCount, 1.0, 0.03);
  }
}

TEST(ReadPatternTest, SparseReadsNeighboursThenRankZeroThenSeededPeers) {
  const banyan_job_info_t job{.rank = 55, .rank_count = 100};
  const auto peers = list_peers(ReadPattern::kSparse, job);
  ASSERT_EQ(peers.size(), 33);
  EXPECT_THAT(std::vector(peers.begin(), peers.begin() + 9),
              ElementsAre(44, 45, 46, 54, 56, 64, 65, 66, 0));
  EXPECT_NE(peers, list_peers(ReadPattern::kSparse, job, 2));
  EXPECT_THAT(list_peers(ReadPattern::kSparse, {.rank = 0, .rank_count = 1}), testing::Each(0));
}

TEST(ReadPatternTest, TableSharesOfANodeCoverEveryRankOnce) {
  for (const uint32_t local_rank_count : {1, 3, 7, 64}) {
    std::vector<uint32_t> peers;
    for (uint32_t local_rank = 0; local_rank < local_rank_count; ++local_rank) {
      const auto share = list_peers(ReadPattern::kTable, {0, 1000, local_rank, local_rank_count});
      peers.insert(peers.end(), share.begin(), share.end());
    }
    EXPECT_EQ(peers, list_indexes(1000));
  }
}

TEST(ReadPatternTest, AllReadsEveryOtherRank) {
  EXPECT_THAT(list_peers(ReadPattern::kAll, {.rank = 2, .rank_count = 5}), ElementsAre(3, 4, 0, 1));
}

}  // namespace
}  // namespace banyan::bench
