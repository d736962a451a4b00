// The links of one service between two processes that inherit a socket pair from a common parent.
// No other process can reach such a link, so it has neither a port nor TLS.
//
// open_link creates another socket pair and passes one end through the inherited socket. The peer
// answers with an empty frame, which completes the handshake.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <map>
#include <optional>

#include "core/base/transport.hpp"
#include "net/local/frame_stream.hpp"

namespace banyan::net {

// Needs a shared_ptr.
class PairTransport final : public Transport, public std::enable_shared_from_this<PairTransport> {
 public:
  PairTransport(asio::io_context& context, os::FileDescriptor inherited_socket);

  void set_handler(LinkHandler* handler) override;
  // There is only one peer, so both arguments are ignored.
  LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) override;
  void send_frame(LinkId link, Frame frame) override;
  void close_link(LinkId link) override { links_.erase(link); }

  // Callable from any thread.
  wire::Statistics get_statistics() const {
    return {sent_bytes_, received_bytes_, opened_count_, 0, 0};
  }

 private:
  struct Link {
    std::optional<FrameStream> stream;
    bool is_connected = false;
  };

  LinkId add_link(os::FileDescriptor socket, bool is_connected);
  void wait_for_link();
  void accept_link();
  bool has_peer_exited();
  void handle_frame(LinkId link, const Frame& frame);
  void handle_closed(LinkId link);

  asio::io_context& context_;
  asio::posix::stream_descriptor inherited_socket_;
  bool is_accept_pending_ = false;
  LinkHandler* handler_ = nullptr;
  LinkId last_link_ = 0;
  std::map<LinkId, Link> links_;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
  std::atomic<uint64_t> opened_count_ = 0;
};

}  // namespace banyan::net
