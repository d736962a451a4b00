#include <netinet/tcp.h>

#include "core/admission/root_connection.hpp"
#include "net/asio_scheduler.hpp"
#include "net/local/local_link_transport.hpp"
#include "network_fixture.hpp"

namespace banyan::test {
namespace {

using SilentRootTest = NetworkFixture;

// Whether this process has an established TCP socket with a segment size of at most 1,220 bytes.
bool has_small_segment_socket() {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
        info.tcpi_state == TCP_ESTABLISHED && info.tcpi_snd_mss <= 1220) {
      return true;
    }
  }
  return false;
}

TEST_F(SilentRootTest, ClientRedialsWithSmallSegmentsWhileItsLinkIsOpen) {
  Peer client(context_, make_options(1), net::Service::kClient);
  Peer root(context_, make_options(2), net::Service::kClient);
  net::AsioScheduler scheduler(context_);
  net::LocalLinkTransport transport(context_, as_byte_span("key"),
                                    [&]() -> Transport& { return client.transport; });
  RootConnection connection(scheduler, transport, {root.network.get_endpoint(), root.incarnation},
                            {NodeEntry{}});
  connection.connect_to_root();
  ASSERT_TRUE(run_until(context_, [&] { return !root.frames.empty(); }));
  LinkId answered_link = 0;
  ASSERT_TRUE(run_until(context_, [&] {
    if (!connection.is_connected() && answered_link != root.last_link) {
      answered_link = root.last_link;
      root.transport.send_frame(answered_link, make_frame(wire::TreeDescriptionT{}));
    }
    return connection.is_connected();
  }));

  // The root sends no heartbeat. The next frame is the hello on the client's new link.
  const size_t frame_count = root.frames.size();
  ASSERT_TRUE(run_until(context_, [&] { return root.frames.size() > frame_count; }));
  EXPECT_TRUE(has_small_segment_socket());
}

}  // namespace
}  // namespace banyan::test
