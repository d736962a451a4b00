// Receives from any source while delivery is paused.
#include <gtest/gtest.h>

#include "support/messaging_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMebibyte = 1 << 20;

void queue_any_receives(MessagingCluster& cluster, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    cluster.get_rank(0).queue_receive(SimulatedMessageRank::kAnySource);
  }
}

void queue_large_sends(MessagingCluster& cluster, IndexRange sources, uint32_t count) {
  for (Rank source = sources.first; source < sources.end; ++source) {
    for (uint32_t index = 0; index < count; ++index) {
      cluster.get_rank(source).queue_send(0, 16 * kMebibyte);
    }
  }
}

TEST(MessageAnySource, SourcesAreServedInTurnWithABoundedBacklog) {
  for (const auto& [node_count, ranks_per_node] : {std::pair(13U, 1U), std::pair(2U, 8U)}) {
    MessagingCluster cluster({.node_count = node_count}, ranks_per_node);
    const uint32_t rank_count = node_count * ranks_per_node;
    queue_large_sends(cluster, {1, rank_count}, 10);
    queue_any_receives(cluster, 2 * rank_count);
    cluster.run_for(1min);
    SimulatedMessageRank& receiver = cluster.get_rank(0);
    EXPECT_TRUE(receiver.has_finished_receives());
    for (Rank source = 1; source < rank_count; ++source) {
      EXPECT_GE(receiver.get_incoming(source).complete_count, 1) << "source " << source;
    }
    EXPECT_LT(receiver.get_peak_backlog_cost(), kRankReadAheadLimit + 20 * kMebibyte);
  }
}

TEST(MessageAnySource, StalledAndDeadSourcesBlockNoOther) {
  MessagingCluster cluster({.node_count = 12}, 1);
  queue_large_sends(cluster, {1, 12}, 1);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_rank(0).is_paused());
  for (Rank source = 1; source < 9; ++source) cluster.get_rank(source).set_sleeping(true);
  cluster.kill_rank(3);
  cluster.declare_node_dead(5);
  queue_any_receives(cluster, 11);
  cluster.run_for(20s);
  for (Rank source = 9; source < 12; ++source) {
    EXPECT_EQ(cluster.get_rank(0).get_incoming(source).complete_count, 1) << "source " << source;
  }
  cluster.get_rank(1).set_sleeping(false);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_rank(0).get_incoming(1).complete_count, 1);
}

TEST(MessageAnySource, EveryDeliveredMessageIsPushedOrAnnounced) {
  MessagingCluster cluster({.node_count = 2}, 64);
  SimulatedMessageRank& receiver = cluster.get_rank(0);
  receiver.set_sleeping(true);
  for (Rank source = 1; source < 128; ++source) cluster.get_rank(source).queue_send(0, 16000);
  cluster.run_for(1s);
  uint32_t announced_count = 0;
  for (Rank source = 1; source < 128; ++source) {
    const SimulatedMessageRank::Incoming& incoming = receiver.get_incoming(source);
    const uint32_t waiting_count = incoming.has_message_in_daemon ? 1 : 0;
    EXPECT_EQ(incoming.complete_count + waiting_count,
              cluster.get_rank(source).get_outgoing(0).delivered_count);
    announced_count += waiting_count;
  }
  EXPECT_GT(announced_count, 100);
}

}  // namespace
}  // namespace banyan::test
