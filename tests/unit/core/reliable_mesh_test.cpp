#include "core/mesh/reliable_mesh.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "support/simulated_network.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

struct TestPayload {
  uint64_t sequence;
  uint64_t view_epoch;
  uint32_t dead_node_count;
  Channel channel;
};

// Checks the Mesh contract on every delivery. The root is the last process.
class Cluster {
 public:
  explicit Cluster(uint32_t node_count, uint64_t seed = 1) : network(seed), root(node_count) {
    for (uint32_t node = 0; node < node_count; ++node) {
      entries.push_back(network.add_process().get_node_entry());
    }
    const auto table =
        std::make_shared<NodeTable>(2, network.add_process().get_node_entry(), entries);
    for (ProcessIndex index = 0; index <= root; ++index) {
      SimulatedProcess& process = network.get_process(index);
      auto& mesh = meshes.emplace_back(process, process.get_transport(SimulatedService::kMesh),
                                       table, get_node(index));
      mesh.get_dispatcher().add_handler<wire::Endpoint>(
          [this, index](const Sender& sender, const wire::Endpoint& /*header*/,
                        const Frame& frame) { check_delivery(index, sender, frame); });
      mesh.set_fenced_out_handler([this, index] { fenced_out_nodes.insert(index); });
    }
  }

  NodeIndex get_node(ProcessIndex index) const { return index == root ? kRootNode : index; }

  void send_frames(ProcessIndex source, ProcessIndex destination, uint64_t frame_count = 1,
                   Channel channel = Channel::kControl) {
    const View& view = meshes[source].get_view();
    Stream& stream = streams_[{get_node(source), get_node(destination), channel}];
    for (uint64_t index = 0; index < frame_count; ++index) {
      const TestPayload payload{stream.sent_count++, view.epoch, view.dead_nodes.size(), channel};
      const ByteSpan bytes(reinterpret_cast<const uint8_t*>(&payload), sizeof payload);
      meshes[source].send_frame(get_node(destination), channel,
                                make_frame(wire::EndpointT{}, Bytes::copy_from(bytes)));
    }
  }

  uint64_t count_undelivered_frames(const IndexSet& dead_nodes = {}) const {
    uint64_t frame_count = 0;
    for (const auto& [key, stream] : streams_) {
      const auto [source, destination, channel] = key;
      if (dead_nodes.contains(source) || dead_nodes.contains(destination)) continue;
      frame_count += stream.sent_count - stream.received_count;
    }
    return frame_count;
  }

  bool deliver_within(Duration duration) {
    network.run_for(duration);
    return count_undelivered_frames() == 0;
  }

  uint64_t sum_counter(uint64_t ProcessCounters::*counter) {
    uint64_t sum = 0;
    for (ProcessIndex index = 0; index <= root; ++index) {
      sum += network.get_process(index).get_counters().*counter;
    }
    return sum;
  }

  SimulatedNetwork network;
  ProcessIndex root;
  std::vector<NodeEntry> entries;
  std::deque<ReliableMesh> meshes;
  IndexSet fenced_out_nodes;

 private:
  struct Stream {
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
  };

  void check_delivery(ProcessIndex index, const Sender& sender, const Frame& frame) {
    TestPayload payload{};
    ASSERT_EQ(frame.payload.size(), sizeof payload);
    std::memcpy(&payload, frame.payload.data(), sizeof payload);
    Stream& stream = streams_[{sender.node, get_node(index), payload.channel}];
    ASSERT_EQ(payload.sequence, stream.received_count++);
    EXPECT_EQ(sender.view_epoch, payload.view_epoch);
    EXPECT_EQ(sender.dead_node_count, payload.dead_node_count);
    EXPECT_GE(meshes[index].get_view().epoch, payload.view_epoch);
    EXPECT_FALSE(meshes[index].get_view().dead_nodes.contains(sender.node));
  }

  std::map<std::tuple<NodeIndex, NodeIndex, Channel>, Stream> streams_;
};

View make_view(uint64_t epoch, std::initializer_list<uint32_t> dead_nodes) {
  return {epoch, IndexSet::from_indexes(dead_nodes), {}};
}

TEST(ReliableMeshTest, FirstFrameWaitsOnlyForTheHandshake) {
  Cluster cluster(2);
  cluster.network.get_conditions() = {.delay = 10ms, .jitter = {}};
  cluster.send_frames(0, 1);
  cluster.send_frames(1, 0);
  EXPECT_TRUE(cluster.deliver_within(51ms));
}

TEST(ReliableMeshTest, RedialEndsTheBackoffAfterAnOutage) {
  for (Duration outage = 700ms; outage < 4s; outage += 100ms) {
    Cluster cluster(2);
    cluster.send_frames(0, 1);
    ASSERT_TRUE(cluster.deliver_within(1s));
    cluster.network.block_all();
    cluster.send_frames(0, 1);
    ASSERT_FALSE(cluster.deliver_within(outage));
    cluster.network.heal_partitions();
    cluster.meshes[0].redial_stalled_links();
    EXPECT_TRUE(cluster.deliver_within(10ms)) << outage / 1ms << " ms";
  }
}

TEST(ReliableMeshTest, RedialReplacesAHandshakeThatAnOutageInterruptedAtAnyStep) {
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    Cluster cluster(2);
    cluster.send_frames(0, 1);
    cluster.network.run_for(delay);
    cluster.network.block_all();
    cluster.network.run_for(3100ms);
    cluster.network.heal_partitions();
    cluster.meshes[0].redial_stalled_links();
    EXPECT_TRUE(cluster.deliver_within(10ms)) << delay.count() << " us";
  }
}

TEST(ReliableMeshTest, SuccessorThatIsAheadOfItsViewResendsNothing) {
  Cluster cluster(2);
  SimulatedProcess& process = cluster.network.add_process();
  const auto entry = std::make_shared<NodeEntry>(process.get_node_entry());
  ReliableMesh successor(process, process.get_transport(SimulatedService::kMesh),
                         cluster.meshes[0].get_node_table().replace_root(*entry), kRootNode);
  successor.install_view({.epoch = get_first_epoch(get_next_term(0, 0)) + 1, .root = entry});
  successor.send_frame(1, Channel::kControl, make_frame(wire::LinkHandoverT{}));
  cluster.network.run_for(2s);
  EXPECT_EQ(cluster.meshes[1].get_view(), successor.get_view());
  EXPECT_EQ(successor.get_resent_frame_count(), 0);
  EXPECT_EQ(process.get_counters().links_opened, 1);
}

TEST(ReliableMeshTest, RepliesShareTheLinkAndAcknowledgementsAreRare) {
  Cluster cluster(2);
  for (uint32_t index = 0; index < 1000; ++index) {
    cluster.send_frames(index % 2, 1 - index % 2);
    ASSERT_TRUE(cluster.deliver_within(5ms));
  }
  cluster.network.run_for(60s);
  EXPECT_EQ(cluster.sum_counter(&ProcessCounters::links_opened), 1);
  EXPECT_LT(cluster.sum_counter(&ProcessCounters::frames_sent), 1060);
}

TEST(ReliableMeshTest, SharingALinkDelaysOneDirectionOnceAndResendsNothing) {
  Cluster cluster(2);
  cluster.network.get_conditions() = {.delay = 10ms, .jitter = {}};
  const auto send_both_ways = [&] {
    cluster.send_frames(0, 1, 5);
    cluster.send_frames(1, 0, 5);
  };
  send_both_ways();
  ASSERT_TRUE(cluster.deliver_within(100ms));
  for (const uint64_t expected_delayed_count : {5, 0}) {
    send_both_ways();
    cluster.meshes[0].share_link(1, Channel::kControl);
    cluster.meshes[1].share_link(0, Channel::kControl);
    send_both_ways();
    cluster.network.run_for(15ms);
    EXPECT_EQ(cluster.count_undelivered_frames(), expected_delayed_count);
    EXPECT_TRUE(cluster.deliver_within(20ms));
  }
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.sum_counter(&ProcessCounters::links_opened), 2);
  for (const ReliableMesh& mesh : cluster.meshes) EXPECT_EQ(mesh.get_resent_frame_count(), 0);
}

// A process that resumes from a pause reads its links in any order.
TEST(ReliableMeshTest, SharingALinkResendsNothingIfTheOldLinkIsReadLast) {
  Cluster cluster(2);
  cluster.network.get_conditions() = {.delay = 10ms, .jitter = {}};
  cluster.send_frames(0, 1);
  cluster.send_frames(1, 0);
  ASSERT_TRUE(cluster.deliver_within(100ms));
  cluster.network.get_conditions().delay = 3s;
  cluster.send_frames(1, 0, 2);
  cluster.meshes[1].share_link(0, Channel::kControl);
  cluster.network.run_for(100ms);
  cluster.network.get_conditions().delay = 10ms;
  cluster.send_frames(1, 0);
  EXPECT_TRUE(cluster.deliver_within(3100ms));
  EXPECT_EQ(cluster.meshes[1].get_resent_frame_count(), 0);
}

TEST(ReliableMeshTest, PauseCausesNoResendAndNoConnection) {
  Cluster cluster(8);
  cluster.send_frames(0, 1);
  ASSERT_TRUE(cluster.deliver_within(10ms));
  cluster.network.get_process(1).pause_for(3s);
  cluster.send_frames(0, 1, 100);
  cluster.send_frames(0, 1, 100, Channel::kBulk);
  EXPECT_TRUE(cluster.deliver_within(3010ms));
  cluster.network.run_for(10s);
  EXPECT_EQ(cluster.meshes[0].get_resent_frame_count(), 0);
  EXPECT_EQ(cluster.sum_counter(&ProcessCounters::links_opened), 2);
}

// After a death, frames that are unacknowledged for 0.5 s cause probes through relays.
TEST(ReliableMeshTest, PauseAfterADeathResendsNothingIfTheDirectLinkIsReadLast) {
  Cluster cluster(3);
  cluster.network.get_conditions() = {.delay = 10ms, .jitter = {}};
  for (const ProcessIndex source : {0U, cluster.root}) cluster.send_frames(source, 1);
  ASSERT_TRUE(cluster.deliver_within(1s));
  for (auto& mesh : cluster.meshes) mesh.install_view(make_view(1, {2}));
  cluster.network.get_process(1).pause_for(3s);
  cluster.network.get_conditions().delay = 3015ms;
  cluster.send_frames(0, 1, 5);
  cluster.network.run_for(1ms);
  cluster.network.get_conditions().delay = 10ms;
  EXPECT_TRUE(cluster.deliver_within(3100ms));
  EXPECT_EQ(cluster.meshes[0].get_resent_frame_count(), 0);
}

TEST(ReliableMeshTest, OpensNoLinkForAPausedPeerAfterADeath) {
  Cluster cluster(16);
  cluster.send_frames(0, 1);
  ASSERT_TRUE(cluster.deliver_within(1s));
  const uint64_t link_count = cluster.sum_counter(&ProcessCounters::links_opened);
  for (auto& mesh : cluster.meshes) mesh.install_view(make_view(1, {2}));
  cluster.network.get_process(1).pause();
  cluster.send_frames(0, 1, 5);
  cluster.network.run_for(3s);
  cluster.network.get_process(1).resume();
  EXPECT_TRUE(cluster.deliver_within(100ms));
  EXPECT_EQ(cluster.sum_counter(&ProcessCounters::links_opened), link_count);
}

TEST(ReliableMeshTest, ResendsOnlyLostFrames) {
  Cluster cluster(1);
  cluster.send_frames(0, cluster.root, 20);
  ASSERT_TRUE(cluster.deliver_within(10ms));
  cluster.network.block_all();
  cluster.send_frames(0, cluster.root, 5);
  ASSERT_FALSE(cluster.deliver_within(4s));
  cluster.network.heal_partitions();
  EXPECT_TRUE(cluster.deliver_within(4s));
  EXPECT_EQ(cluster.meshes[0].get_resent_frame_count(), 5);
}

TEST(ReliableMeshTest, DetoursAroundABlockedPathAndReturns) {
  for (const bool is_one_way : {false, true}) {
    for (const bool is_first_contact : {false, true}) {
      SCOPED_TRACE(testing::Message()
                   << "one way " << is_one_way << ", first " << is_first_contact);
      Cluster cluster(16);
      cluster.send_frames(3, cluster.root, is_first_contact ? 0 : 1);
      cluster.network.run_for(2s);
      const IndexSet root = IndexSet::from_indexes({cluster.root});
      cluster.network.block_one_way(IndexSet::from_indexes({3}), root);
      if (!is_one_way) cluster.network.block_pair(3, cluster.root);
      cluster.send_frames(3, cluster.root, 10);
      cluster.send_frames(cluster.root, 3, 10);
      ASSERT_TRUE(cluster.deliver_within(2500ms));

      const uint64_t resent_count = cluster.meshes[3].get_resent_frame_count();
      for (int step = 0; step < 2000; ++step) {
        if (step == 1000) cluster.network.heal_partitions();
        if (step == 1900) cluster.network.partition(IndexSet::from_indexes({3}), IndexSet({0, 16}));
        cluster.send_frames(3, cluster.root);
        ASSERT_TRUE(cluster.deliver_within(10ms)) << "step " << step;
      }
      EXPECT_EQ(cluster.meshes[3].get_resent_frame_count(), resent_count);
    }
  }
}

constexpr std::array kBypassingChannels{Channel::kControl, Channel::kBulk};

// Below 400 ms of `delay`, a frame that has arrived is still unacknowledged when the link stalls.
TEST(ReliableMeshTest, BypassesAStalledLinkThatTheTransportDoesNotFail) {
  for (const Channel channel : kBypassingChannels) {
    for (Duration delay = 50ms; delay < 700ms; delay += 100ms) {
      Cluster cluster(8);
      cluster.network.get_conditions().unacknowledged_timeout = 60s;
      cluster.send_frames(0, 1, 1, channel);
      ASSERT_TRUE(cluster.deliver_within(delay));
      cluster.network.block_pair(0, 1);
      cluster.send_frames(0, 1, 1, channel);
      EXPECT_TRUE(cluster.deliver_within(650ms))
          << "channel " << static_cast<int>(channel) << ", delay " << delay / 1ms << " ms";
    }
  }
}

TEST(ReliableMeshTest, LossBetweenAPairDelaysNoFrameForLong) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    const Channel channel = kBypassingChannels[seed % kBypassingChannels.size()];
    Cluster cluster(8, seed);
    cluster.send_frames(0, 1, 1, channel);
    ASSERT_TRUE(cluster.deliver_within(10ms));
    cluster.network.set_pair_loss(0, 1, std::array{0.3, 0.55, 0.8}[seed % 3]);
    for (uint32_t index = 0; index < 100; ++index) {
      const auto source = static_cast<ProcessIndex>(cluster.network.draw_integer(2));
      cluster.send_frames(source, 1 - source, 1, channel);
      for (Duration delay = 100ms; !cluster.deliver_within(100ms); delay += 100ms) {
        ASSERT_LT(delay, 1500ms) << "seed " << seed << ", frame " << index;
      }
    }
  }
}

// Stalls the link from node 0 to node 1 for 3 s, with frame_count frames queued on it.
uint64_t count_frames_resent_in_stall(uint32_t node_count, Channel channel, uint64_t frame_count) {
  Cluster cluster(node_count);
  cluster.network.get_conditions().unacknowledged_timeout = 60s;
  cluster.send_frames(0, 1, 1, channel);
  EXPECT_TRUE(cluster.deliver_within(1s));
  cluster.network.block_pair(0, 1);
  cluster.send_frames(0, 1, frame_count, channel);
  cluster.network.run_for(3s);
  cluster.network.heal_partitions();
  EXPECT_TRUE(cluster.deliver_within(10s));
  return cluster.meshes[0].get_resent_frame_count();
}

TEST(ReliableMeshTest, StallResendsNoOutputOrLargeBacklog) {
  EXPECT_EQ(count_frames_resent_in_stall(8, Channel::kMessage, 1), 0);
  EXPECT_EQ(count_frames_resent_in_stall(8, Channel::kFetch, 1), 0);
  EXPECT_EQ(count_frames_resent_in_stall(8, Channel::kBulk, 10'000), 0);
  EXPECT_EQ(count_frames_resent_in_stall(8, Channel::kBulk, 1), 1);
}

TEST(ReliableMeshTest, StallSendsOnlyControlFramesThroughTheRoot) {
  EXPECT_EQ(count_frames_resent_in_stall(2, Channel::kBulk, 1), 0);
  EXPECT_EQ(count_frames_resent_in_stall(2, Channel::kControl, 1), 1);
}

TEST(ReliableMeshTest, FindsTheOnlyUsableRelay) {
  for (ProcessIndex relay = 2; relay <= 8; ++relay) {
    Cluster cluster(8);
    cluster.network.partition(IndexSet::from_indexes({1}),
                              IndexSet({0, 9}) - IndexSet::from_indexes({1, relay}));
    cluster.send_frames(0, 1, 10);
    EXPECT_TRUE(cluster.deliver_within(6s)) << "relay " << relay;
  }
}

TEST(ReliableMeshTest, FindsTheRootAsTheOnlyRelayOfALargeTree) {
  for (const auto& [channel, timeout] :
       {std::pair(Channel::kControl, 6100ms), std::pair(Channel::kBulk, 10100ms)}) {
    Cluster cluster(2000);
    cluster.network.partition(IndexSet::from_indexes({1}), IndexSet({0, 2000}));
    cluster.send_frames(0, 1, 10, channel);
    cluster.network.run_for(4600ms);
    EXPECT_EQ(cluster.network.get_process(cluster.root).get_counters().links_accepted, 0U);
    ASSERT_TRUE(cluster.deliver_within(timeout - 4600ms));
    cluster.send_frames(1, 2, 10);
    EXPECT_TRUE(cluster.deliver_within(500ms));
  }
}

TEST(ReliableMeshTest, LostMachineCausesFewConnectionsAndNoneAfterItsVerdict) {
  Cluster cluster(200);
  cluster.network.get_process(1).lose_machine();
  for (int step = 0; step < 550; ++step) {
    cluster.send_frames(0, 1);
    cluster.network.run_for(10ms);
  }
  const uint64_t link_count = cluster.sum_counter(&ProcessCounters::links_opened);
  EXPECT_LE(link_count, 20);
  for (auto& mesh : cluster.meshes) mesh.install_view(make_view(1, {1}));
  cluster.send_frames(0, 1);
  cluster.network.run_for(60s);
  EXPECT_EQ(cluster.sum_counter(&ProcessCounters::links_opened), link_count);
}

TEST(ReliableMeshTest, DeadNodeIsRejectedAndTold) {
  for (const bool is_relayed : {false, true}) {
    Cluster cluster(4);
    if (is_relayed) cluster.network.block_pair(0, 1);
    cluster.meshes[1].install_view(make_view(1, {0}));
    cluster.send_frames(0, 1);
    EXPECT_FALSE(cluster.deliver_within(3s));
    EXPECT_EQ(cluster.fenced_out_nodes.to_string(), "0");
  }
}

TEST(ReliableMeshTest, RejectsAnIncarnationThatIsNotInTheTable) {
  Cluster cluster(2);
  SimulatedProcess& duplicate = cluster.network.add_process();
  const auto table =
      std::make_shared<NodeTable>(2, cluster.network.get_process(cluster.root).get_node_entry(),
                                  std::vector{duplicate.get_node_entry(), cluster.entries[1]});
  ReliableMesh mesh(duplicate, duplicate.get_transport(SimulatedService::kMesh), table, 0);
  mesh.send_frame(1, Channel::kControl, make_frame(wire::EndpointT{}));  // fails check_delivery
  cluster.network.run_for(5s);
  EXPECT_GT(cluster.network.get_process(1).get_counters().links_accepted, 0);
  cluster.send_frames(0, 1);
  EXPECT_TRUE(cluster.deliver_within(10ms));
}

void run_random_step(Cluster& cluster, View& view, bool forwards_frames) {
  SimulatedNetwork& network = cluster.network;
  const auto first = static_cast<ProcessIndex>(network.draw_integer(cluster.root + 1));
  const auto second = static_cast<ProcessIndex>((first + 1 + network.draw_integer(cluster.root)) %
                                                (cluster.root + 1));
  const uint64_t choice = network.draw_integer(100);
  if (forwards_frames && choice < 50 && std::max(first, second) != cluster.root) {
    cluster.send_frames(first, second, 1 + network.draw_integer(20), Channel::kForwarded);
  } else if (choice < 70) {
    cluster.send_frames(first, second, 1 + network.draw_integer(20),
                        static_cast<Channel>(network.draw_integer(3)));
  } else if (choice < 82) {
    network.reset_links(first);
  } else if (choice < 87) {
    network.block_one_way(IndexSet::from_indexes({first}), IndexSet::from_indexes({second}));
  } else if (choice < 88) {
    network.heal_partitions();
  } else if (choice < 90 && !network.get_process(first).is_paused()) {
    network.get_process(first).pause_for(network.draw_duration(3s));
  } else {
    if (choice == 99 && first < 2) view.dead_nodes.insert(forwards_frames ? first + 3 : first);
    ++view.epoch;
    cluster.meshes[second].install_view(view);
  }
  network.run_for(network.draw_duration(choice % 4 == 0 ? 500ms : 2ms));
}

TEST(ReliableMeshTest, SharedLinksKeepTheContractUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Cluster cluster(5, seed);
    View view;
    for (int step = 0; step < 400; ++step) {
      cluster.send_frames(3, 4, 1, Channel::kBulk);
      cluster.send_frames(4, 3, 1, Channel::kBulk);
      cluster.meshes[4].share_link(3, Channel::kBulk);
      run_random_step(cluster, view, /*forwards_frames=*/false);
    }
    cluster.network.heal_partitions();
    cluster.network.run_for(30s);
    EXPECT_EQ(cluster.count_undelivered_frames(view.dead_nodes), 0);
  }
}

// With forwards_frames, the nodes that may die lie on the routes between the others.
void check_contract_under_random_faults(bool forwards_frames) {
  for (uint64_t seed = 1; seed <= 200 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Cluster cluster(forwards_frames ? 8 : 5, seed);
    cluster.network.get_conditions().loss_probability = seed % 2 == 0 ? 0.01 : 0;
    View view;
    for (int step = 0; step < 400; ++step) run_random_step(cluster, view, forwards_frames);
    cluster.network.heal_partitions();
    cluster.network.block_pair(2, cluster.root);
    // A forwarded route avoids a dead node only once membership has announced the view.
    for (auto& mesh : cluster.meshes) {
      if (forwards_frames && !view.dead_nodes.empty()) mesh.install_view(view);
    }
    cluster.network.run_for(30s);
    EXPECT_EQ(cluster.count_undelivered_frames(view.dead_nodes), 0);
    EXPECT_TRUE(view.dead_nodes.contains(cluster.fenced_out_nodes));

    for (const NodeIndex node : view.dead_nodes.to_vector()) {
      cluster.network.get_process(node).crash();
    }
    for (auto& mesh : cluster.meshes) mesh.install_view(view);
    cluster.network.run_for(10s);
    const uint64_t frame_count = cluster.sum_counter(&ProcessCounters::frames_sent);
    cluster.network.run_for(60s);
    EXPECT_EQ(cluster.sum_counter(&ProcessCounters::frames_sent), frame_count) << "not idle";
  }
}

TEST(ReliableMeshTest, KeepsItsContractUnderRandomFaults) {
  check_contract_under_random_faults(/*forwards_frames=*/false);
}

TEST(ReliableMeshTest, ForwardedChannelKeepsTheContractUnderRandomFaults) {
  check_contract_under_random_faults(/*forwards_frames=*/true);
}

TEST(ReliableMeshTest, ForwardsBetweenAllPairsOverFewLinksWithoutResendsInAPause) {
  constexpr uint32_t kNodeCount = 64;
  Cluster cluster(kNodeCount);
  cluster.network.get_process(20).pause_for(3s);
  for (ProcessIndex source = 0; source < kNodeCount; ++source) {
    for (ProcessIndex destination = 0; destination < kNodeCount; ++destination) {
      if (source != destination) cluster.send_frames(source, destination, 2, Channel::kForwarded);
    }
  }
  EXPECT_TRUE(cluster.deliver_within(3050ms));
  // Both directions of the distances 1, 4 and 16.
  EXPECT_LE(cluster.sum_counter(&ProcessCounters::links_opened), 6 * kNodeCount);
  for (const auto& mesh : cluster.meshes) EXPECT_EQ(mesh.get_resent_frame_count(), 0);
}

TEST(ReliableMeshTest, ForwardedFramesArriveRightAfterTheVerdictOnAHop) {
  Cluster cluster(8);
  cluster.network.get_process(4).lose_machine();
  cluster.send_frames(0, 6, 10, Channel::kForwarded);
  ASSERT_FALSE(cluster.deliver_within(5500ms));
  cluster.meshes[0].install_view(make_view(1, {4}));
  EXPECT_TRUE(cluster.deliver_within(20ms));
}

}  // namespace
}  // namespace banyan::test
