#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>
#include <vector>

#include "net/frame_queue.hpp"
#include "net/tcp/connection_context.hpp"

namespace banyan::net {

// Encrypts the queued frames of one connection and writes them to its socket, one buffer at a
// time. It never blocks and has no callbacks: the connection schedules the next write.
class EncryptedWriter {
 public:
  enum class Result : uint8_t {
    kDrained,
    kHasMoreFrames,
    kBlocked,  // the socket's buffer is full
    kLimited,  // the context's EgressLimiter forbids the write
  };

  // `tls` must hold an established session by the first push_frame.
  EncryptedWriter(asio::ip::tcp::socket& socket, std::optional<TlsSession>& tls)
      : socket_(socket), tls_(tls) {}

  void push_frame(Frame frame) { queue_.push_frame(std::move(frame)); }
  // What the socket has not accepted yet. It precedes the frames, and the handshake appends to it.
  std::vector<uint8_t>& get_unsent_bytes() { return unsent_bytes_; }

  Result write_buffer(ConnectionContext& context);
  // Writes all that the socket accepts, regardless of the EgressLimiter.
  void write_available(ConnectionContext& context);

 private:
  // Returns null if the queued frames are exempt: they are small, or the peer is on this host.
  EgressLimiter* find_egress_limiter(ConnectionContext& context);
  Result send_buffer(ConnectionContext& context, EgressLimiter* limiter);
  size_t choose_write_size(const EgressLimiter* limiter);
  bool encrypt_frames(std::vector<uint8_t>& output, size_t target_bytes);
  size_t send_bytes(ConnectionContext& context, ByteSpan bytes);

  asio::ip::tcp::socket& socket_;
  std::optional<TlsSession>& tls_;
  FrameQueue queue_;
  std::vector<uint8_t> unsent_bytes_;
  std::optional<bool> is_peer_local_;
};

}  // namespace banyan::net
