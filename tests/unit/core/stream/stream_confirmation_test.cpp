// The last ballot of a streamed fence, which may replace the confirm round.
#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

class StreamConfirmationTest : public StreamTest {
 protected:
  static constexpr Rank kLeafRank = kNodeCount - 1;

  void enter_fence(Duration backup_pause_time) {
    select_auto_mode(wire::FailurePolicy::Continue);
    start_cluster(1);
    outcome_counts_.clear();
    cluster_->get_backup().pause_server(backup_pause_time);
    for (const Rank rank : all_ranks_.to_vector()) {
      put_value(rank, kNodeBytes);
      cluster_->enter_fence(rank, all_ranks_,
                            [this](Status status, const IndexSet&) { ++outcome_counts_[status]; });
    }
  }

  std::map<Status, uint32_t> outcome_counts_;
};

// Only a confirm round would poll the rank after the backup's pause.
TEST_F(StreamConfirmationTest, QuickBallotNeedsNoConfirmRound) {
  enter_fence(150ms);
  cluster_->run_for(149ms);
  cluster_->set_terminating(kLeafRank);
  cluster_->run_for(50ms);
  EXPECT_THAT(outcome_counts_, testing::ElementsAre(std::pair(Status::kOk, kNodeCount)));
}

TEST_F(StreamConfirmationTest, RankThatEndsBeforeTheLastEntryPreventsTheSuccess) {
  for (const Duration backup_pause_time : {0ms, 150ms}) {
    enter_fence(backup_pause_time);
    cluster_->set_terminating(kLeafRank);
    cluster_->run_for(1s);
    EXPECT_THAT(outcome_counts_, testing::IsEmpty());
    enter_fence(backup_pause_time);
    cluster_->kill_rank_unnoticed(kLeafRank);
    cluster_->run_for(1s);
    EXPECT_THAT(outcome_counts_, testing::ElementsAre(std::pair(Status::kRanksLost, kNodeCount)));
  }
}

// All nodes but kLeafRank's have voted when the rank begins to terminate.
TEST_F(StreamConfirmationTest, SlowBallotIsFollowedByAConfirmRound) {
  enter_fence(150ms);
  cluster_->run_for(100ms);
  cluster_->pause_node(kLeafRank, 1s);
  cluster_->run_for(100ms);
  cluster_->set_terminating(0);
  cluster_->run_for(2s);
  EXPECT_THAT(outcome_counts_, testing::IsEmpty());
}

}  // namespace
}  // namespace banyan::test
