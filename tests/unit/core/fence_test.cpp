#include <gmock/gmock.h>

#include "unit/core/fence_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

// The most that a node has outstanding at one holder.
constexpr size_t kWindowBytes = size_t{2} << 20;

// Completions counted by status and lost ranks.
using OutcomeCounts = std::map<std::pair<Status, std::string>, uint32_t>;

OutcomeCounts make_counts(uint32_t count, Status status, const std::string& lost_ranks = "") {
  return {{{status, lost_ranks}, count}};
}

class FenceTest : public testing::Test {
 protected:
  FenceTest() { start_cluster({.node_count = 16}, 2); }

  void start_cluster(const FenceCluster::Options& options, uint32_t ranks_per_node,
                     uint64_t store_limit_bytes = 0) {
    cluster_ = std::make_unique<FenceCluster>(options, ranks_per_node, store_limit_bytes);
    all_ranks_ = cluster_->get_all_ranks();
  }

  IndexSet exclude_ranks(std::initializer_list<Rank> ranks) const {
    return all_ranks_ - IndexSet::from_indexes(ranks);
  }

  void enter_ranks(const IndexSet& ranks, const IndexSet& participants) {
    for (const Rank rank : ranks.to_vector()) {
      cluster_->enter_fence(rank, participants, [this](Status status, const IndexSet& lost_ranks) {
        ++outcomes_[{status, lost_ranks.to_string()}];
      });
    }
  }

  OutcomeCounts collect_outcomes(Duration duration = 500ms) {
    cluster_->run_for(duration);
    return std::exchange(outcomes_, {});
  }

  void expect_fence_success(const IndexSet& participants) {
    enter_ranks(participants, participants);
    EXPECT_EQ(collect_outcomes(), make_counts(participants.size(), Status::kOk));
  }

  void put_values(const IndexSet& ranks, size_t size) {
    for (const Rank rank : ranks.to_vector()) {
      ASSERT_EQ(cluster_->put_value(rank, "key", make_value(rank, size)), Status::kOk);
    }
  }

  void expect_values(const IndexSet& readers, const IndexSet& owners, size_t size) {
    for (const Rank owner : owners.to_vector()) {
      const std::string expected = make_value(owner, size);
      for (const Rank reader : readers.to_vector()) {
        ASSERT_TRUE(cluster_->get_value(reader, owner, "key") == expected)
            << "reader " << reader << ", owner " << owner;
      }
    }
  }

  std::unique_ptr<FenceCluster> cluster_;
  IndexSet all_ranks_;
  OutcomeCounts outcomes_;
};

TEST_F(FenceTest, DeliversValuesOfEverySizeAndKeepsLargeOnesFromTheRoot) {
  for (const uint32_t node_count : {1, 2, 11}) {
    for (const size_t size : {0, 100, 1900, 20'000, 300'000}) {
      start_cluster({.node_count = node_count, .nodes_per_machine = 3}, 2);
      put_values(all_ranks_, size);
      expect_fence_success(all_ranks_);
      expect_values(all_ranks_, all_ranks_, size);
      EXPECT_LT(cluster_->get_sent_traffic(kRootNode).byte_count, 3 * kMaxInlineBytes);
      EXPECT_THAT(cluster_->get_phases(),
                  testing::ElementsAre("fence_1_entered", "fence_1_completed"));
    }
  }
}

TEST_F(FenceTest, EntriesThroughDifferentInterfacesDoNotMatch) {
  enter_ranks(exclude_ranks({5}), all_ranks_);
  cluster_->get_participant(5).enter_fence(
      FenceCluster::kJobId, 5, all_ranks_,
      [](Status, const IndexSet&) { ADD_FAILURE() << "the PMI fence has completed"; },
      RankInterface::kPmi);
  EXPECT_TRUE(collect_outcomes(10s).empty());
  enter_ranks(IndexSet::from_indexes({5}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(all_ranks_.size(), Status::kOk));
}

TEST(FenceSubjectTest, DiffersForAllSetsOfTwelveRanksAndBothInterfaces) {
  std::set<uint64_t> subjects;
  for (uint32_t mask = 1; mask < 1U << 12; ++mask) {
    IndexSet ranks;
    for (Rank rank = 0; rank < 12; ++rank) {
      if ((mask >> rank & 1) != 0) ranks.insert(rank);
    }
    for (const auto interface : {RankInterface::kLibbanyan, RankInterface::kPmi}) {
      const uint64_t subject = get_fence_subject(ranks, interface);
      ASSERT_TRUE(subjects.insert(subject).second) << ranks.to_string();
      ASSERT_EQ(get_fence_interface(subject), interface);
    }
  }
}

TEST_F(FenceTest, CompressesValuesOnlyBetweenMachines) {
  std::string value;
  for (int index = 0; value.size() < 300'000; ++index) {
    value += "tcp://192.0.2.1:" + std::to_string(index);
  }
  for (const uint32_t nodes_per_machine : {1, 8}) {
    start_cluster({.node_count = 8, .nodes_per_machine = nodes_per_machine}, 1);
    cluster_->put_value(0, "key", value);
    expect_fence_success(all_ranks_);
    uint64_t sent_bytes = 0;
    for (NodeIndex node = 0; node < 8; ++node) {
      EXPECT_TRUE(cluster_->get_value(node, 0, "key") == value);
      sent_bytes += cluster_->get_sent_traffic(node).byte_count;
    }
    EXPECT_EQ(sent_bytes < 7 * value.size() / 2, nodes_per_machine == 1);
  }
}

TEST_F(FenceTest, DeliversTheLargestValueFromOneRank) {
  start_cluster({.node_count = 4}, 1);
  put_values(IndexSet({3, 4}), kMaxValueSize);
  expect_fence_success(all_ranks_);
  expect_values(all_ranks_, IndexSet({3, 4}), kMaxValueSize);
}

TEST_F(FenceTest, WaitsForALateRankWithDataTransferredButInvisible) {
  put_values(all_ranks_, 20'000);
  enter_ranks(exclude_ranks({0}), all_ranks_);
  EXPECT_THAT(collect_outcomes(1h), testing::IsEmpty());
  EXPECT_GT(cluster_->get_sent_traffic(0).byte_count, 30 * 20'000U);
  EXPECT_EQ(cluster_->get_value(0, 31, "key"), std::nullopt);
  enter_ranks(IndexSet({0, 1}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(32, Status::kOk));
}

TEST_F(FenceTest, FenceWithoutNewDataTakesFourTraversalsOfSmallFrames) {
  constexpr uint32_t kNodeCount = 300;
  start_cluster({.node_count = kNodeCount, .radix = 16}, 1);
  put_values(all_ranks_, 200);
  expect_fence_success(all_ranks_);
  const auto sum_traffic = [&] {
    auto total = cluster_->get_sent_traffic(kRootNode);
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      total.frame_count += cluster_->get_sent_traffic(node).frame_count;
      total.byte_count += cluster_->get_sent_traffic(node).byte_count;
    }
    return total;
  };
  const auto before = sum_traffic();
  expect_fence_success(all_ranks_);
  EXPECT_EQ(sum_traffic().frame_count - before.frame_count, 4 * kNodeCount);
  EXPECT_LT(sum_traffic().byte_count - before.byte_count, 4 * kNodeCount * 200);
}

TEST_F(FenceTest, InAResidentTreeOnlySubsetsOfNodesAndFailuresNeedTheLog) {
  start_cluster({.node_count = 8, .is_resident = true}, 2);
  for (uint32_t index = 0; index < 200; ++index) {
    expect_fence_success(all_ranks_);
    expect_fence_success(IndexSet({2, 4}));
  }
  EXPECT_EQ(cluster_->get_log().get_committed_index(), 0);
  expect_fence_success(IndexSet({0, 4}));
  EXPECT_EQ(cluster_->get_log().get_committed_index(), 1);
  cluster_->exit_rank(15);
  enter_ranks(exclude_ranks({15}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(15, Status::kRanksLost, "15"));
  EXPECT_GT(cluster_->get_log().get_committed_index(), 1);
}

TEST_F(FenceTest, PausedReceiverLimitsTheSenderToOneWindow) {
  start_cluster({.node_count = 2}, 1);
  put_values(IndexSet({0, 1}), 4 * kWindowBytes);
  enter_ranks(all_ranks_, all_ranks_);
  cluster_->pause_node(1, 3s);
  EXPECT_THAT(collect_outcomes(2s), testing::IsEmpty());
  EXPECT_LT(cluster_->get_sent_traffic(0).byte_count, kWindowBytes + 2 * kMaxSliceSize);
  EXPECT_EQ(collect_outcomes(2s), make_counts(2, Status::kOk));
}

TEST_F(FenceTest, NamesExitedRanksOfNodesWhereNoRankEnters) {
  cluster_->exit_rank(9);
  cluster_->exit_rank(30);
  enter_ranks(IndexSet({4, 5}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(1, Status::kRanksLost, "9,30"));
}

TEST_F(FenceTest, NamesARankThatExitsLongAfterTheFenceOpened) {
  enter_ranks(IndexSet({4, 5}), all_ranks_);
  EXPECT_THAT(collect_outcomes(60s), testing::IsEmpty());
  cluster_->exit_rank(30);
  EXPECT_EQ(collect_outcomes(), make_counts(1, Status::kRanksLost, "30"));
}

TEST_F(FenceTest, LateRanksGetTheSameLostRanksDespiteLaterDeaths) {
  enter_ranks(IndexSet({4, 5}), all_ranks_);
  cluster_->kill_rank(9);
  EXPECT_EQ(collect_outcomes(), make_counts(1, Status::kRanksLost, "9"));
  cluster_->kill_rank(20);
  cluster_->run_for(1s);
  enter_ranks(exclude_ranks({4, 9, 20}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(29, Status::kRanksLost, "9"));
  enter_ranks(exclude_ranks({9, 20}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(30, Status::kRanksLost, "9,20"));
}

TEST_F(FenceTest, ConfirmRoundFindsARankThatDiedAfterEntering) {
  enter_ranks(all_ranks_, all_ranks_);
  cluster_->kill_rank_unnoticed(9);
  EXPECT_EQ(collect_outcomes(), make_counts(32, Status::kRanksLost, "9"));
}

TEST_F(FenceTest, NodeThatEntersAndGoesSilentFailsTheFenceAndPutsGoWithTheNext) {
  put_values(all_ranks_, 20'000);
  enter_ranks(exclude_ranks({31}), all_ranks_);
  cluster_->run_for(50ms);
  cluster_->silence_node(3);
  enter_ranks(IndexSet({31, 32}), all_ranks_);
  EXPECT_THAT(collect_outcomes(5s), testing::IsEmpty());
  cluster_->declare_dead(IndexSet({3, 4}));
  EXPECT_EQ(collect_outcomes(), make_counts(30, Status::kRanksLost, "6-7"));
  const IndexSet survivors = exclude_ranks({6, 7});
  expect_fence_success(survivors);
  expect_values(survivors, survivors, 20'000);
}

TEST_F(FenceTest, DeathThatFailsAFenceDoesNotRestartItsTransfer) {
  // The announcements and votes of the failure take 7 KB per node.
  constexpr uint64_t kMaxSentBytes = 10 << 10;
  const IndexSet dead_nodes({8, 16});
  // The smaller values are pushed, and the larger ones pulled.
  for (const size_t size : {5000, 70'000}) {
    start_cluster({.node_count = 64, .nodes_per_machine = 4}, 1);
    put_values(all_ranks_, size);
    const IndexSet survivors = all_ranks_ - dead_nodes;
    enter_ranks(dead_nodes, all_ranks_);
    cluster_->run_for(1s);
    for (const NodeIndex node : dead_nodes.to_vector()) cluster_->silence_node(node);
    enter_ranks(survivors, all_ranks_);
    ASSERT_THAT(collect_outcomes(5s), testing::IsEmpty());
    std::map<NodeIndex, uint64_t> earlier_bytes;
    for (const NodeIndex node : survivors.to_vector()) {
      earlier_bytes[node] = cluster_->get_sent_traffic(node).byte_count;
    }
    cluster_->declare_dead(dead_nodes);
    EXPECT_EQ(collect_outcomes(), make_counts(survivors.size(), Status::kRanksLost, "8-15"));
    uint64_t max_sent_bytes = 0;
    for (const auto& [node, byte_count] : earlier_bytes) {
      max_sent_bytes =
          std::max(max_sent_bytes, cluster_->get_sent_traffic(node).byte_count - byte_count);
    }
    EXPECT_LT(max_sent_bytes, kMaxSentBytes) << "value size " << size;
    expect_fence_success(survivors);
    expect_values(survivors, survivors, size);
  }
}

TEST_F(FenceTest, FailureDoesNotWaitForAnUnresponsiveLeaf) {
  cluster_->silence_node(15);
  cluster_->kill_rank(9);
  enter_ranks(IndexSet({4, 5}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(1, Status::kRanksLost, "9"));
}

TEST_F(FenceTest, TransferSurvivesABypassAndTheDeathOfANonParticipant) {
  const IndexSet participants = exclude_ranks({0, 1});
  put_values(participants, 100'000);
  enter_ranks(participants, participants);
  EXPECT_THAT(collect_outcomes(3ms), testing::IsEmpty());
  cluster_->silence_node(0);
  cluster_->set_bypassed_nodes(IndexSet({8, 9}));
  cluster_->declare_dead(IndexSet({0, 1}));
  EXPECT_EQ(collect_outcomes(), make_counts(30, Status::kOk));
  expect_values(participants, participants, 100'000);
}

TEST_F(FenceTest, FencePastTheStoreLimitFailsEverywhere) {
  for (const size_t size : {500, 50'000}) {
    start_cluster({.node_count = 16}, 2, 20 * size);
    put_values(all_ranks_, size);
    enter_ranks(all_ranks_, all_ranks_);
    EXPECT_EQ(collect_outcomes(), make_counts(32, Status::kLimitExceeded));
    expect_fence_success(all_ranks_);
  }
}

TEST_F(FenceTest, ConcurrentGroupsReserveEachBlockOnce) {
  constexpr size_t kValueBytes = 500'000;
  start_cluster({.node_count = 4}, 4, 17 * kValueBytes);
  put_values(all_ranks_, kValueBytes);
  for (Rank rank = 0; rank < 4; ++rank) {
    const IndexSet group = IndexSet::from_indexes({rank, rank + 4, rank + 8, rank + 12});
    enter_ranks(group, group);
  }
  EXPECT_EQ(collect_outcomes(), make_counts(16, Status::kOk));
  expect_values(all_ranks_, all_ranks_, kValueBytes);
}

TEST_F(FenceTest, OneFullNodeFailsTheFenceEverywhere) {
  for (const size_t size : {3000, 50'000}) {
    start_cluster({.node_count = 5}, 1, 4 * size);
    put_values(all_ranks_, size);
    expect_fence_success(IndexSet({0, 3}));
    enter_ranks(IndexSet({2, 5}), IndexSet({2, 5}));
    EXPECT_EQ(collect_outcomes(), make_counts(3, Status::kLimitExceeded));
    expect_fence_success(IndexSet({0, 3}));
    expect_values(IndexSet({0, 3}), IndexSet({0, 3}), size);
  }
}

TEST_F(FenceTest, FenceThatOneNodeRefusesTakesNoSpaceOnTheOthers) {
  constexpr size_t kLimitBytes = 1'000'000;
  start_cluster({.node_count = 5, .radix = 8}, 1, kLimitBytes);
  // Only node 1 holds the value of node 4, and so has no room for that of node 3.
  put_values(IndexSet({4, 5}), kLimitBytes / 2);
  expect_fence_success(IndexSet::from_indexes({1, 4}));
  put_values(IndexSet({3, 4}), kLimitBytes * 3 / 4);
  const IndexSet ranks({1, 4});
  enter_ranks(IndexSet({1, 2}), ranks);
  cluster_->run_for(10ms);
  cluster_->pause_node(1, 100ms);
  enter_ranks(IndexSet({2, 4}), ranks);
  EXPECT_EQ(collect_outcomes(), make_counts(3, Status::kLimitExceeded));
  const IndexSet later_ranks = IndexSet::from_indexes({0, 2});
  put_values(later_ranks, kLimitBytes * 2 / 5);
  expect_fence_success(later_ranks);
}

TEST_F(FenceTest, BlocksOfAFailedFenceCountOnlyInAFenceThatCarriesThemAgain) {
  constexpr size_t kValueBytes = 50'000;
  start_cluster({.node_count = 5}, 1, 20 * kValueBytes);
  put_values(all_ranks_, kValueBytes);
  const size_t own_bytes = cluster_->get_reserved_bytes(0);
  enter_ranks(exclude_ranks({4}), all_ranks_);
  cluster_->run_for(200ms);
  ASSERT_GT(cluster_->get_reserved_bytes(0), own_bytes + 3 * kValueBytes);
  cluster_->kill_rank(4);
  EXPECT_EQ(collect_outcomes(), make_counts(4, Status::kRanksLost, "4"));
  EXPECT_EQ(cluster_->get_reserved_bytes(0), own_bytes);
  expect_fence_success(IndexSet({0, 3}));
  expect_values(IndexSet({0, 3}), IndexSet({0, 3}), kValueBytes);
  EXPECT_NEAR(cluster_->get_reserved_bytes(0), own_bytes + 2 * kValueBytes, 1000);
}

TEST_F(FenceTest, RefusedPutFailsTheNextFenceThatIncludesItsRank) {
  start_cluster({.node_count = 4}, 2, 1000);
  EXPECT_EQ(cluster_->put_value(3, "key", make_value(3, 2000)), Status::kLimitExceeded);
  expect_fence_success(exclude_ranks({3}));
  enter_ranks(all_ranks_, all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(8, Status::kLimitExceeded));
  expect_fence_success(all_ranks_);
}

TEST_F(FenceTest, RankThatWasNotInTheFailedFenceLearnsOfItsLostPut) {
  start_cluster({.node_count = 4}, 2, 150'000);
  put_values(all_ranks_, 50'000);
  enter_ranks(exclude_ranks({3}), exclude_ranks({3}));
  EXPECT_EQ(collect_outcomes(), make_counts(7, Status::kLimitExceeded));
  expect_fence_success(exclude_ranks({3}));
  enter_ranks(all_ranks_, all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(8, Status::kLimitExceeded));
  expect_fence_success(all_ranks_);
}

TEST_F(FenceTest, PutAfterTheEntryIntoAFencePastTheLimitFailsTheNextFence) {
  start_cluster({.node_count = 4}, 2, 150'000);
  put_values(all_ranks_, 50'000);
  enter_ranks(IndexSet({0, 1}), all_ranks_);
  ASSERT_EQ(cluster_->put_value(0, "late", "value"), Status::kOk);
  enter_ranks(IndexSet({0, 1}), all_ranks_);
  for (int index = 0; index < 2; ++index) enter_ranks(exclude_ranks({0}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(16, Status::kLimitExceeded));
  expect_fence_success(all_ranks_);
}

TEST_F(FenceTest, ReportOfALostPutDropsNoPutThatFits) {
  start_cluster({.node_count = 4}, 2, 10'000);
  put_values(all_ranks_, 100);
  EXPECT_EQ(cluster_->put_value(3, "large", make_value(3, 20'000)), Status::kLimitExceeded);
  enter_ranks(exclude_ranks({2}), exclude_ranks({2}));
  EXPECT_EQ(collect_outcomes(), make_counts(7, Status::kLimitExceeded));
  expect_fence_success(all_ranks_);
  expect_values(all_ranks_, all_ranks_, 100);
}

TEST_F(FenceTest, AbandonedValuesAreVisibleOnNoNode) {
  for (const size_t size : {3000, 50'000}) {
    start_cluster({.node_count = 5}, 2, 7 * size);
    put_values(all_ranks_, 1);
    expect_fence_success(all_ranks_);
    put_values(IndexSet({0, 8}), size);
    enter_ranks(IndexSet({0, 8}), IndexSet({0, 8}));
    EXPECT_EQ(collect_outcomes(), make_counts(8, Status::kLimitExceeded));
    ASSERT_EQ(cluster_->put_value(0, "other", "value"), Status::kOk);
    expect_fence_success(all_ranks_);
    expect_values(IndexSet({1, 10}), IndexSet({0, 1}), 1);
  }
}

TEST_F(FenceTest, AbandonedBlocksDoNotCountAgainstALaterTable) {
  start_cluster({.node_count = 4}, 1, 4'000'000);
  put_values(IndexSet({0, 2}), 2'100'000);
  enter_ranks(IndexSet({0, 2}), IndexSet({0, 2}));
  EXPECT_EQ(collect_outcomes(), make_counts(2, Status::kLimitExceeded));
  // The second fence carries the blocks of the first again, which are stored only once.
  put_values(IndexSet({0, 1}), 1'000'000);
  expect_fence_success(IndexSet({0, 2}));
  expect_fence_success(all_ranks_);
  expect_values(all_ranks_, IndexSet({0, 1}), 1'000'000);
}

TEST_F(FenceTest, OneDecisionFailsAllPendingFencesOfASetWithALostRank) {
  for (int index = 0; index < 1000; ++index) enter_ranks(exclude_ranks({0, 31}), all_ranks_);
  cluster_->kill_rank(31);
  EXPECT_EQ(collect_outcomes(), make_counts(30'000, Status::kRanksLost, "31"));
  for (int index = 0; index < 1000; ++index) enter_ranks(IndexSet({0, 1}), all_ranks_);
  EXPECT_EQ(collect_outcomes(0s), make_counts(1000, Status::kRanksLost, "31"));
  cluster_->kill_rank(30);
  enter_ranks(IndexSet({0, 30}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(30, Status::kRanksLost, "30-31"));
}

TEST_F(FenceTest, TerminatingParticipantDelaysTheDecisionUntilItsExitIsReported) {
  cluster_->set_terminating(5);
  enter_ranks(all_ranks_, all_ranks_);
  EXPECT_THAT(collect_outcomes(5s), testing::IsEmpty());
  cluster_->kill_rank(5);
  EXPECT_EQ(collect_outcomes(), make_counts(32, Status::kRanksLost, "5"));
}

TEST_F(FenceTest, SmallerPutsSucceedAfterATableThatDidNotFit) {
  start_cluster({.node_count = 16}, 2, 1'000'000);
  put_values(all_ranks_, 50'000);
  enter_ranks(all_ranks_, all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(32, Status::kLimitExceeded));
  put_values(all_ranks_, 5000);
  expect_fence_success(all_ranks_);
  expect_values(all_ranks_, all_ranks_, 5000);
}

TEST_F(FenceTest, RejectsInvalidSetsAndTooManyPendingFences) {
  const IndexSet caller({0, 1});
  enter_ranks(caller, IndexSet({1, 4}));
  enter_ranks(caller, IndexSet({0, 33}));
  EXPECT_EQ(collect_outcomes(), make_counts(2, Status::kInvalidArgument));
  for (uint32_t index = 0; index <= kMaxPendingFencesPerRank; ++index) enter_ranks(caller, caller);
  EXPECT_EQ(collect_outcomes(0s), make_counts(1, Status::kLimitExceeded));
  EXPECT_EQ(collect_outcomes(60s), make_counts(kMaxPendingFencesPerRank, Status::kOk));
}

TEST_F(FenceTest, RecordsStayBoundedOverManySetsAndFailures) {
  cluster_->exit_rank(31);
  enter_ranks(IndexSet({0, 1}), IndexSet({0, 31}));
  std::mt19937 random(1);
  for (uint32_t index = 0; index < 20 * FenceCoordinator::kTrimThreshold; ++index) {
    IndexSet participants;
    while (participants.size() < 6) participants.insert(random() % 32);
    enter_ranks(participants & IndexSet({0, 31}), participants);
    ASSERT_EQ(collect_outcomes(), participants.contains(31)
                                      ? make_counts(5, Status::kRanksLost, "31")
                                      : make_counts(6, Status::kOk));
    ASSERT_LE(cluster_->get_max_record_count(), FenceCoordinator::kTrimThreshold + 8);
  }
  enter_ranks(IndexSet({1, 31}), IndexSet({0, 31}));
  EXPECT_EQ(collect_outcomes(), make_counts(31, Status::kOk));
}

TEST_F(FenceTest, ManyNewSetsDoNotDelayAnotherFencesFailure) {
  cluster_->exit_rank(31);
  enter_ranks(IndexSet({0, 1}), all_ranks_);
  std::mt19937 random(1);
  for (int index = 0; index < 4000; ++index) {
    IndexSet participants;
    while (participants.size() < 4) participants.insert(random() % 31);
    for (const Rank rank : participants.to_vector()) {
      cluster_->enter_fence(rank, participants, [](Status, const IndexSet&) {});
    }
    cluster_->run_for(100us);
  }
  EXPECT_EQ(collect_outcomes(0s), make_counts(1, Status::kRanksLost, "31"));
}

TEST_F(FenceTest, NoticeLostAtADeadRelayIsSentAgain) {
  cluster_->silence_node(0);
  cluster_->exit_rank(31);
  enter_ranks(IndexSet({4, 5}), exclude_ranks({0, 1}));
  EXPECT_THAT(collect_outcomes(), testing::IsEmpty());
  cluster_->declare_dead(IndexSet({0, 1}));
  EXPECT_EQ(collect_outcomes(), make_counts(1, Status::kRanksLost, "31"));
}

TEST_F(FenceTest, TrimRemovesBallotsOfVotesThatCameAfterTheDecision) {
  cluster_->exit_rank(9);
  cluster_->pause_node(15, 3s);
  for (uint32_t index = 0; index < FenceCoordinator::kTrimThreshold; ++index) {
    enter_ranks(exclude_ranks({9}), all_ranks_);
    cluster_->run_for(500ms);
  }
  EXPECT_EQ(collect_outcomes(2s),
            make_counts(31 * FenceCoordinator::kTrimThreshold, Status::kRanksLost, "9"));
  EXPECT_EQ(cluster_->get_max_record_count(), 0U);
}

TEST_F(FenceTest, RemovingTheJobDuringATransferDropsItsState) {
  start_cluster({.node_count = 2}, 1);
  put_values(all_ranks_, 4 * kWindowBytes);
  enter_ranks(all_ranks_, all_ranks_);
  cluster_->run_for(3ms);
  cluster_->remove_job();
  EXPECT_THAT(collect_outcomes(), testing::IsEmpty());
  EXPECT_EQ(cluster_->get_max_record_count(), 0U);
}

TEST_F(FenceTest, RootSendsFewFramesAtTheLargestNodeCount) {
  start_cluster({.node_count = kMaxNodeCount, .radix = 16}, 2);
  put_values(IndexSet({0, 1}), 1000);
  expect_fence_success(all_ranks_);
  expect_values(all_ranks_, IndexSet({0, 1}), 1000);
  for (const Rank rank : exclude_ranks({0}).to_vector()) cluster_->exit_rank(rank);
  enter_ranks(IndexSet({0, 1}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(1, Status::kRanksLost, "1-32767"));
  EXPECT_LE(cluster_->get_sent_traffic(kRootNode).frame_count, 5 * 16U);
  EXPECT_LE(cluster_->get_sent_traffic(0).frame_count, 5 * 16U + 5);
}

TEST_F(FenceTest, EnteredNodesPreallocateTheTableWhileOthersAreLate) {
  constexpr size_t kValueSize = 100'000;
  put_values(all_ranks_, kValueSize);
  enter_ranks(exclude_ranks({31}), all_ranks_);
  EXPECT_TRUE(collect_outcomes().empty());
  EXPECT_GE(cluster_->get_preallocation_end_offset(0), 30 * kValueSize);
  EXPECT_EQ(cluster_->get_preallocation_end_offset(31), 0);
}

TEST_F(FenceTest, LateNodeDoesNotPreallocateTheBlocksThatItHasReceived) {
  constexpr size_t kValueSize = 100'000;
  put_values(all_ranks_, kValueSize);
  enter_ranks(exclude_ranks({31}), all_ranks_);
  EXPECT_TRUE(collect_outcomes().empty());
  enter_ranks(IndexSet::from_indexes({31}), all_ranks_);
  EXPECT_EQ(collect_outcomes(), make_counts(32, Status::kOk));
  EXPECT_LE(cluster_->get_preallocation_end_offset(31),
            JobStore::get_fixed_bytes(32) + 32 * kValueSize);
}

TEST_F(FenceTest, OneLargeContributionCausesBoundedPreallocationOnItsNodeOnly) {
  start_cluster({.node_count = 32}, 1, size_t{1} << 30);
  put_values(IndexSet({0, 1}), size_t{3} << 20);
  enter_ranks(all_ranks_, all_ranks_);
  EXPECT_EQ(collect_outcomes(5s), make_counts(32, Status::kOk));
  EXPECT_LE(cluster_->get_preallocation_end_offset(0), size_t{70} << 20);
  EXPECT_EQ(cluster_->get_preallocation_end_offset(1), 0);
}

}  // namespace
}  // namespace banyan::test
