// The root's state must not grow with the nodes that a resident tree has lost.
#include <gtest/gtest.h>
#include <malloc.h>

#include "core/join/tree_hosts.hpp"
#include "core/queue/state/node_pool.hpp"
#include "tree_cluster.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 3000;

// Constant under a sanitizer.
int64_t get_heap_bytes() {
  const struct mallinfo2 info = ::mallinfo2();
  return static_cast<int64_t>(info.uordblks + info.hblkhd);
}

class DeadNodeHeapTest : public testing::Test {
 protected:
  test::SimulatedMeshCluster cluster{{.node_count = kNodeCount, .is_resident = true}};
  ControlTree tree{cluster.get_mesh(kRootNode)};
};

TEST_F(DeadNodeHeapTest, ReturningHostKeepsOneName) {
  constexpr uint32_t kHostCount = 20;
  const auto get_host = [](NodeIndex node) {
    return fmt::format("compute-{:04}.cluster.example.org", node % kHostCount);
  };
  auto hosts = std::make_unique<TreeHosts>(tree.mesh, tree.records, wire::TreeDescriptionT{});
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    wire::StartedDaemonT daemon;
    daemon.host = get_host(node);
    hosts->add_node(node, daemon);
  }
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    EXPECT_TRUE(hosts->find_nodes(get_host(node)).contains(node)) << node;
  }
  EXPECT_EQ(hosts->find_nodes(get_host(0)).size(), kNodeCount / kHostCount);
  const int64_t heap_bytes = get_heap_bytes();
  hosts.reset();
  // The name's index and the slot count have 4 bytes each, and a range in the host's record 8.
  EXPECT_LT((heap_bytes - get_heap_bytes()) / kNodeCount, 24);
}

TEST_F(DeadNodeHeapTest, PoolForgetsFailuresAndLimitsOfDeadNodes) {
  DecisionLog decision_log(tree.mesh.get_scheduler(), [](const auto& /*on_flushed*/) {});
  const RankLimits rank_limits(tree.mesh.get_scheduler(), [] {});
  NodePool pool(tree, decision_log, rank_limits, std::vector<uint32_t>(kNodeCount, 1));
  cluster.declare_dead(IndexSet({1, kNodeCount}));
  const int64_t initial_bytes = get_heap_bytes();
  for (NodeIndex node = 1; node < kNodeCount; ++node) {
    pool.limit_load(IndexSet::from_indexes({node}), /*max_load=*/2);
    pool.record_failure(/*job_id=*/node, IndexSet::from_indexes({node}));
  }
  EXPECT_LT(get_heap_bytes() - initial_bytes, kNodeCount);
}

// The parameter is the delay in ms from the death until the root is replaced; -1: it is not.
class DeadNodeRecordTest : public testing::TestWithParam<int> {};

TEST_P(DeadNodeRecordTest, NameRequestLeavesNoRecord) {
  test::TreeCluster cluster(/*node_count=*/7, /*seed=*/1);
  const auto count_records = [&] {
    return std::ranges::count_if(
        cluster.get_root().control_tree.records.get_records(),
        [](const auto& entry) { return entry.first.starts_with("named/"); });
  };
  for (const NodeIndex node : {2, 3}) {
    cluster.start_job(node, {node, 1, 1});
    wire::NameRequestT request;
    request.operation = wire::NameOperation::Lookup;
    request.keys = {"key"};
    cluster.get_node(node).names.send_request(node, /*rank=*/0, std::move(request),
                                              [](const wire::NameResponseT&) {});
  }
  cluster.run_for(1s);
  ASSERT_EQ(count_records(), 2);
  cluster.silence_node(3);
  cluster.declare_dead(IndexSet::from_indexes({3}));
  if (GetParam() >= 0) {
    cluster.run_for(GetParam() * 1ms);
    cluster.fail_over_root();
  }
  cluster.run_for(2s);
  EXPECT_EQ(count_records(), 1);
}

INSTANTIATE_TEST_SUITE_P(Failovers, DeadNodeRecordTest, testing::Values(-1, 0, 1, 5, 100));

}  // namespace
}  // namespace banyan
