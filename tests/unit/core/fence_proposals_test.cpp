#include "core/fence/fence_proposals.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulated_mesh.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr JobId kJobId = 7;
constexpr uint32_t kNodeCount = 8;
// The job's nodes, and the parent of the second one.
constexpr NodeIndex kFirstNode = 1;
constexpr NodeIndex kSecondNode = 5;
constexpr NodeIndex kRelayNode = 4;

wire::JobSpecT make_spec() {
  wire::JobSpecT spec;
  spec.job_id = kJobId;
  spec.map = {{kFirstNode, 1, 1}, {kSecondNode, 1, 1}};
  return spec;
}

wire::FenceDecisionT make_success(uint64_t subject) {
  wire::FenceDecisionT decision;
  decision.id = {kJobId, subject, 0};
  decision.status = static_cast<uint8_t>(Status::kOk);
  return decision;
}

struct TestRoot {
  explicit TestRoot(Mesh& mesh)
      : tree(mesh), proposer(tree, jobs, [this](const FenceId&) { is_stored = true; }) {
    jobs.add_job(make_spec());
  }

  ControlTree tree;
  JobTable jobs{kRootNode};
  FenceProposer proposer;
  bool is_stored = false;
};

struct TestNode {
  explicit TestNode(Mesh& mesh) : tree(mesh), jobs(mesh.get_self()), proposals(tree, jobs) {
    jobs.add_job(make_spec());
    tree.announcer.get_dispatcher().add_handler<wire::FenceDecisionT>(
        [this](const wire::FenceDecisionT& decision) {
          subjects.push_back(decision.id.subject());
        });
  }

  ControlTree tree;
  JobTable jobs;
  FenceProposalStore proposals;
  std::vector<uint64_t> subjects;  // of the decisions that it has handled
};

// The success of subject 1 has reached only the first node.
class FenceProposalsTest : public testing::Test {
 public:
  void SetUp() override {
    for (NodeIndex node = 0; node < kNodeCount; ++node) nodes.emplace_back(cluster.get_mesh(node));
    ASSERT_FALSE(root.proposer.announce_decision(job_nodes, make_success(1)));
    cluster.get_scheduler().run_for(1s);
    ASSERT_TRUE(root.is_stored);
    cluster.silence_node(kRelayNode);
    ASSERT_TRUE(root.proposer.announce_decision(job_nodes, make_success(1)));
    cluster.get_scheduler().run_for(1s);
    ASSERT_THAT(nodes[kFirstNode].subjects, ElementsAre(1));
    ASSERT_THAT(nodes[kSecondNode].subjects, IsEmpty());
  }

  // The first node is lost with the root.
  void replace_root() {
    cluster.silence_node(kFirstNode);
    successor.emplace(cluster.replace_root());
    successor->tree.recover_state(
        [this] { successor->proposer.recover_decision(kJobId, [this] { is_recovered = true; }); },
        [] {});
    cluster.publish_successor();
    cluster.set_bypassed_nodes(IndexSet::from_indexes({kFirstNode, kRelayNode}));
    cluster.get_scheduler().run_for(1s);
    EXPECT_TRUE(is_recovered);
  }

  IndexSet job_nodes = IndexSet::from_indexes({kFirstNode, kSecondNode});
  test::SimulatedMeshCluster cluster{{.node_count = kNodeCount, .is_resident = true}};
  TestRoot root{cluster.get_mesh(kRootNode)};
  std::optional<TestRoot> successor;
  std::deque<TestNode> nodes;
  bool is_recovered = false;
};

TEST_F(FenceProposalsTest, ANewRootLearnsASuccessFromAnyNodeOfTheJob) {
  ASSERT_THAT(root.tree.records.get_log().get_segments(), IsEmpty());
  replace_root();
  EXPECT_THAT(nodes[kSecondNode].subjects, ElementsAre(1));
}

TEST_F(FenceProposalsTest, ALaterCommittedDecisionDoesNotOvertakeIt) {
  ASSERT_TRUE(root.proposer.announce_decision(job_nodes, make_success(2)));
  cluster.get_scheduler().run_for(1s);
  ASSERT_THAT(nodes[kFirstNode].subjects, ElementsAre(1, 2));
  replace_root();
  // A FenceParticipant ignores the repetition from the proposal.
  EXPECT_THAT(nodes[kSecondNode].subjects, ElementsAre(1, 2, 1));
}

}  // namespace
}  // namespace banyan
