#include <gmock/gmock.h>

#include "core/control/control_tree.hpp"
#include "support/simulated_mesh.hpp"
#include "wire/job_generated.h"
#include "wire/job_spec_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kNodeCount = 16;
constexpr JobId kJobId = 5;
constexpr NodeIndex kLeafNode = 7;  // in the control tree, a descendant of node 0

// The root has spawned nodes 0 and 1, and node 1 all others.
class SpawnShortcutTest : public testing::Test {
 protected:
  SpawnShortcutTest() {
    root_.shortcut.set_children({0, 1});
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      ControlTree& tree = nodes_.emplace_back(cluster_.get_mesh(node));
      tree.shortcut.set_children((node == 1 ? IndexSet({2, kNodeCount}) : IndexSet()).to_vector());
      record_announcements<wire::JobSpec>(node, "spec");
      record_announcements<wire::StartJob>(node, "start");
      record_announcements<wire::SignalJob>(node, "signal");
    }
    root_.reducer.get_dispatcher().add_handler<wire::JobPrepared>(
        [this](const VoteKey& key, const wire::JobPrepared& vote) {
          EXPECT_EQ(key.job_id, kJobId);
          ports_.push_back(vote.rendezvous_port());
        });
  }

  template <typename Table>
  void record_announcements(NodeIndex node, const char* name) {
    nodes_[node].announcer.get_dispatcher().add_handler<Table>(
        [=, this](const Table&) { announcements_[node].emplace_back(name); });
  }

  template <typename Message>
  void announce_message() {
    root_.announcer.announce_frame(root_.mesh.get_all_nodes(), make_frame(Message{}));
    run_for(50ms);
  }

  void cast_vote(NodeIndex node, JobId job_id, uint16_t port) {
    nodes_[node].shortcut.cast_vote(job_id, port, [=, this] { regular_voters_.insert(node); });
  }

  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }

  test::SimulatedMeshCluster cluster_{{.node_count = kNodeCount, .radix = 2}};
  ControlTree root_{cluster_.get_mesh(kRootNode)};
  std::deque<ControlTree> nodes_;
  std::map<NodeIndex, std::vector<std::string>> announcements_;
  std::vector<uint16_t> ports_;
  IndexSet regular_voters_;
};

TEST_F(SpawnShortcutTest, SpecAndStartOvertakeTheControlTreeAndArriveOnce) {
  cluster_.pause_node(0, 1s);
  announce_message<wire::JobSpecT>();
  announce_message<wire::StartJobT>();
  announce_message<wire::SignalJobT>();
  EXPECT_THAT(announcements_[kLeafNode], ElementsAre("spec", "start"));
  run_for(1s);
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    EXPECT_THAT(announcements_[node], ElementsAre("spec", "start", "signal")) << node;
  }
}

TEST_F(SpawnShortcutTest, StartDoesNotOvertakeAnotherAnnouncement) {
  cluster_.pause_node(0, 1s);
  announce_message<wire::JobSpecT>();
  announce_message<wire::SignalJobT>();
  announce_message<wire::StartJobT>();
  run_for(1s);
  EXPECT_THAT(announcements_[kLeafNode], ElementsAre("spec", "signal", "start"));
}

TEST_F(SpawnShortcutTest, VoteNeedsEveryNodeAndCarriesThePort) {
  // A vote may precede the shortcut's announcement.
  cast_vote(3, kJobId, 4000);
  announce_message<wire::JobSpecT>();
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (node != kLeafNode && node != 3) cast_vote(node, kJobId, 0);
  }
  run_for(50ms);
  EXPECT_THAT(ports_, IsEmpty());
  cast_vote(kLeafNode, kJobId, 0);
  run_for(50ms);
  EXPECT_THAT(ports_, ElementsAre(4000));
  EXPECT_EQ(regular_voters_, IndexSet({3, 4}));
  run_for(1s);
  EXPECT_EQ(regular_voters_, IndexSet({0, kNodeCount}));
}

TEST_F(SpawnShortcutTest, VotesForDifferentJobsDoNotAddUp) {
  announce_message<wire::JobSpecT>();
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    cast_vote(node, node == kLeafNode ? kJobId + 1 : kJobId, 0);
  }
  run_for(50ms);
  EXPECT_THAT(ports_, IsEmpty());
}

}  // namespace
}  // namespace banyan
