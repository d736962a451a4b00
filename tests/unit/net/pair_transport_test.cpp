#include "network_fixture.hpp"
#include "os/io/io.hpp"

namespace banyan::test {
namespace {

class PairTransportTest : public NetworkFixture {
 protected:
  PairTransportTest() {
    net::PairSockets client_sockets;
    net::PairSockets server_sockets;
    for (size_t index = 0; index < client_sockets.size(); ++index) {
      std::tie(client_sockets[index], server_sockets[index]) = os::create_socket_pair();
    }
    client_ = std::make_unique<Peer>(context_, std::move(client_sockets));
    server_ = std::make_unique<Peer>(context_, std::move(server_sockets));
  }

  std::unique_ptr<Peer> client_;
  std::unique_ptr<Peer> server_;
};

TEST_F(PairTransportTest, DeliversFramesInBothDirectionsAndBeforeTheClose) {
  const LinkId link = client_->open_link(*server_);
  client_->transport.send_frame(link, make_test_frame(0, 4 << 20));
  ASSERT_TRUE(run_until(context_, [&] { return !server_->frames.empty(); }));
  EXPECT_TRUE(is_intact(server_->frames.front(), 4 << 20));
  EXPECT_TRUE(transfer_frame(*server_, server_->last_link, *client_));
  EXPECT_EQ(client_->connected_links, std::set{link});

  client_->transport.send_frame(link, make_test_frame(1, 10));
  client_->transport.close_link(link);
  EXPECT_EQ(wait_until_closed(*server_, server_->last_link), CloseReason::kReset);
  EXPECT_EQ(server_->frames.size(), 2);
  EXPECT_TRUE(client_->close_reasons.empty());
  EXPECT_EQ(client_->network.get_statistics().bytes_sent(),
            server_->network.get_statistics().bytes_received());
}

TEST_F(PairTransportTest, LinkConnectsOnlyWhenThePeerHasAHandler) {
  server_->transport.set_handler(nullptr);
  const LinkId link = client_->open_link(*server_);
  client_->transport.send_frame(link, make_test_frame(1, 10));
  context_.run_for(20ms);
  EXPECT_TRUE(client_->connected_links.empty());
  server_->transport.set_handler(server_.get());
  EXPECT_TRUE(run_until(context_, [&] {
    return !server_->frames.empty() && client_->connected_links.contains(link);
  }));
}

TEST_F(PairTransportTest, ExitResetsConnectedLinksAndRefusesAllOthers) {
  const LinkId connected_link = client_->open_link(*server_);
  ASSERT_TRUE(
      run_until(context_, [&] { return client_->connected_links.contains(connected_link); }));
  const LinkId pending_link = client_->open_link(*server_);
  server_.reset();
  EXPECT_EQ(wait_until_closed(*client_, connected_link), CloseReason::kReset);
  EXPECT_EQ(wait_until_closed(*client_, pending_link), CloseReason::kRefused);
  EXPECT_EQ(wait_until_closed(*client_, client_->transport.open_link({}, 0)),
            CloseReason::kRefused);
}

}  // namespace
}  // namespace banyan::test
