// Order, outcomes and faults. Flow control is in message_flow_control_test.cpp.
#include <gtest/gtest.h>

#include <random>

#include "support/messaging_cluster.hpp"
#include "wire/messaging_generated.h"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

// A route with one relay (in base 3: 000, 002, 202), for clusters with one rank per node.
constexpr NodeIndex kSource = 0;
constexpr NodeIndex kRelay = 2;
constexpr NodeIndex kDestination = 20;

void queue_messages(MessagingCluster& cluster, Rank source, Rank destination, uint32_t count,
                    uint32_t size) {
  for (uint32_t index = 0; index < count; ++index) {
    cluster.get_rank(source).queue_send(destination, size);
    cluster.get_rank(destination).queue_receive(source);
  }
}

TEST(Messenger, DeliversEverySizeToSelfLocalAndRemoteRanks) {
  MessagingCluster cluster({.node_count = 8}, 2);
  for (const Rank destination : {6, 7, 15}) {
    for (const uint32_t size : {0, 1, 65535, 65536, 65537, 16 << 20, 0}) {
      queue_messages(cluster, 6, destination, 1, size);
    }
    cluster.run_for(10s);
    EXPECT_EQ(cluster.get_rank(6).get_outgoing(destination).delivered_count, 7);
    EXPECT_EQ(cluster.get_rank(destination).get_incoming(6).complete_count, 7);
  }
}

TEST(Messenger, RejectsInvalidFragments) {
  MessagingCluster cluster({.node_count = 2}, 64);
  const std::vector<uint8_t> bytes(kMaxFragmentSize + 1);
  const auto send_fragment = [&](FragmentHeader header, size_t size) {
    return cluster.get_messenger(0).send_fragment(MessagingCluster::kJobId, 0, header,
                                                  ByteSpan(bytes).first(size));
  };
  EXPECT_FALSE(send_fragment({.peer = 128}, 0));
  EXPECT_FALSE(send_fragment({.message_size = kMaxMessageSize + 1}, 1));
  EXPECT_FALSE(send_fragment({.message_size = 1 << 20}, kMaxFragmentSize + 1));
  EXPECT_FALSE(send_fragment({.message_size = 4}, 5));
  EXPECT_FALSE(send_fragment({.message_size = 4}, 0));
  EXPECT_FALSE(send_fragment({.message_size = 4, .offset = 2}, 2));
  EXPECT_TRUE(send_fragment({.message_size = 4}, 2));
  EXPECT_FALSE(send_fragment({.message_size = 9, .offset = 2}, 7));
  const FragmentHeader full{.peer = 64, .message_size = kMaxFragmentSize};
  EXPECT_TRUE(send_fragment(full, kMaxFragmentSize));
  EXPECT_TRUE(send_fragment(full, kMaxFragmentSize));
  EXPECT_FALSE(send_fragment(full, kMaxFragmentSize)) << "the destination's window is full";
}

TEST(Messenger, DropsAPacketWhoseOriginIsItsDestination) {
  MessagingCluster cluster({.node_count = 2}, 1);
  wire::PacketBatchT batch;
  batch.packets.emplace_back(1, 0, 0, 0, /*origin=*/1, /*destination=*/1, 0, wire::Lane::Express);
  cluster.get_mesh(0).send_frame(1, Channel::kMessage, make_frame(batch));
  cluster.run_for(1s);
  queue_messages(cluster, 0, 1, 1, 64);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_rank(1).get_incoming(0).complete_count, 1);
}

TEST(Messenger, PauseAndBypassResendNothing) {
  MessagingCluster cluster({.node_count = kDestination + 1}, 1);
  queue_messages(cluster, kSource, kDestination, 2000, 5000);
  cluster.run_for(5ms);
  cluster.pause_node(kRelay, 3s);
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.get_rank(kSource).is_flushed());
  const uint64_t frame_count = cluster.get_sent_traffic(kSource).frame_count;
  cluster.set_bypassed_nodes(IndexSet::from_indexes({kRelay}));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_sent_traffic(kSource).frame_count, frame_count);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_rank(kSource).get_outgoing(kDestination).delivered_count, 2000);
  EXPECT_EQ(cluster.get_resent_message_count(), 0);
}

TEST(Messenger, RelayDeathResendsOnlyOnItsRoutes) {
  MessagingCluster cluster({.node_count = kDestination + 1}, 1);
  queue_messages(cluster, kSource, kDestination, 2000, 5000);
  queue_messages(cluster, 1, 0, 20000, 5000);
  cluster.run_for(5ms);
  cluster.silence_node(kRelay);
  cluster.declare_node_dead(kRelay);
  cluster.run_for(25ms);
  ASSERT_FALSE(cluster.get_rank(1).is_flushed());
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_rank(kSource).get_outgoing(kDestination).delivered_count, 2000);
  EXPECT_EQ(cluster.get_rank(1).get_outgoing(0).delivered_count, 20000);
  EXPECT_GT(cluster.get_messenger(kSource).get_resent_message_count(), 0);
  EXPECT_EQ(cluster.get_messenger(1).get_resent_message_count(), 0);
}

TEST(Messenger, MessagesOfOnePairKeepTheirOrderAcrossLanes) {
  MessagingCluster cluster({.node_count = kDestination + 1}, 1);
  std::mt19937 random(1);
  for (int index = 0; index < 2000; ++index) {
    queue_messages(cluster, kSource, kDestination, 1, random() % 4 == 0 ? 20000 : 64);
    cluster.run_for(Duration(random() % 5000));
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_rank(kDestination).get_incoming(kSource).complete_count, 2000);
}

TEST(Messenger, EndOfASourceFollowsItsLastLargeMessage) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    MessagingCluster cluster({.node_count = 2, .seed = seed}, 1);
    cluster.get_rank(1).queue_receive(0);
    cluster.run_for(1s);
    cluster.get_rank(0).queue_send(1, 20000);
    cluster.run_for(150us);
    cluster.exit_rank(0);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_rank(1).get_incoming(0).complete_count, 1) << "seed " << seed;
    EXPECT_TRUE(cluster.get_rank(1).get_incoming(0).has_ended);
  }
}

TEST(Messenger, ExitFailsBlockedAndLaterSendsAndEndsReceives) {
  MessagingCluster cluster({.node_count = 4}, 1);
  cluster.get_rank(3).set_sleeping(true);
  queue_messages(cluster, 0, 3, 30, 1 << 20);
  cluster.get_rank(1).queue_receive(3);
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.get_rank(0).has_written_all_sends());
  cluster.exit_rank(3);
  cluster.get_rank(2).queue_send(3, 1);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_rank(0).is_flushed());
  EXPECT_TRUE(cluster.get_rank(0).get_outgoing(3).is_lost);
  EXPECT_TRUE(cluster.get_rank(1).get_incoming(3).has_ended);
  EXPECT_TRUE(cluster.get_rank(2).get_outgoing(3).is_lost);
  EXPECT_EQ(cluster.get_rank(2).get_outgoing(3).delivered_count, 0);
}

TEST(Messenger, DeliveredMessagesOutliveTheirSourceNode) {
  MessagingCluster cluster({.node_count = 2}, 1);
  cluster.get_rank(1).set_sleeping(true);
  queue_messages(cluster, 0, 1, 1000, 20000);
  cluster.run_for(1s);
  const uint32_t delivered_count = cluster.get_rank(0).get_outgoing(1).delivered_count;
  ASSERT_GT(delivered_count, cluster.get_rank(1).get_incoming(0).complete_count);
  cluster.declare_node_dead(0);
  cluster.run_for(1s);
  cluster.get_rank(1).set_sleeping(false);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_rank(1).get_incoming(0).complete_count, delivered_count);
  EXPECT_TRUE(cluster.get_rank(1).get_incoming(0).has_ended);
}

TEST(Messenger, RejectsMessagesThatARelayHeldUntilAfterTheDeath) {
  for (const bool is_node_death : {false, true}) {
    MessagingCluster cluster({.node_count = kDestination + 1}, 1);
    cluster.pause_node(kRelay, 1s);
    cluster.get_rank(kSource).queue_send(kDestination, 10);
    cluster.run_for(100ms);
    is_node_death ? cluster.declare_node_dead(kSource) : cluster.kill_rank(kSource);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_rank(kDestination).get_incoming(kSource).complete_count, 0);
  }
}

// Skewed traffic with receives in random order, while nodes pause and die and ranks end.
class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed)
      : random_(seed),
        ranks_per_node_(seed % 2 == 0 ? 64 : 2),
        cluster_({.node_count = kNodeCount, .radix = 2 + draw_index(3), .seed = seed},
                 ranks_per_node_, size_t{1} << (10 + draw_index(14))) {
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      ranks_.insert(ranks_.end(), {node * ranks_per_node_, node * ranks_per_node_ + 1});
    }
    std::ranges::shuffle(ranks_, random_);
  }

  void run_rounds() {
    for (int round = 0; round < 8; ++round) {
      queue_traffic();
      cluster_.run_for(Duration(draw_index(30000)));
      inject_fault();
    }
    cluster_.run_for(10min);
  }

  // Receives in random order can wait in a cycle for messages that blocked senders have not
  // written. No other wait may remain: only a full backlog holds data back, and never from a
  // receive.
  void check_remaining_waits() {
    for (const Rank rank : ranks_) {
      if (ended_ranks_.contains(rank)) continue;
      SimulatedMessageRank& survivor = cluster_.get_rank(rank);
      if (!survivor.has_finished_receives()) {
        const Rank source = survivor.get_awaited_source();
        ASSERT_FALSE(ended_ranks_.contains(source)) << "rank " << rank;
        ASSERT_EQ(cluster_.get_rank(source).get_outgoing(rank).pending_cost, 0) << "rank " << rank;
      }
      for (const Rank peer : ranks_) {
        if (survivor.get_outgoing(peer).pending_cost == 0) continue;
        ASSERT_TRUE(!ended_ranks_.contains(peer) && cluster_.get_rank(peer).is_paused())
            << "rank " << rank << ", destination " << peer;
      }
    }
  }

  void remove_backlog_limits() {
    for (const Rank rank : ranks_) cluster_.get_rank(rank).remove_backlog_limit();
    cluster_.run_for(10min);
  }

  void check_results() {
    if (!has_dead_node_) {
      ASSERT_EQ(cluster_.get_resent_message_count(), 0);
    }
    for (const Rank rank : ranks_) {
      if (ended_ranks_.contains(rank)) continue;
      SimulatedMessageRank& survivor = cluster_.get_rank(rank);
      ASSERT_TRUE(survivor.is_flushed()) << "rank " << rank;
      ASSERT_TRUE(survivor.has_finished_receives()) << "rank " << rank;
      for (const Rank peer : ranks_) {
        ASSERT_GE(survivor.get_incoming(peer).complete_count,
                  cluster_.get_rank(peer).get_outgoing(rank).delivered_count);
        const auto& outgoing = survivor.get_outgoing(peer);
        ASSERT_TRUE(outgoing.is_lost ? ended_ranks_.contains(peer)
                                     : outgoing.delivered_count == outgoing.submitted_count);
        ASSERT_TRUE(!survivor.get_incoming(peer).has_ended || ended_ranks_.contains(peer));
      }
    }
  }

 private:
  static constexpr uint32_t kNodeCount = 12;

  uint32_t draw_index(size_t count) { return random_() % count; }
  Rank draw_skewed_rank() {
    return ranks_[draw_index(1 + draw_index(1 + draw_index(ranks_.size())))];
  }

  void queue_traffic() {
    std::vector<std::pair<Rank, Rank>> pairs;
    for (int index = 0; index < 100; ++index) {
      pairs.emplace_back(ranks_[draw_index(ranks_.size())], draw_skewed_rank());
      cluster_.get_rank(pairs.back().first)
          .queue_send(pairs.back().second, draw_index(size_t{1} << draw_index(21)));
    }
    std::ranges::shuffle(pairs, random_);
    for (const auto& [source, destination] : pairs) {
      cluster_.get_rank(destination).queue_receive(source);
    }
  }

  void inject_fault() {
    const Rank rank = ranks_[draw_index(ranks_.size())];
    const NodeIndex node = rank / ranks_per_node_;
    if (ended_ranks_.contains(rank)) return;
    switch (draw_index(6)) {
      case 0:
        cluster_.pause_node(kRootNode, Duration(draw_index(100000)));
        break;
      case 1:
        cluster_.set_bypassed_nodes(IndexSet::from_indexes({node}));
        cluster_.pause_node(node, Duration(draw_index(100000)));
        break;
      case 2:
        ended_ranks_.insert(rank);
        cluster_.exit_rank(rank);
        break;
      case 3:
        ended_ranks_.insert(rank);
        cluster_.kill_rank(rank);
        break;
      default:
        has_dead_node_ = true;
        ended_ranks_.insert({node * ranks_per_node_, (node + 1) * ranks_per_node_});
        if (draw_index(4) > 0) cluster_.silence_node(node);
        cluster_.run_for(Duration(draw_index(50000)));
        cluster_.declare_node_dead(node);
        break;
    }
  }

  std::mt19937_64 random_;
  uint32_t ranks_per_node_;
  MessagingCluster cluster_;
  std::vector<Rank> ranks_;  // those with traffic, busiest first
  IndexSet ended_ranks_;
  bool has_dead_node_ = false;
};

TEST(Messenger, KeepsItsPromisesInRandomSchedules) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomSchedule schedule(seed);
    ASSERT_NO_THROW(schedule.run_rounds());
    schedule.check_remaining_waits();
    ASSERT_NO_THROW(schedule.remove_backlog_limits());
    schedule.check_results();
  }
}

}  // namespace
}  // namespace banyan::test
