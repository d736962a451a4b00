#include <gmock/gmock.h>

#include "unit/core/fence_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

constexpr FenceId kId{1, 2, 3};
constexpr size_t kPulledValueSize = 150'000;

// BlockExchanges without the fence protocol, with one rank per node.
class TransferTest : public testing::Test {
 protected:
  struct Node {
    explicit Node(Mesh& mesh)
        : jobs(mesh.get_self()),
          store(mesh, jobs, create_heap_segment),
          exchange(
              mesh, store,
              {.is_retired = [](const FenceId&) { return false; },
               .on_state_changed = [](const FenceId&) {},
               .on_contribution_missing =
                   [this](const FenceId&, NodeIndex owner) { missing_owners.push_back(owner); }}) {}

    JobTable jobs;
    Store store;
    BlockExchange exchange;
    std::vector<NodeIndex> missing_owners;
  };

  void start_cluster(const SimulatedMeshCluster::Options& options) {
    nodes_.clear();
    cluster_ = std::make_unique<SimulatedMeshCluster>(options);
    all_nodes_ = IndexSet({0, options.node_count});
    wire::JobSpecT spec;
    spec.job_id = kId.job_id;
    spec.map = {{0, options.node_count, 1}};
    for (NodeIndex node = 0; node < options.node_count; ++node) {
      nodes_.emplace_back(cluster_->get_mesh(node)).jobs.add_job(spec);
    }
  }

  void contribute_values(const IndexSet& owners, size_t size) {
    for (const NodeIndex node : owners.to_vector()) {
      JobStore& store = *nodes_[node].store.find_job_store(kId.job_id);
      if (size > 0) store.put_value(node, "key", as_byte_span(make_value(node, size)));
      nodes_[node].exchange.contribute_slices(kId, all_nodes_,
                                              store.collect_own_slices(all_nodes_));
    }
  }

  void expect_values(const IndexSet& readers, const IndexSet& owners, size_t size) {
    for (const NodeIndex owner : owners.to_vector()) {
      const std::string expected = make_value(owner, size);
      for (const NodeIndex reader : readers.to_vector()) {
        Node& node = nodes_[reader];
        ASSERT_EQ(node.exchange.get_state(kId), TransferState::kComplete) << "reader " << reader;
        node.exchange.publish_contribution(kId, owner);
        const uint8_t* memory = node.store.get_segment(kId.job_id)->get_memory().data();
        const StoredValue value = StoreReader(memory, reader).find_value(owner, "key");
        ASSERT_TRUE(as_string_view({value.data, value.size}) == expected)
            << "reader " << reader << ", owner " << owner;
      }
    }
  }

  // As the fence does when all nodes have entered.
  void start_pulls() {
    for (Node& node : nodes_) {
      node.exchange.set_background_state(kId, all_nodes_, BackgroundState::kRunning);
    }
  }

  void run_for(Duration duration) { cluster_->get_scheduler().run_for(duration); }

  // The bytes sent, relative to one copy of every value of kPulledValueSize for each other node.
  double get_traffic_ratio() {
    const size_t count = nodes_.size();
    uint64_t byte_count = 0;
    for (NodeIndex node = 0; node < count; ++node) {
      byte_count += cluster_->get_sent_traffic(node).byte_count;
    }
    return static_cast<double>(byte_count) /
           static_cast<double>(count * (count - 1) * kPulledValueSize);
  }

  std::unique_ptr<SimulatedMeshCluster> cluster_;
  std::deque<Node> nodes_;
  IndexSet all_nodes_;
};

TEST_F(TransferTest, DeliversEachPulledContributionOnce) {
  for (const uint32_t nodes_per_machine : {1, 2, 8, 21}) {
    start_cluster({.node_count = 21, .nodes_per_machine = nodes_per_machine});
    contribute_values(all_nodes_, kPulledValueSize);
    if (nodes_per_machine == 21) start_pulls();  // one machine has no timeout
    run_for(150ms);
    expect_values(all_nodes_, all_nodes_, kPulledValueSize);
    EXPECT_LT(get_traffic_ratio(), 1.02);
  }
}

TEST_F(TransferTest, BatchedPushesWaitForNoTimeoutOnceAllNodesHaveContributed) {
  for (const size_t last_size : {size_t{0}, size_t{5000}, kPulledValueSize}) {
    for (const uint32_t nodes_per_machine : {1, 3}) {
      start_cluster({.node_count = 70, .nodes_per_machine = nodes_per_machine});
      contribute_values(IndexSet({0, 69}), 5000);
      run_for(10ms);
      contribute_values(IndexSet({69, 70}), last_size);
      start_pulls();
      run_for(100ms);
      expect_values(all_nodes_, IndexSet({0, 69}), 5000);
    }
  }
}

TEST_F(TransferTest, PullsWaitOnlyBrieflyForANodeThatHasNotEntered) {
  start_cluster({.node_count = 32});
  contribute_values(IndexSet({1, 32}), kPulledValueSize);
  run_for(20ms);
  EXPECT_FALSE(nodes_[2].exchange.holds_contribution(kId, 1));
  run_for(300ms);
  for (NodeIndex owner = 1; owner < 32; ++owner) {
    EXPECT_TRUE(nodes_[0].exchange.holds_contribution(kId, owner));
  }
}

TEST_F(TransferTest, LargerOfferStopsPullsThatPrecedeTheLimitCheck) {
  start_cluster({.node_count = 32});
  contribute_values(IndexSet({1, 2}), kPulledValueSize);
  run_for(5s);
  ASSERT_TRUE(nodes_[0].exchange.holds_contribution(kId, 1));
  contribute_values(IndexSet({2, 3}), size_t{3} << 20);  // 32 of these exceed the limit of 64 MiB
  run_for(5s);
  for (const NodeIndex node : (all_nodes_ - IndexSet({2, 3})).to_vector()) {
    EXPECT_LT(nodes_[node].store.find_job_store(kId.job_id)->get_reserved_bytes(),
              2 * kPulledValueSize);
  }
}

TEST_F(TransferTest, PullsOnOneMachineWaitUntilAllNodesHaveEntered) {
  start_cluster({.node_count = 8, .nodes_per_machine = 8});
  contribute_values(IndexSet({1, 8}), kPulledValueSize);
  run_for(5s);
  EXPECT_EQ(nodes_[1].exchange.get_missing_count(kId), 7);
  contribute_values(IndexSet({0, 1}), kPulledValueSize);
  start_pulls();
  run_for(150ms);
  expect_values(all_nodes_, all_nodes_, kPulledValueSize);
}

TEST_F(TransferTest, CombinesEmptyPushedAndPulledContributions) {
  start_cluster({.node_count = 12, .nodes_per_machine = 5});
  contribute_values(IndexSet({0, 4}), 0);
  contribute_values(IndexSet({4, 11}), 5000);
  contribute_values(IndexSet({11, 12}), 5'000'000);
  start_pulls();
  run_for(500ms);
  expect_values(all_nodes_, IndexSet({4, 11}), 5000);
  expect_values(all_nodes_, IndexSet({11, 12}), 5'000'000);
}

TEST_F(TransferTest, PausedHolderDelaysNoOtherNodeAndCausesFewDuplicates) {
  for (const Duration pause_time : {8ms, 10ms, 12ms}) {
    start_cluster({.node_count = 32});
    contribute_values(all_nodes_, kPulledValueSize);
    start_pulls();
    run_for(pause_time);
    ASSERT_EQ(nodes_[6].exchange.get_state(kId), TransferState::kIncomplete);
    cluster_->pause_node(5, 3s);
    run_for(1s);
    expect_values(all_nodes_ - IndexSet({5, 6}), all_nodes_, kPulledValueSize);
    run_for(3s);
    expect_values(IndexSet({5, 6}), all_nodes_, kPulledValueSize);
    EXPECT_LT(get_traffic_ratio(), 1.05);
  }
}

TEST_F(TransferTest, CompletesAfterTheDeathOfAGatewayAndTreeRoot) {
  for (const size_t size : {size_t{5000}, kPulledValueSize}) {
    start_cluster({.node_count = 12, .nodes_per_machine = 2});
    const IndexSet dead_nodes({0, 1});
    contribute_values(dead_nodes, size);
    run_for(100ms);
    cluster_->silence_node(0);
    contribute_values(all_nodes_ - dead_nodes, size);
    run_for(1s);
    ASSERT_EQ(nodes_[1].exchange.get_state(kId), TransferState::kIncomplete);
    for (const NodeIndex node : (all_nodes_ - dead_nodes).to_vector()) {
      cluster_->get_mesh(node).add_view_observer(
          [this, node](const IndexSet&) { nodes_[node].exchange.exclude_dead_nodes(kId); });
    }
    cluster_->declare_dead(dead_nodes);
    run_for(1s);
    expect_values(all_nodes_ - dead_nodes, all_nodes_, size);
  }
}

TEST_F(TransferTest, UrgentPullPassesThroughARelayWhileTheBackgroundIsStopped) {
  start_cluster({.node_count = 16});
  for (Node& node : nodes_) {
    node.exchange.set_background_state(kId, all_nodes_, BackgroundState::kStopped);
  }
  contribute_values(all_nodes_, kPulledValueSize);
  nodes_[2].exchange.pull_contribution(kId, all_nodes_, 15, 9);
  run_for(100ms);
  EXPECT_THAT(nodes_[9].missing_owners, testing::ElementsAre(15));
  nodes_[9].exchange.pull_contribution(kId, all_nodes_, 15, 15);
  run_for(100ms);
  for (NodeIndex node = 0; node < 15; ++node) {
    EXPECT_EQ(nodes_[node].exchange.holds_contribution(kId, 15), node == 2 || node == 9);
  }
  for (Node& node : nodes_) {
    node.exchange.set_background_state(kId, all_nodes_, BackgroundState::kRunning);
  }
  run_for(100ms);
  expect_values(all_nodes_, all_nodes_, kPulledValueSize);
}

TEST(TransferGraphTest, ReachesEveryNodeAndEntersEachMachineAtOneNode) {
  std::mt19937 random(1);
  for (const uint32_t machine_count : {1, 2, 7, 30, 1000}) {
    std::vector<NodeEntry> entries(60);
    for (NodeEntry& entry : entries) entry.machine_index = random() % machine_count;
    const NodeTable table(2, NodeEntry{}, entries);
    const IndexSet nodes({3, 60});
    for (const NodeIndex owner : nodes.to_vector()) {
      IndexSet reached_nodes = IndexSet::from_indexes({owner});
      std::map<uint32_t, NodeIndex> gateways{{entries[owner].machine_index, owner}};
      for (std::deque<NodeIndex> holders{owner}; !holders.empty(); holders.pop_front()) {
        const TransferGraph graph(table, nodes, holders.front());
        for (const NodeIndex node : graph.get_receivers(owner, /*starts_at_owner=*/true)) {
          ASSERT_THAT(graph.get_neighbours(), testing::Contains(node));
          const uint32_t machine = entries[node].machine_index;
          if (machine != entries[holders.front()].machine_index) {
            ASSERT_EQ(gateways.try_emplace(machine, node).first->second, node);
          }
          if (!reached_nodes.contains(node)) holders.push_back(node);
          reached_nodes.insert(node);
        }
      }
      ASSERT_EQ(reached_nodes, nodes);
    }
  }
}

TEST(TransferGraphTest, ReachesEveryNodeFromAnyHolderAlsoIfTheOwnerIsDead) {
  std::mt19937 random(1);
  for (const uint32_t machine_count : {1, 2, 7, 30, 1000}) {
    std::vector<NodeEntry> entries(40);
    for (NodeEntry& entry : entries) entry.machine_index = random() % machine_count;
    const NodeTable table(2, NodeEntry{}, entries);
    const IndexSet nodes({3, 40});
    std::map<NodeIndex, TransferGraph> graphs;
    for (const NodeIndex node : nodes.to_vector()) graphs.try_emplace(node, table, nodes, node);
    for (NodeIndex owner = 0; owner < entries.size(); ++owner) {
      for (const NodeIndex holder : nodes.to_vector()) {
        std::set<NodeIndex> reached_nodes{holder};
        for (std::deque<NodeIndex> holders{holder}; !holders.empty(); holders.pop_front()) {
          for (const NodeIndex node :
               graphs.at(holders.front()).get_receivers(owner, /*starts_at_owner=*/false)) {
            if (reached_nodes.insert(node).second) holders.push_back(node);
          }
        }
        ASSERT_EQ(reached_nodes.size(), nodes.size()) << "owner " << owner << ", holder " << holder;
      }
    }
  }
}

}  // namespace
}  // namespace banyan::test
