#include "core/queue/state/rank_limits.hpp"

#include <gtest/gtest.h>

#include "support/simulated_scheduler.hpp"

namespace banyan {
namespace {

using enum wire::ShortageKind;
constexpr uint64_t kClass = 1;
constexpr uint64_t kOtherClass = 3;
constexpr uint32_t kUnlimited = UINT32_MAX;

class RankLimitsTest : public testing::Test {
 protected:
  // Both nodes have refused a run, which sets no limit yet.
  RankLimitsTest() {
    for (const NodeIndex node : nodes_.to_vector()) refuse_run(/*run_id=*/1, node, OwnJobs);
  }

  void refuse_run(JobId run_id, NodeIndex node, wire::ShortageKind kind) {
    limits_.record_refusal(
        node,
        {.job_id = run_id, .resource_class = kClass, .shortage_kind = kind, .max_rank_count = 2},
        /*has_other_ranks=*/true);
    limits_.release_resources(run_id, kClass, nodes_);
  }

  void start_and_refuse_run(JobId run_id, NodeIndex node, wire::ShortageKind kind) {
    limits_.start_preparation(run_id, kClass, nodes_);
    refuse_run(run_id, node, kind);
  }

  test::SimulatedScheduler scheduler_;
  uint32_t raise_count_ = 0;
  RankLimits limits_{scheduler_, [this] { ++raise_count_; }};
  IndexSet nodes_ = IndexSet({0, 2});
};

TEST_F(RankLimitsTest, NodePreparesOneRunAtATime) {
  limits_.start_preparation(2, kClass, IndexSet({0, 3}));
  EXPECT_EQ(limits_.get_free_count(kOtherClass, 0), 0);
  EXPECT_EQ(limits_.get_free_count(/*resource_class=*/0, 0), kUnlimited);
  EXPECT_EQ(limits_.get_free_count(kClass, 2), kUnlimited);
  limits_.complete_preparation(2, nodes_);
  EXPECT_EQ(limits_.get_free_count(kOtherClass, 0), kUnlimited);
  EXPECT_EQ(raise_count_, 1);
}

TEST_F(RankLimitsTest, LimitLastsUntilARunThatHasStartedEnds) {
  start_and_refuse_run(2, 0, OwnJobs);
  start_and_refuse_run(3, 1, OwnJobs);
  scheduler_.run_for(std::chrono::hours(1));
  EXPECT_EQ(limits_.get_free_count(kClass, 0), 2);
  EXPECT_EQ(limits_.get_free_count(kOtherClass, 0), kUnlimited);
  limits_.release_resources(9, kOtherClass, IndexSet({0, 1}));
  EXPECT_EQ(limits_.get_free_count(kClass, 0), kUnlimited);
  EXPECT_EQ(limits_.get_free_count(kClass, 1), 2);
}

TEST_F(RankLimitsTest, RefusalThatAReleaseHasOvertakenSetsNoLimit) {
  limits_.start_preparation(2, kClass, nodes_);
  limits_.release_resources(9, kClass, nodes_);
  refuse_run(2, 0, OwnJobs);
  EXPECT_EQ(limits_.get_free_count(kClass, 0), kUnlimited);
}

TEST_F(RankLimitsTest, LimitOfAnotherProcessExpiresWithBackoff) {
  JobId run_id = 2;
  for (int second = 0; second < 100; ++second) {
    if (limits_.get_free_count(kClass, 0) != 2) start_and_refuse_run(run_id++, 0, OtherProcess);
    scheduler_.run_for(std::chrono::seconds(1));
  }
  EXPECT_GE(raise_count_, 100 / 8);
  EXPECT_LE(raise_count_, 20);
}

TEST_F(RankLimitsTest, CapacityLastsUntilTheNodeDies) {
  refuse_run(2, 0, Permanent);
  limits_.release_resources(9, kClass, nodes_);
  EXPECT_EQ(limits_.get_capacity(kClass, 0), 2);
  EXPECT_EQ(limits_.get_free_count(kClass, 0), 2);
  limits_.forget_nodes(nodes_);
  EXPECT_EQ(limits_.get_capacity(kClass, 0), kUnlimited);
}

}  // namespace
}  // namespace banyan
