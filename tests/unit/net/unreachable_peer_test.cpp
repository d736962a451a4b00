// Socket filters on this process's own loopback sockets stand in for a network that drops packets.
#include <linux/filter.h>

#include <asio/ip/tcp.hpp>

#include "network_fixture.hpp"

namespace banyan::test {
namespace {

using asio::ip::make_address;
using asio::ip::tcp;
using UnreachablePeerTest = NetworkFixture;

void attach_filter(int descriptor, std::span<sock_filter> instructions) {
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

void drop_incoming_packets(int descriptor) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  attach_filter(descriptor, {&instruction, 1});
}

void drop_incoming_packets(const Peer& peer) {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    tcp::endpoint endpoint;
    socklen_t size = endpoint.capacity();
    if (getsockname(descriptor, endpoint.data(), &size) == 0 &&
        endpoint.data()->sa_family == AF_INET &&
        endpoint.port() == peer.network.get_endpoint().port) {
      drop_incoming_packets(descriptor);
    }
  }
}

TEST_F(UnreachablePeerTest, SilenceClosesActiveLinksButNotIdleOrLaunchLinks) {
  Peer client(context_, make_options(1));
  Peer server(context_, make_options(2));
  Peer launcher(context_, make_options(3), net::Service::kLaunch);
  const LinkId active_link = client.open_link(server);
  const LinkId idle_link = client.open_link(server);
  ASSERT_TRUE(transfer_frame(client, active_link, server));
  ASSERT_TRUE(transfer_frame(client, idle_link, server));

  drop_incoming_packets(server);
  client.transport.send_frame(active_link, make_test_frame(1, 1));
  const LinkId new_link = client.open_link(server);
  launcher.open_link(server);
  context_.run_for(1400ms);
  EXPECT_TRUE(client.close_reasons.empty());
  context_.run_for(1800ms);
  EXPECT_EQ(client.close_reasons,
            (std::map<LinkId, CloseReason>{{active_link, CloseReason::kUnreachable},
                                           {new_link, CloseReason::kUnreachable}}));
  EXPECT_TRUE(launcher.close_reasons.empty());
}

TEST_F(UnreachablePeerTest, OnlyLinksThatTheKernelLeavesUnansweredAreStalled) {
  Peer client(context_, make_options(1), net::Service::kMembership);
  Peer server(context_, make_options(2), net::Service::kMembership);
  const LinkId active_link = client.open_link(server);
  const LinkId idle_link = client.open_link(server);
  ASSERT_TRUE(transfer_frame(client, active_link, server));
  ASSERT_TRUE(transfer_frame(client, idle_link, server));
  EXPECT_FALSE(client.transport.is_link_stalled(active_link));
  tcp::acceptor paused_acceptor(context_, {make_address("127.0.0.1"), 0});
  const LinkId paused_link = client.transport.open_link(
      net::make_endpoint({make_address("127.0.0.1")}, paused_acceptor.local_endpoint().port()), 2);

  drop_incoming_packets(server);
  client.transport.send_frame(active_link, make_test_frame(1, 1));
  const LinkId new_link = client.open_link(server);
  context_.run_for(800ms);
  EXPECT_TRUE(client.transport.is_link_stalled(active_link));
  EXPECT_TRUE(client.transport.is_link_stalled(new_link));
  EXPECT_FALSE(client.transport.is_link_stalled(idle_link));
  EXPECT_FALSE(client.transport.is_link_stalled(paused_link));
}

TEST_F(UnreachablePeerTest, IdleLinkStallsOnlyWithKeepalive) {
  Peer client(context_, make_options(1), net::Service::kMembership);
  Peer server(context_, make_options(2), net::Service::kMembership);
  const LinkId plain_link = client.open_link(server);
  const LinkId keepalive_link = client.open_link(server);
  ASSERT_TRUE(transfer_frame(client, plain_link, server));
  ASSERT_TRUE(transfer_frame(client, keepalive_link, server));
  client.transport.enable_keepalive(keepalive_link);
  context_.run_for(300ms);  // for delayed acknowledgements

  drop_incoming_packets(server);
  context_.run_for(2s);
  EXPECT_TRUE(client.transport.is_link_stalled(keepalive_link));
  EXPECT_FALSE(client.transport.is_link_stalled(plain_link));
}

TEST_F(UnreachablePeerTest, MeshLinkIsStalledIfItsClientHelloIsUnacknowledged) {
  Peer client(context_, make_options(1));
  tcp::acceptor paused_acceptor(context_, {make_address("127.0.0.1"), 0});
  tcp::acceptor lossy_acceptor(context_, {make_address("127.0.0.1"), 0});
  constexpr uint32_t kMaxTcpHeaderBytes = 60;
  std::array<sock_filter, 4> instructions{
      {BPF_STMT(BPF_LD | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT, kMaxTcpHeaderBytes, 0, 1),
       BPF_STMT(BPF_RET, 0), BPF_STMT(BPF_RET, kMaxTcpHeaderBytes)}};
  attach_filter(lossy_acceptor.native_handle(), instructions);
  const auto open_link = [&](const tcp::acceptor& acceptor) {
    return client.transport.open_link(
        net::make_endpoint({make_address("127.0.0.1")}, acceptor.local_endpoint().port()), 2);
  };
  const LinkId lossy_link = open_link(lossy_acceptor);
  const LinkId paused_link = open_link(paused_acceptor);
  EXPECT_TRUE(run_until(context_, [&] { return !client.transport.is_link_stalled(paused_link); }));
  EXPECT_TRUE(run_until(context_, [&] { return client.transport.is_link_stalled(lossy_link); }));
}

TEST_F(UnreachablePeerTest, AbortResetsALinkAheadOfItsQueuedFrames) {
  Peer client(context_, make_options(1));
  Peer server(context_, make_options(2));
  const LinkId link = client.open_link(server);
  ASSERT_TRUE(transfer_frame(client, link, server));
  client.transport.send_frame(link, make_test_frame(1, 1));
  client.transport.abort_link(link);
  EXPECT_EQ(wait_until_closed(server, server.last_link), CloseReason::kReset);
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_TRUE(client.close_reasons.empty());
}

TEST_F(UnreachablePeerTest, SilenceAfterTheClientHelloIsDetected) {
  Peer client(context_, make_options(1));
  tcp::acceptor acceptor(context_, {make_address("127.0.0.1"), 0});
  const LinkId link = client.transport.open_link(
      net::make_endpoint({make_address("127.0.0.1")}, acceptor.local_endpoint().port()), 2);
  tcp::socket socket = acceptor.accept();
  context_.run_for(300ms);
  drop_incoming_packets(socket.native_handle());
  EXPECT_EQ(wait_until_closed(client, link), CloseReason::kUnreachable);
}

TEST_F(UnreachablePeerTest, RefusalBesideASilentAddressCountsOnlyFromTheVerifiedAddress) {
  Peer client(context_, make_options(1));
  Peer new_client(context_, make_options(3));
  std::optional<Peer> server(std::in_place, context_, make_options(2));
  const uint16_t port = server->network.get_endpoint().port;
  tcp::acceptor silent_acceptor(context_, {make_address("127.0.0.2"), port});
  drop_incoming_packets(silent_acceptor.native_handle());
  const Endpoint endpoint =
      net::make_endpoint({make_address("127.0.0.2"), make_address("127.0.0.1")}, port);
  ASSERT_TRUE(transfer_frame(client, client.transport.open_link(endpoint, 2), *server));

  server.reset();
  EXPECT_EQ(wait_until_closed(client, client.transport.open_link(endpoint, 2)),
            CloseReason::kRefused);
  EXPECT_EQ(wait_until_closed(new_client, new_client.transport.open_link(endpoint, 2)),
            CloseReason::kUnreachable);
}

}  // namespace
}  // namespace banyan::test
