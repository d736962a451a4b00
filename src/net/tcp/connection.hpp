#pragma once

#include <asio/ip/tcp.hpp>
#include <memory>
#include <optional>
#include <string>

#include "core/base/transport.hpp"
#include "net/tcp/connection_context.hpp"
#include "net/tcp/encrypted_writer.hpp"
#include "net/tcp/preamble.hpp"
#include "net/tcp/stall_detector.hpp"
#include "net/tls/tls.hpp"
#include "os/io/file_descriptor.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::net {

// One TCP socket under TLS. Its owner holds a shared_ptr and may drop it at any time, also in a
// callback, after calling close_socket. No callback runs inside a call to the connection.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void on_established(Connection& connection) = 0;
    virtual void on_frame(Connection& connection, const Frame& frame) = 0;
    // The last event; the socket is closed. kRefused describes this address only.
    virtual void on_failed(Connection& connection, CloseReason reason,
                           const std::string& detail) = 0;
  };

  Connection(ConnectionContext& context, Observer& observer, LinkId link, const Preamble& preamble);

  void start_client(const asio::ip::tcp::endpoint& remote_endpoint);
  // The preamble has been read from `socket`.
  void start_server(os::FileDescriptor socket);

  // These two require an established connection.
  void send_frame(Frame frame);
  // Sends the queued frames and the end of the stream. Fails when the peer closes, or on a timeout.
  void shut_down();
  // Resets the connection without an event. Returns false and does nothing before the handover,
  // because the previous service cannot resend its frames.
  bool try_abort();

  // Moves an established connection to another service of the same thread. One end sends a
  // LinkHandover. The other, with `awaits_handover`, discards the frames that precede it; without
  // this call it treats a LinkHandover as the end of the stream.
  void change_service(ConnectionContext& context, Observer& observer, LinkId link,
                      bool awaits_handover);

  void resume_reading();
  // Writes the queued frames that the socket accepts without blocking.
  void write_available();
  void close_socket();

  LinkId get_link() const { return link_; }
  // Of a client.
  const asio::ip::tcp::endpoint& get_remote_endpoint() const { return remote_endpoint_; }
  bool is_tcp_connected() const { return state_ != State::kConnecting; }
  // See Transport::is_link_stalled.
  bool is_stalled();
  void set_keepalive(bool is_enabled);

 private:
  enum class State : uint8_t { kConnecting, kHandshaking, kEstablished, kClosed };

  // Returns a handler that calls `method` unless the connection has been closed or destroyed.
  auto bind_handler(void (Connection::*method)());
  void schedule_next_buffer(void (Connection::*method)());
  bool adopt_socket(os::FileDescriptor socket);
  void handle_connected();
  void wait_readable();
  void handle_readable();
  void read_socket();
  // Returns whether the socket may hold more.
  bool receive_bytes();
  void advance_handshake(ByteSpan& input);
  void decrypt_frames(ByteSpan input);
  void deliver_frames();
  void deliver_frame(const Frame& frame);
  void schedule_write();
  void handle_writable();
  void watch_progress(Duration delay);
  void check_progress();
  void record_write_stall();
  void enable_quick_acknowledgements();
  void schedule_failure(Duration delay, CloseReason reason, std::string detail);
  void report_failure(CloseReason reason, const std::string& detail);

  ConnectionContext* context_;
  Observer* observer_;
  LinkId link_;
  Preamble preamble_;
  asio::ip::tcp::socket socket_;
  asio::ip::tcp::endpoint remote_endpoint_;
  State state_ = State::kConnecting;
  std::optional<TlsSession> tls_;
  FrameReader reader_;
  EncryptedWriter writer_{socket_, tls_};
  StallDetector stall_detector_;
  Timer progress_timer_;
  Timer failure_timer_;
  bool awaits_first_reply_ = false;
  bool awaits_handover_ = false;
  bool has_keepalive_ = false;
  bool is_receiving_stream_ = false;  // the last frame held a full message fragment
  bool is_read_pending_ = false;
  bool is_write_pending_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace banyan::net
