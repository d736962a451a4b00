#include "network_fixture.hpp"

namespace banyan::test {
namespace {

class LinkHandoverTest : public NetworkFixture {
 protected:
  void SetUp() override {
    parent_mesh_.set_handler(&parent_events_);
    child_mesh_.set_handler(&child_events_);
    ASSERT_TRUE(transfer_frame(child_, child_link_, parent_));
    parent_.network.offer_launch_link(parent_.last_link, child_.incarnation);
  }

  LinkId open_mesh_link() {
    return parent_mesh_.open_link(child_.network.get_endpoint(), child_.incarnation);
  }

  LinkRecorder parent_events_;
  LinkRecorder child_events_;
  Peer parent_{context_, make_options(1), net::Service::kLaunch};
  Peer child_{context_, make_options(2), net::Service::kLaunch};
  Transport& parent_mesh_ = parent_.network.get_transport(net::Service::kMesh);
  Transport& child_mesh_ = child_.network.get_transport(net::Service::kMesh);
  LinkId child_link_ = child_.open_link(parent_);
};

// Hands a link over inside on_frame, as a daemon does when it receives the table.
struct HandoverHandler : LinkRecorder {
  explicit HandoverHandler(net::Network& network) : network(network) {}
  void on_frame(LinkId link, const Frame& frame) override {
    LinkRecorder::on_frame(link, frame);
    network.hand_over_launch_link(link);
  }
  net::Network& network;
};

TEST_F(LinkHandoverTest, EachServiceReceivesOnlyItsOwnFrames) {
  HandoverHandler child_launch_events(child_.network);
  child_.transport.set_handler(&child_launch_events);
  child_.transport.send_frame(child_link_, make_test_frame(2, 10));
  parent_.transport.send_frame(parent_.last_link, make_test_frame(3, 10));
  const LinkId link = open_mesh_link();
  parent_mesh_.send_frame(link, make_test_frame(4, 1 << 20));
  ASSERT_TRUE(run_until(context_, [&] { return !child_events_.frames.empty(); }));
  child_mesh_.send_frame(child_events_.last_link, make_test_frame(5, 10));
  ASSERT_TRUE(run_until(context_, [&] { return !parent_events_.frames.empty(); }));

  const auto is_one_frame = [](uint32_t type) {
    return testing::ElementsAre(testing::Field(&Frame::type, type));
  };
  EXPECT_THAT(child_launch_events.frames, is_one_frame(3));
  EXPECT_THAT(child_events_.frames, is_one_frame(4));
  EXPECT_TRUE(is_intact(child_events_.frames.front(), 1 << 20));
  EXPECT_THAT(parent_events_.frames, is_one_frame(5));
  EXPECT_EQ(parent_events_.connected_links, std::set{link});
  EXPECT_EQ(parent_.network.get_statistics().connections_opened(), 0);
}

TEST_F(LinkHandoverTest, UnusedLinkClosesAndTheMeshConnectsLater) {
  child_.network.hand_over_launch_link(child_link_);
  EXPECT_EQ(wait_until_closed(parent_, parent_.last_link), CloseReason::kReset);
  EXPECT_TRUE(run_until(context_, [&] { return !child_events_.close_reasons.empty(); }));
  parent_mesh_.send_frame(open_mesh_link(), make_test_frame(2, 10));
  EXPECT_TRUE(run_until(context_, [&] { return !child_events_.frames.empty(); }));
  EXPECT_EQ(parent_.network.get_statistics().connections_opened(), 1);
}

TEST_F(LinkHandoverTest, MeshLinkIsResetIfTheChildClosesInstead) {
  const LinkId link = open_mesh_link();
  child_.transport.close_link(child_link_);
  ASSERT_TRUE(run_until(context_, [&] { return parent_events_.close_reasons.contains(link); }));
  EXPECT_EQ(parent_events_.close_reasons[link], CloseReason::kReset);
}

}  // namespace
}  // namespace banyan::test
