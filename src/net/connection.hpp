#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "core/base/transport.hpp"
#include "net/asio_scheduler.hpp"
#include "net/egress_limiter.hpp"
#include "net/frame_queue.hpp"
#include "net/preamble.hpp"
#include "net/stall_detector.hpp"
#include "net/tls.hpp"
#include "os/file_descriptor.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::net {

// What the connections of one service share. It outlives them.
struct ConnectionContext {
  asio::io_context& io_context;
  TlsContext& tls;
  // Whether a stall closes a link while it connects, and once it is established.
  bool detects_connect_stalls;
  bool detects_write_stalls;
  Duration min_write_stall_duration{};
  bool limits_egress = false;
  AsioScheduler scheduler{io_context};
  EgressLimiter egress_limiter{scheduler};
  // While false, established connections are not read.
  bool is_reading = false;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> opened_count = 0;
  // Lent to a connection for one event, so that an idle connection holds no buffer.
  std::unique_ptr<uint8_t[]> input_buffer;
  std::vector<uint8_t> output_buffer;
  ReceiveBuffer frame_buffer;
};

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
  // Returns null if the queued frames are exempt: they are small, or the peer is on this host.
  EgressLimiter* find_egress_limiter();
  // Returns false if `limiter` forbids the write.
  bool write_buffer(EgressLimiter* limiter);
  size_t choose_write_size(const EgressLimiter* limiter);
  bool encrypt_frames(std::vector<uint8_t>& output, size_t target_bytes);
  size_t send_bytes(ByteSpan bytes);
  void watch_progress(Duration delay);
  void check_progress();
  void set_keepalive(bool is_enabled);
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
  FrameQueue queue_;
  // Ciphertext that the socket has not accepted yet.
  std::vector<uint8_t> unsent_bytes_;
  StallDetector stall_detector_;
  Timer progress_timer_;
  Timer failure_timer_;
  std::optional<bool> is_peer_local_;
  bool awaits_first_reply_ = false;
  bool awaits_handover_ = false;
  bool has_keepalive_ = false;
  bool is_receiving_stream_ = false;  // the last frame held a full message fragment
  bool is_read_pending_ = false;
  bool is_write_pending_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace banyan::net
