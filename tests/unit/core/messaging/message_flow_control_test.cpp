#include <gtest/gtest.h>

#include <random>

#include "core/messaging/routes.hpp"
#include "support/messaging_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = 1 << 20;

void expect_heap_below(MessagingCluster& cluster, NodeIndex node, size_t limit_bytes) {
  const size_t heap_bytes = cluster.destroy_daemon(node);
  testing::Test::RecordProperty("heap_bytes_" + std::to_string(node), std::to_string(heap_bytes));
  EXPECT_LT(heap_bytes, limit_bytes) << "node " << node;
}

void queue_incast(MessagingCluster& cluster, uint32_t rank_count, uint32_t size) {
  for (Rank source = 1; source < rank_count; ++source) {
    cluster.get_rank(source).queue_send(0, size);
    cluster.get_rank(0).queue_receive(source);
  }
}

TEST(MessageFlowControl, IncastOf128000RanksIsReceivedInRankOrder) {
  MessagingCluster cluster({.node_count = 2000, .radix = 16}, 64);
  queue_incast(cluster, 128000, 2048);
  // The first message that rank 0 needs is sent after the others have taken all credit.
  cluster.get_rank(1).set_sleeping(true);
  cluster.run_for(10s);
  ASSERT_GE(cluster.get_rank(0).get_peak_backlog_cost(), kRankBacklogLimit);
  cluster.get_rank(1).set_sleeping(false);
  int elapsed_s = 0;
  for (; elapsed_s < 60 && !cluster.get_rank(0).has_finished_receives(); ++elapsed_s) {
    cluster.run_for(1s);
  }
  RecordProperty("simulated_s", elapsed_s);
  RecordProperty("peak_backlog_cost", std::to_string(cluster.get_rank(0).get_peak_backlog_cost()));
  EXPECT_TRUE(cluster.get_rank(0).has_finished_receives());
  EXPECT_LT(cluster.get_rank(0).get_peak_backlog_cost(), kRankBacklogLimit + kMebibyte);
  expect_heap_below(cluster, 0, 2 * kMebibyte);
}

TEST(MessageFlowControl, IncastToASleepingNodeIsBounded) {
  MessagingCluster cluster({.node_count = 2000, .radix = 16}, 64);
  for (Rank rank = 0; rank < 64; ++rank) cluster.get_rank(rank).set_sleeping(true);
  for (Rank source = 64; source < 128000; ++source) {
    cluster.get_rank(source).queue_send(source % 64, 1000);
  }
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.get_rank(127999).has_written_all_sends());
  expect_heap_below(cluster, 0, 32 * kMebibyte);
  expect_heap_below(cluster, kRootNode, 4 * kMebibyte);
}

// With 16 ranks per node, the grants of rank 0 are a small part of all eager credit.
TEST(MessageFlowControl, EveryNodeUsesItsEagerCreditAgainAfterABacklog) {
  constexpr uint32_t kNodeCount = 64;
  constexpr uint32_t kRanksPerNode = 16;
  constexpr uint32_t kMessageCount = 2000;
  MessagingCluster cluster({.node_count = kNodeCount, .radix = 8}, kRanksPerNode);
  SimulatedMessageRank& receiver = cluster.get_rank(0);
  receiver.remove_backlog_limit();
  receiver.set_sleeping(true);
  // Nodes 0 and 1 have a larger eager allowance.
  for (NodeIndex node = 2; node < kNodeCount; ++node) {
    for (uint32_t index = 0; index < kMessageCount; ++index) {
      cluster.get_rank(node * kRanksPerNode).queue_send(0, 1000);
    }
  }
  cluster.run_for(1s);
  receiver.set_sleeping(false);
  cluster.run_for(500ms);  // grants alone need 1.7 s
  for (NodeIndex node = 2; node < kNodeCount; ++node) {
    EXPECT_EQ(receiver.get_incoming(node * kRanksPerNode).complete_count, kMessageCount)
        << "node " << node;
  }
}

TEST(MessageFlowControl, LargeMessagesCompleteWhenPartialOnesFillTheBacklog) {
  MessagingCluster cluster({.node_count = 8}, 2);
  queue_incast(cluster, 16, kMaxMessageSize);
  cluster.run_for(5min);
  EXPECT_TRUE(cluster.get_rank(0).has_finished_receives());
  EXPECT_LT(cluster.get_rank(0).get_peak_backlog_cost(), kRankBacklogLimit + 20 * kMebibyte);
}

TEST(MessageFlowControl, SleepingReceiverBlocksOnlyItsSenders) {
  MessagingCluster cluster({.node_count = 2}, 64);
  cluster.get_rank(64).set_sleeping(true);
  for (Rank source = 0; source < 63; ++source) {
    cluster.get_rank(source).queue_send(64, kMebibyte);
    cluster.get_rank(64).queue_receive(source);
  }
  cluster.run_for(1min);
  cluster.get_rank(63).queue_send(65, 4 * kMebibyte);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_rank(63).get_outgoing(65).delivered_count, 1);
  EXPECT_FALSE(cluster.get_rank(0).has_written_all_sends());
  cluster.get_rank(64).set_sleeping(false);
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.get_rank(64).has_finished_receives());
}

TEST(MessageFlowControl, SixtyFourLargeTransfersAreBoundedAtBothEnds) {
  MessagingCluster cluster({.node_count = 2}, 64);
  for (Rank source = 0; source < 64; ++source) {
    cluster.get_rank(source).queue_send(64 + source, kMaxMessageSize);
    cluster.get_rank(64 + source).set_sleeping(true);
  }
  cluster.run_for(1min);
  EXPECT_FALSE(cluster.get_rank(0).has_written_all_sends());
  expect_heap_below(cluster, 0, 16 * kMebibyte);
  expect_heap_below(cluster, 1, 16 * kMebibyte);
}

TEST(MessageFlowControl, GrantsOfADeadNodeReturnToThePool) {
  MessagingCluster cluster({.node_count = 3, .radix = 3}, 64);
  cluster.get_rank(0).set_sleeping(true);
  for (Rank source = 64; source < 128; ++source) cluster.get_rank(source).queue_send(0, kMebibyte);
  cluster.run_for(1s);
  cluster.silence_node(1);
  cluster.get_rank(0).set_sleeping(false);
  cluster.run_for(1s);
  for (Rank source = 128; source < 192; ++source) cluster.get_rank(source).queue_send(0, 100000);
  cluster.declare_node_dead(1);
  cluster.run_for(10s);
  for (Rank source = 128; source < 192; ++source) {
    ASSERT_EQ(cluster.get_rank(source).get_outgoing(0).delivered_count, 1);
  }
}

TEST(MessageFlowControl, SilentNextHopDoesNotGrowARelay) {
  MessagingCluster cluster({.node_count = 64}, 1);
  const messaging::Routes routes(64, 2, messaging::Lane::Bulk);
  cluster.silence_node(32);
  for (Rank source = 0; source < 64; ++source) {
    for (Rank destination = 0; destination < 64; ++destination) {
      const auto route = routes.get_route(source, destination);
      if (std::ranges::count(route, 32) > 0) {
        cluster.get_rank(source).queue_send(destination, 100000);
      }
    }
  }
  cluster.run_for(5s);
  for (NodeIndex node = 0; node < 64; ++node) {
    EXPECT_LT(cluster.get_sent_traffic(node).byte_count, 2 * kMebibyte);
  }
  for (NodeIndex node = 0; node < 64; ++node) expect_heap_below(cluster, node, 2 * kMebibyte);
}

TEST(MessageFlowControl, AllToAllCompletesWhileARunOfRelaysDies) {
  constexpr uint32_t kNodeCount = 40;
  const IndexRange dead_nodes{12, 22};
  MessagingCluster cluster({.node_count = kNodeCount}, 1);
  for (Rank source = 0; source < kNodeCount; ++source) {
    for (Rank offset = 0; offset < kNodeCount; ++offset) {
      cluster.get_rank(source).queue_send((source + offset) % kNodeCount, 200000);
    }
  }
  for (NodeIndex node = dead_nodes.first; node < dead_nodes.end; ++node) {
    cluster.run_for(1ms);
    cluster.silence_node(node);
    cluster.declare_node_dead(node);
  }
  cluster.run_for(1s);
  const auto survivors = (IndexSet({0, kNodeCount}) - IndexSet(dead_nodes)).to_vector();
  for (const Rank source : survivors) {
    for (const Rank destination : survivors) {
      ASSERT_EQ(cluster.get_rank(source).get_outgoing(destination).delivered_count, 1);
    }
  }
  EXPECT_GT(cluster.get_resent_message_count(), 0);
}

// Node 16 sends to sleeping ranks, its own ranks sleep, and it relays towards silent nodes.
TEST(MessageFlowControl, AllBudgetsOfOneDaemonSaturateWithinTheBound) {
  constexpr NodeIndex kNode = 16;
  for (const uint32_t ranks_per_node : {4, 64, 1024}) {
    MessagingCluster cluster({.node_count = 33}, ranks_per_node);
    const auto queue_node_sends = [&](NodeIndex source, NodeIndex destination) {
      for (Rank index = 0; index < ranks_per_node; ++index) {
        cluster.get_rank(source * ranks_per_node + index)
            .queue_send(destination * ranks_per_node + index, kMaxMessageSize);
      }
    };
    for (const NodeIndex node : {0, 17}) cluster.silence_node(node);
    for (Rank index = 0; index < ranks_per_node; ++index) {
      // Two destinations, so that the total window fills.
      const uint32_t size = 7 * kMebibyte / ranks_per_node;
      cluster.get_rank(kNode * ranks_per_node + index).queue_send(index, size);
    }
    queue_node_sends(kNode, 17);
    cluster.run_for(1s);
    for (Rank index = 0; index < ranks_per_node; ++index) {
      cluster.get_rank(kNode * ranks_per_node + index).set_sleeping(true);
    }
    for (NodeIndex node = 1; node < 33; ++node) {
      if (node == kNode || node == 17) continue;
      cluster.get_rank(node * ranks_per_node).queue_send(0, kMebibyte / 4);
      queue_node_sends(node, kNode);
    }
    cluster.run_for(1min);
    const size_t heap_bytes = cluster.destroy_daemon(kNode);
    RecordProperty("heap_bytes_" + std::to_string(ranks_per_node), std::to_string(heap_bytes));
    EXPECT_LT(heap_bytes, 44 * kMebibyte) << ranks_per_node << " ranks per node";
  }
}

TEST(MessageFlowControl, BusyLinksBatchAndIdleLinksDoNotWait) {
  constexpr uint32_t kNodeCount = 16;
  constexpr uint32_t kRoundCount = 2000;
  MessagingCluster cluster({.node_count = kNodeCount, .radix = 8}, 1);
  for (uint32_t round = 0; round < kRoundCount; ++round) {
    for (Rank peer = 1; peer < kNodeCount; ++peer) {
      cluster.get_rank(0).queue_send(peer, 64);
      cluster.get_rank(peer).queue_send(0, 64);
    }
    cluster.run_for(200us);
  }
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_rank(0).is_flushed());
  const uint64_t frame_count = cluster.get_sent_traffic(0).frame_count;
  EXPECT_LT(frame_count, kRoundCount * kNodeCount / 10);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_sent_traffic(0).frame_count, frame_count);
  cluster.get_rank(0).queue_send(1, 64);
  cluster.run_for(2500us);  // one hop takes at most 2 ms
  EXPECT_EQ(cluster.get_rank(1).get_incoming(0).complete_count, kRoundCount + 1);
}

void queue_all_to_all(MessagingCluster& cluster, const IndexSet& ranks, uint32_t message_count,
                      uint32_t size) {
  for (const Rank source : ranks.to_vector()) {
    for (uint32_t index = 0; index < message_count; ++index) {
      for (const Rank peer : ranks.to_vector()) cluster.get_rank(source).queue_send(peer, size);
    }
  }
}

// In a 5 x 5 grid, node 1 relays from node 0 to node 6.
TEST(MessageFlowControl, BacklogToAllNodesBypassesRelaysAndKeepsTheOrder) {
  const IndexSet ranks = IndexSet({0, 25}) - IndexSet::from_indexes({1});
  MessagingCluster cluster({.node_count = 25, .radix = 8}, 1);
  cluster.pause_node(1, 3s);
  cluster.get_rank(0).queue_send(6, 64);
  cluster.run_for(1s);
  queue_all_to_all(cluster, ranks, 30, 1000);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_rank(11).get_incoming(0).complete_count, 30);
  EXPECT_EQ(cluster.get_rank(6).get_incoming(0).complete_count, 0);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_rank(6).get_incoming(0).complete_count, 31);
  EXPECT_EQ(cluster.get_resent_message_count(), 0);
}

TEST(MessageFlowControl, ChangingRoutesDeliverEverythingWhileRelaysDie) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    std::mt19937_64 random(seed);
    MessagingCluster cluster({.node_count = 20, .radix = 8, .seed = seed}, 1);
    IndexSet survivors({0, 20});
    uint32_t sent_count = 0;
    for (int round = 0; round < 12; ++round) {
      const uint32_t message_count = 1 + random() % 8;
      queue_all_to_all(cluster, survivors, message_count,
                       random() % (round % 2 == 0 ? 100 : 12000));
      sent_count += message_count;
      const NodeIndex node = survivors.to_vector()[random() % survivors.size()];
      if (round % 4 == 1) cluster.silence_node(node);
      cluster.run_for(Duration(random() % 20000));
      if (round % 4 != 1) continue;
      cluster.declare_node_dead(node);
      survivors = survivors - IndexSet::from_indexes({node});
    }
    cluster.run_for(1s);
    for (const Rank source : survivors.to_vector()) {
      for (const Rank peer : survivors.to_vector()) {
        ASSERT_EQ(cluster.get_rank(source).get_outgoing(peer).delivered_count, sent_count);
        ASSERT_EQ(cluster.get_rank(peer).get_incoming(source).complete_count, sent_count);
      }
    }
  }
}

// With direct bulk links the eager allowance is largest.
TEST(MessageFlowControl, SixtyFourNodesSaturateOneDaemonWithinTheBound) {
  MessagingCluster cluster({.node_count = 64, .radix = 8}, 64);
  for (const NodeIndex node : {62, 63}) {
    cluster.silence_node(node);
    for (Rank index = 0; index < 64; ++index) {
      cluster.get_rank(64 + index).queue_send(node * 64 + index, 130000);
    }
  }
  cluster.run_for(1s);
  for (Rank rank = 64; rank < 128; ++rank) cluster.get_rank(rank).set_sleeping(true);
  for (Rank source = 0; source < 62 * 64; ++source) {
    for (int index = 0; index < 20; ++index) {
      cluster.get_rank(source).queue_send(64 + source % 64, 1000);
    }
  }
  cluster.run_for(1min);
  expect_heap_below(cluster, 1, 48 * kMebibyte);
}

TEST(MessageFlowControl, SmallMessageOvertakesALargeOneOnTheSameRoute) {
  MessagingCluster cluster({.node_count = 8}, 2);
  const auto& large = cluster.get_rank(14).get_incoming(6);
  const auto& small = cluster.get_rank(15).get_incoming(7);
  const auto run_until = [&](const auto& condition) {
    for (int step = 0; step < 10000 && !condition(); ++step) cluster.run_for(10us);
    return condition();
  };
  cluster.get_rank(6).queue_send(14, kMaxMessageSize);
  ASSERT_TRUE(run_until([&] { return large.next_offset > 0; }));
  cluster.get_rank(7).queue_send(15, 64);
  ASSERT_TRUE(run_until([&] { return small.complete_count == 1; }));
  EXPECT_EQ(large.complete_count, 0);
}

}  // namespace
}  // namespace banyan::test
