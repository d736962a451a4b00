#include <gtest/gtest.h>

#include "core/collectives/control_tree.hpp"
#include "support/simulated_mesh.hpp"

namespace banyan {
namespace {

// The root of a second failover. The first root has committed kEntryCount entries, and its
// successor has written its log to only some nodes.
class LogCollectorTest : public testing::Test {
 public:
  static constexpr uint32_t kNodeCount = 15;
  static constexpr uint32_t kMajorityCount = 8;
  static constexpr uint64_t kEntryCount = 10;
  static constexpr Term kSecondTerm = get_next_term(0, /*host_node=*/1);

  LogCollectorTest() {
    root.mesh.install_view({.epoch = get_first_epoch(get_next_term(kSecondTerm, /*host_node=*/2))});
    root.log_collector.collect_logs([this](const IndexSet&) {
      adopted_entry_count = root.announcer.get_replicator().get_log().size();
    });
  }

  void receive_frame(NodeIndex node, const Frame& frame) {
    ASSERT_TRUE(
        root.mesh.get_dispatcher().dispatch_frame({node, root.mesh.get_view().epoch, 0}, frame));
  }

  void receive_entries(NodeIndex node, Term log_term, uint64_t entry_count) {
    for (uint64_t sequence = 1; sequence <= entry_count; ++sequence) {
      const Frame envelope = make_frame(wire::AnnouncementT{.sequence = sequence},
                                        encode_frame(make_frame(wire::CheckpointT{})));
      receive_frame(node, make_frame(wire::LoggedAnnouncementT{.log_term = log_term},
                                     encode_frame(envelope)));
    }
  }

  void receive_log(NodeIndex node, Term log_term, uint64_t entry_count) {
    receive_entries(node, log_term, entry_count);
    receive_frame(node, make_frame(wire::LogEndT{.node = node, .log_term = log_term}));
  }

  test::SimulatedMeshCluster cluster{{.node_count = kNodeCount, .is_resident = true}};
  ControlTree root{cluster.get_mesh(kRootNode)};
  std::optional<size_t> adopted_entry_count;
};

TEST_F(LogCollectorTest, EntriesOfAHigherTermDoNotReduceTheMajority) {
  receive_entries(kNodeCount - 1, kSecondTerm, kEntryCount);
  for (NodeIndex node = 0; node < kMajorityCount; ++node) {
    EXPECT_FALSE(adopted_entry_count);
    receive_log(node, /*log_term=*/0, kEntryCount);
  }
  EXPECT_EQ(adopted_entry_count, kEntryCount);
}

TEST_F(LogCollectorTest, IncompleteLogOfAHigherTermDoesNotReplaceCompleteLogs) {
  receive_entries(kNodeCount - 1, kSecondTerm, /*entry_count=*/3);
  for (NodeIndex node = 0; node < kMajorityCount; ++node) {
    receive_log(node, /*log_term=*/0, kEntryCount);
  }
  EXPECT_EQ(adopted_entry_count, kEntryCount);
}

TEST_F(LogCollectorTest, CompleteLogOfAHigherTermReplacesLongerLogs) {
  receive_log(0, /*log_term=*/0, kEntryCount + 1);
  receive_log(1, kSecondTerm, kEntryCount);
  for (NodeIndex node = 2; node < kMajorityCount; ++node) {
    receive_log(node, /*log_term=*/0, kEntryCount + 2);
  }
  EXPECT_EQ(adopted_entry_count, kEntryCount);
}

}  // namespace
}  // namespace banyan
