#include <gmock/gmock.h>

#include <bit>
#include <cmath>
#include <cstring>

#include "core/fence/exact_sum.hpp"
#include "unit/core/fence_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;
using wire::Datatype;
using wire::Operation;

template <typename Element>
ByteSpan get_bytes(const Element& element) {
  return {reinterpret_cast<const uint8_t*>(&element), sizeof element};
}

wire::CollectiveCall make_allreduce_call(Datatype datatype, Operation operation) {
  return {0, 1, wire::CollectiveKind::Allreduce, datatype, operation};
}

template <typename Element>
Element reduce_elements(Datatype datatype, Operation operation,
                        const std::vector<Element>& elements) {
  const auto call = make_allreduce_call(datatype, operation);
  CollectiveState total = make_contribution(call, get_bytes(elements[0]));
  for (const Element& element : std::span(elements).subspan(1)) {
    merge_contributions(total, make_contribution(call, get_bytes(element)));
  }
  Element result;
  std::memcpy(&result, compute_result(total).data(), sizeof result);
  return result;
}

double sum_doubles(const std::vector<double>& terms) {
  return reduce_elements(Datatype::Double, Operation::Sum, terms);
}

// One IEEE addition is also an exact sum that is rounded once.
TEST(ExactSumTest, SumOfTwoTermsEqualsTheHardwareSum) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 20'000; ++index) {
    const uint64_t bits = random();
    const uint64_t similar_bits = bits ^ (random() & 0x83ffffff8fffffff);
    const auto left = std::bit_cast<double>(bits);
    const auto right = std::bit_cast<double>(similar_bits);
    ASSERT_THAT((ExactSum(left) += ExactSum(right)).round_to_double(),
                testing::NanSensitiveDoubleNear(left + right, 0));
    const auto left_float = std::bit_cast<float>(static_cast<uint32_t>(bits));
    const auto right_float = std::bit_cast<float>(static_cast<uint32_t>(similar_bits));
    ASSERT_THAT((ExactSum(left_float) += ExactSum(right_float)).round_to_float(),
                testing::NanSensitiveFloatNear(left_float + right_float, 0));
  }
}

TEST(ExactSumTest, HasNoIntermediateRoundingOrOverflow) {
  using Limits = std::numeric_limits<double>;
  EXPECT_EQ(sum_doubles({1e300, Limits::denorm_min(), -1e300}), Limits::denorm_min());
  EXPECT_EQ(sum_doubles({Limits::max(), Limits::max(), -Limits::max()}), Limits::max());
  EXPECT_EQ(sum_doubles({0x1p53, 1, 1e-300}), 0x1p53 + 2);
  EXPECT_EQ(sum_doubles({Limits::max(), Limits::max()}), Limits::infinity());
  EXPECT_TRUE(std::isnan(sum_doubles({Limits::infinity(), 1, -Limits::infinity()})));
  EXPECT_TRUE(std::signbit(sum_doubles({-0.0, -0.0})));
  EXPECT_FALSE(std::signbit(sum_doubles({-1, 1})));
}

TEST(CollectiveTest, IntegerOperationsRespectSignAndWidth) {
  EXPECT_EQ(reduce_elements<int32_t>(Datatype::Int32, Operation::Sum, {INT32_MAX, 1}), INT32_MIN);
  EXPECT_EQ(reduce_elements<int64_t>(Datatype::Int64, Operation::Minimum, {1, -2, 3}), -2);
  EXPECT_EQ(reduce_elements<uint32_t>(Datatype::Uint32, Operation::Maximum, {1, UINT32_MAX}),
            UINT32_MAX);
  EXPECT_EQ(reduce_elements<uint64_t>(Datatype::Uint64, Operation::BitwiseAnd, {6, 3}), 2);
}

TEST(CollectiveTest, FloatingPointExtremaDoNotDependOnTheOrder) {
  for (const float zero : {0.0F, -0.0F}) {
    EXPECT_TRUE(
        std::signbit(reduce_elements<float>(Datatype::Float, Operation::Minimum, {zero, -zero})));
    EXPECT_FALSE(
        std::signbit(reduce_elements<float>(Datatype::Float, Operation::Maximum, {zero, -zero})));
  }
  EXPECT_TRUE(std::isnan(reduce_elements<double>(Datatype::Double, Operation::Minimum, {1, NAN})));
  EXPECT_TRUE(std::isnan(reduce_elements<double>(Datatype::Double, Operation::Minimum, {NAN, 1})));
}

TEST(CollectiveTest, SumHasTheSameBitsOnEveryTreeAndSchedule) {
  constexpr uint32_t kRankCount = 60;
  std::vector<double> terms(kRankCount);
  for (Rank rank = 0; rank < kRankCount; ++rank) terms[rank] = std::pow(-1.7, rank % 23) / 3;
  for (uint32_t ranks_per_node = 1; ranks_per_node <= 6; ++ranks_per_node) {
    FenceCluster cluster({.node_count = kRankCount / ranks_per_node,
                          .radix = 1 + ranks_per_node,
                          .seed = ranks_per_node},
                         ranks_per_node);
    const double expected = sum_doubles(terms);
    uint32_t match_count = 0;
    for (Rank rank = 0; rank < kRankCount; ++rank) {
      cluster.get_participant(rank).enter_collective(
          FenceCluster::kJobId, rank, cluster.get_all_ranks(),
          make_allreduce_call(Datatype::Double, Operation::Sum), get_bytes(terms[rank]),
          [&](Status, const IndexSet&, ByteSpan result) {
            if (std::ranges::equal(result, get_bytes(expected))) ++match_count;
          });
    }
    cluster.run_for(500ms);
    EXPECT_EQ(match_count, kRankCount);
  }
}

TEST(CollectiveTest, DeathFailsOnlyTheConcurrentFencesThatIncludeIt) {
  constexpr uint32_t kRankCount = 30;
  constexpr Rank kLostRank = 12;
  FenceCluster cluster({.node_count = kRankCount}, 1);
  cluster.silence_node(kLostRank);
  uint32_t pending_count = 0;
  for (Rank first = 0; first < kRankCount; ++first) {
    for (Rank end = first + 1; end <= kRankCount; ++end) {
      const IndexSet ranks({first, end});
      const Status expected = ranks.contains(kLostRank) ? Status::kRanksLost : Status::kOk;
      for (const Rank rank : (ranks - IndexSet::from_indexes({kLostRank})).to_vector()) {
        ++pending_count;
        cluster.enter_fence(rank, ranks, [&, expected](Status status, const IndexSet&) {
          EXPECT_EQ(status, expected);
          --pending_count;
        });
      }
    }
  }
  cluster.run_for(1s);
  cluster.declare_dead(IndexSet::from_indexes({kLostRank}));
  cluster.run_for(1s);
  EXPECT_EQ(pending_count, 0);
}

}  // namespace
}  // namespace banyan::test
