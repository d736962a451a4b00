#include <sys/resource.h>

#include <asio/write.hpp>
#include <deque>
#include <thread>

#include "net/host_resolver.hpp"
#include "net/tcp/listener.hpp"
#include "network_fixture.hpp"
#include "os/process/resources.hpp"
#include "rank_abi/message_types.hpp"
#include "wire/messaging_generated.h"

namespace banyan::test {
namespace {

using asio::ip::tcp;
using testing::HasSubstr;
using testing::ThrowsMessage;

class NetworkTest : public NetworkFixture {
 protected:
  NetworkTest() { os::raise_descriptor_limit(); }

  tcp::socket connect_stranger(ByteSpan bytes) {
    tcp::socket socket(context_);
    socket.connect({asio::ip::address_v4::loopback(), server_.network.get_endpoint().port});
    asio::write(socket, asio::buffer(bytes.data(), bytes.size()));
    return socket;
  }

  Peer client_{context_, make_options(1)};
  Peer server_{context_, make_options(2)};
};

TEST_F(NetworkTest, DeliversFramesOfAllSizesInOrder) {
  const std::vector<size_t> sizes{0, 1, 7, 4072, 16360, 16384, 65536, 3, 16 << 20, 100000, 5};
  const LinkId link = client_.open_link(server_);
  for (uint32_t index = 0; index < sizes.size(); ++index) {
    client_.transport.send_frame(link, make_test_frame(index, sizes[index]));
  }
  ASSERT_TRUE(run_until(context_, [&] { return server_.frames.size() == sizes.size(); }));
  for (uint32_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(server_.frames[index].type, index);
    EXPECT_TRUE(is_intact(server_.frames[index], sizes[index]));
  }
  EXPECT_TRUE(transfer_frame(server_, server_.last_link, client_));
  EXPECT_EQ(client_.connected_links, std::set{link});
  EXPECT_EQ(client_.network.get_statistics().bytes_sent(),
            server_.network.get_statistics().bytes_received());
  EXPECT_EQ(client_.network.get_statistics().connections_opened(), 1);
}

TEST_F(NetworkTest, AcceptsOnlyAnExitReportThatItsNodeHasSigned) {
  std::vector<uint64_t> incarnations;
  server_.network.set_exit_report_handler(
      [&](uint64_t incarnation) { incarnations.push_back(incarnation); });
  const Endpoint& endpoint = server_.network.get_endpoint();
  const os::ExitMessage report = client_.network.make_exit_report(endpoint, 2);
  for (size_t index = 0; index < report.bytes.size(); ++index) {
    auto corrupted_bytes = report.bytes;
    corrupted_bytes[index] ^= 1;
    connect_stranger(corrupted_bytes);
    connect_stranger(ByteSpan(report.bytes).first(index));
  }
  net::NetworkOptions other_options = make_options(3);
  other_options.key.push_back(0);
  Peer other_tree(context_, other_options);
  os::send_exit_messages({other_tree.network.make_exit_report(endpoint, 2), {}});
  os::send_exit_messages({os::ExitMessage(), report});
  ASSERT_TRUE(transfer_frame(client_, client_.open_link(server_), server_));
  ASSERT_TRUE(run_until(context_, [&] { return !incarnations.empty(); }));
  EXPECT_EQ(incarnations, std::vector<uint64_t>{1});
}

TEST_F(NetworkTest, OnlyFullMessageFragmentsEnlargeReads) {
  constexpr size_t kFrameCount = 128;
  asio::io_context receiver_context;
  Peer receiver(receiver_context, make_options(3));
  const LinkId link = client_.open_link(receiver);
  const auto count_bytes = [&] { return receiver.network.get_statistics().bytes_received(); };
  const auto measure_max_read_bytes = [&](uint32_t type, size_t payload_size) {
    receiver.frames.clear();
    const Frame sent_frame = make_test_frame(type, payload_size);
    for (size_t index = 0; index < kFrameCount; ++index) {
      client_.transport.send_frame(link, sent_frame);
    }
    uint64_t max_read_bytes = 0;
    EXPECT_TRUE(run_until(context_, [&] {
      context_.poll();  // fills the socket
      for (uint64_t start = count_bytes(); receiver_context.poll_one() > 0; start = count_bytes()) {
        max_read_bytes = std::max(max_read_bytes, count_bytes() - start);
      }
      return receiver.frames.size() == kFrameCount;
    }));
    for (const Frame& frame : receiver.frames) EXPECT_TRUE(is_intact(frame, payload_size));
    return max_read_bytes;
  };
  EXPECT_LE(measure_max_read_bytes(1, kMaxFragmentSize + 40), 64 << 10);
  EXPECT_LE(measure_max_read_bytes(kFrameType<wire::PacketBatch>, 40000), 64 << 10);
  EXPECT_THAT(measure_max_read_bytes(kFrameType<wire::PacketBatch>, kMaxFragmentSize + 40),
              testing::AllOf(testing::Gt(64 << 10), testing::Le(256 << 10)));
}

TEST_F(NetworkTest, FlushNeedsNoEventLoop) {
  asio::io_context receiver_context;
  Peer receiver(receiver_context, make_options(3));
  const LinkId link = client_.open_link(receiver);
  ASSERT_TRUE(run_until(context_, [&] {
    receiver_context.poll();
    return client_.connected_links.contains(link);
  }));
  client_.transport.send_frame(link, make_test_frame(1, 10));
  client_.transport.flush_link(link);
  EXPECT_TRUE(run_until(receiver_context, [&] { return receiver.frames.size() == 1; }));
}

TEST_F(NetworkTest, CloseSendsQueuedFramesAndRaisesNoEvent) {
  const LinkId link = client_.open_link(server_);
  ASSERT_TRUE(transfer_frame(client_, link, server_));
  server_.transport.send_frame(server_.last_link, make_test_frame(1, 1));
  client_.transport.send_frame(link, make_test_frame(2, 8 << 20));
  client_.transport.close_link(link);
  EXPECT_EQ(wait_until_closed(server_, server_.last_link), CloseReason::kReset);
  EXPECT_TRUE(is_intact(server_.frames.back(), 8 << 20));
  context_.run_for(20ms);
  EXPECT_TRUE(client_.frames.empty() && client_.close_reasons.empty());
}

TEST_F(NetworkTest, FramesWaitForAHandler) {
  server_.transport.set_handler(nullptr);
  const LinkId link = client_.open_link(server_);
  for (uint32_t index = 0; index < 100; ++index) {
    client_.transport.send_frame(link, make_test_frame(index, 3000));
  }
  context_.run_for(100ms);
  server_.transport.set_handler(&server_);
  ASSERT_TRUE(run_until(context_, [&] { return server_.frames.size() == 100; }));
  for (const Frame& frame : server_.frames) EXPECT_TRUE(is_intact(frame, 3000));
}

TEST_F(NetworkTest, AnotherIncarnationRefuses) {
  const LinkId link = client_.transport.open_link(server_.network.get_endpoint(), 99);
  EXPECT_EQ(wait_until_closed(client_, link), CloseReason::kRefused);
}

TEST_F(NetworkTest, AnotherKeyRefuses) {
  auto options = make_options(3);
  options.key = {9};
  Peer stranger(context_, options);
  const LinkId link = stranger.open_link(server_);
  stranger.transport.send_frame(link, make_test_frame(1, 1));
  EXPECT_EQ(wait_until_closed(stranger, link), CloseReason::kRefused);
  EXPECT_THAT(stranger.close_detail, HasSubstr("another key"));
  EXPECT_TRUE(server_.frames.empty() && server_.close_reasons.empty());
}

TEST_F(NetworkTest, ExitResetsLinksAndRefusesNewOnes) {
  auto peer = std::make_unique<Peer>(context_, make_options(3));
  const LinkId link = client_.open_link(*peer);
  ASSERT_TRUE(transfer_frame(client_, link, *peer));
  const LinkId unaccepted_link = client_.open_link(*peer);
  peer.reset();
  EXPECT_EQ(wait_until_closed(client_, link), CloseReason::kReset);
  EXPECT_EQ(wait_until_closed(client_, unaccepted_link), CloseReason::kRefused);
}

TEST_F(NetworkTest, ForwardSecrecyWorksAndCannotBeDeclined) {
  auto options = make_options(3);
  options.has_forward_secrecy = true;
  Peer agent(context_, options);
  options.is_listening = false;
  Peer caller(context_, options);
  EXPECT_TRUE(transfer_frame(caller, caller.open_link(agent), agent));
  EXPECT_EQ(wait_until_closed(caller, caller.open_link(server_)), CloseReason::kReset);
}

TEST_F(NetworkTest, SkipsWrongAddressesAndRemembersTheRightOne) {
  const uint16_t port = server_.network.get_endpoint().port;
  const tcp::acceptor silent_listener(context_, {asio::ip::make_address("127.0.0.3"), port});
  const Endpoint endpoint =
      net::make_endpoint({asio::ip::make_address("127.0.0.2"), asio::ip::make_address("127.0.0.3"),
                          asio::ip::make_address("127.0.0.1")},
                         port);
  ASSERT_TRUE(transfer_frame(client_, client_.transport.open_link(endpoint, 2), server_));
  EXPECT_EQ(client_.network.get_statistics().connections_opened(), 3);
  ASSERT_TRUE(transfer_frame(client_, client_.transport.open_link(endpoint, 2), server_));
  EXPECT_EQ(client_.network.get_statistics().connections_opened(), 4);
}

TEST_F(NetworkTest, StrangersAreBoundedAndDoNotLockPeersOut) {
  const net::Preamble preamble{.service = static_cast<uint8_t>(net::Service::kMesh),
                               .incarnation = 2};
  const std::string junk(200, 'x');
  const std::string junk_hello = std::string(as_string_view(preamble.get_bytes())) + junk;
  std::vector<tcp::socket> silent_sockets;
  std::vector<tcp::socket> sockets;
  for (size_t index = 0; index < net::get_unauthenticated_limit() * 2; ++index) {
    silent_sockets.push_back(connect_stranger({}));
    for (const ByteSpan bytes : {preamble.get_bytes().first(3), preamble.get_bytes(),
                                 as_byte_span(junk), as_byte_span(junk_hello)}) {
      sockets.push_back(connect_stranger(bytes));
    }
    context_.poll();
  }
  EXPECT_TRUE(transfer_frame(client_, client_.open_link(server_), server_));
  const size_t open_count = std::ranges::count_if(sockets, [](tcp::socket& socket) {
    char byte = 0;
    return recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN;
  });
  EXPECT_LE(open_count, net::get_unauthenticated_limit() * 2);
  EXPECT_TRUE(server_.close_reasons.empty());
}

TEST_F(NetworkTest, AcceptsABurstOfPeersBeyondTheUnauthenticatedLimit) {
  const size_t link_count = net::get_unauthenticated_limit() * 6;
  for (size_t index = 0; index < link_count; ++index) {
    client_.transport.send_frame(client_.open_link(server_), make_test_frame(1, 1));
  }
  EXPECT_TRUE(run_until(context_, [&] { return server_.frames.size() == link_count; }));
  EXPECT_EQ(client_.network.get_statistics().connections_opened(), link_count);
}

TEST_F(NetworkTest, RecoversFromDescriptorExhaustion) {
  ASSERT_TRUE(transfer_frame(client_, client_.open_link(server_), server_));
  const LinkId link = client_.open_link(server_);
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit low_limit{3, original_limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low_limit);
  EXPECT_EQ(wait_until_closed(client_, client_.open_link(server_)), CloseReason::kUnreachable);
  EXPECT_LT(context_.run_for(100ms), 100) << "the acceptor spins";
  setrlimit(RLIMIT_NOFILE, &original_limit);
  EXPECT_TRUE(transfer_frame(client_, link, server_));
}

TEST_F(NetworkTest, PausedPeerIsNotUnreachable) {
  asio::io_context paused_context;
  Peer peer(paused_context, make_options(3));
  const auto run_until_received = [&](size_t frame_count) {
    return run_until(context_, [&] {
      paused_context.poll();
      return peer.frames.size() == frame_count;
    });
  };
  const LinkId link = client_.open_link(peer);
  client_.transport.send_frame(link, make_test_frame(1, 1));
  ASSERT_TRUE(run_until_received(1));
  client_.transport.send_frame(link, make_test_frame(2, 16 << 20));
  client_.transport.send_frame(client_.open_link(peer), make_test_frame(3, 1));
  context_.run_for(4500ms);
  EXPECT_TRUE(client_.close_reasons.empty());
  EXPECT_TRUE(run_until_received(3));
}

TEST_F(NetworkTest, MembershipIsServedWhileTheMainThreadIsBlocked) {
  struct EchoHandler : LinkHandler {
    void on_link_connected(LinkId /*link*/) override {}
    void on_frame(LinkId link, const Frame& frame) override { transport->send_frame(link, frame); }
    void on_link_closed(LinkId /*link*/, CloseReason /*reason*/,
                        const std::string& /*detail*/) override {}
    Transport* transport = nullptr;
  } handler;
  asio::io_context blocked_context;
  asio::io_context monitor_context;
  net::Network network(blocked_context, monitor_context, make_options(3));
  handler.transport = &network.get_transport(net::Service::kMembership);
  handler.transport->set_handler(&handler);
  const std::jthread monitor_thread([&] { monitor_context.run(); });
  Peer peer(context_, make_options(4), net::Service::kMembership);
  EXPECT_TRUE(transfer_frame(peer, peer.transport.open_link(network.get_endpoint(), 3), peer));
  monitor_context.stop();
}

TEST_F(NetworkTest, ConstructorNamesTheCauseOfAFailure) {
  auto options = make_options(3);
  const auto create_network = [&] { net::Network(context_, context_, options); };
  options.first_port = options.last_port = server_.network.get_endpoint().port;
  EXPECT_THAT(create_network, ThrowsMessage<std::runtime_error>(HasSubstr("already in use")));
  options.interface = "missing0";
  EXPECT_THAT(create_network, ThrowsMessage<std::runtime_error>(HasSubstr("missing0")));
  options.interface = "127.0.0.0/33";
  EXPECT_THAT(create_network, ThrowsMessage<std::runtime_error>(HasSubstr("CIDR")));
}

TEST_F(NetworkTest, ProcessesShareAPortRangeUntilItIsFull) {
  auto options = make_options(3);
  options.last_port = server_.network.get_endpoint().port;
  options.first_port = options.last_port - 200;
  std::deque<net::Network> networks;
  const auto fill_range = [&] {
    for (int index = 0; index < 1000; ++index) networks.emplace_back(context_, context_, options);
  };
  EXPECT_THAT(fill_range,
              ThrowsMessage<std::runtime_error>(HasSubstr("no free port in the port range")));
  EXPECT_GT(networks.size(), 1);
  for (const auto& network : networks) {
    EXPECT_THAT(network.get_endpoint().port,
                testing::AllOf(testing::Ge(options.first_port), testing::Lt(options.last_port)));
  }
}

TEST_F(NetworkTest, ResolvedEndpointIsConnectable) {
  net::HostResolver resolver(context_);
  Endpoint endpoint;
  resolver.resolve_host(
      "127.0.0.1", server_.network.get_endpoint().port,
      [&](const Endpoint& result, const std::string& /*error*/) { endpoint = result; });
  ASSERT_TRUE(run_until(context_, [&] { return !endpoint.addresses.empty(); }));
  EXPECT_TRUE(transfer_frame(client_, client_.transport.open_link(endpoint, 2), server_));
}

}  // namespace
}  // namespace banyan::test
