#include "net/local/frame_stream.hpp"

#include <sys/socket.h>

#include <array>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>

#include "net/frame_queue.hpp"
#include "os/io/socket_sender.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::net {
namespace {

// Bytes that one event reads before other streams are served.
constexpr size_t kReadBudgetBytes = size_t{256} << 10;

}  // namespace

// Pending handlers share the state, so it outlives the FrameStream.
class FrameStream::State : public std::enable_shared_from_this<State> {
 public:
  State(asio::io_context& context, os::FileDescriptor socket, Callbacks callbacks)
      : context_(context),
        socket_(context, asio::local::stream_protocol(), socket.release()),
        callbacks_(std::move(callbacks)) {
    if (callbacks_.on_first_sender) os::set_sender_reporting(socket_.native_handle(), true);
  }

  void send_frame(Frame frame) {
    if (!socket_.is_open()) return;
    queue_.push_frame(std::move(frame));
    if (std::exchange(is_write_pending_, true)) return;
    asio::post(context_, [self = shared_from_this()] { self->handle_writable(); });
  }

  void queue_frame(Frame frame) {
    if (socket_.is_open()) queue_.push_frame(std::move(frame));
  }

  void write_frames() {
    if (is_write_pending_) return;
    write_queue();
    is_write_pending_ = !queue_.empty();
    if (is_write_pending_) wait_writable();
  }

  size_t get_queued_bytes() const { return queue_.get_byte_count(); }

  void set_reading_paused(bool is_paused) {
    if (std::exchange(is_paused_, is_paused) && !is_paused) {
      asio::post(context_, [self = shared_from_this()] { self->handle_readable(); });
    }
  }

  void read_available() {
    asio::error_code error;
    // The additional byte makes room for the read that finds the end of the stream.
    read_frames(socket_.available(error) + 1, /*is_forced=*/true);
  }

  void wait_readable() {
    if (!socket_.is_open() || is_paused_ || std::exchange(is_read_pending_, true)) return;
    socket_.async_wait(asio::socket_base::wait_read, [self = shared_from_this()](asio::error_code) {
      self->is_read_pending_ = false;
      self->handle_readable();
    });
  }

  void close_socket() {
    write_queue();
    queue_ = {};
    asio::error_code error;
    socket_.close(error);
  }

 private:
  void handle_readable() {
    read_frames(kReadBudgetBytes, /*is_forced=*/false);
    if (socket_.is_open() && callbacks_.on_frames_handled) callbacks_.on_frames_handled();
    wait_readable();
  }

  void read_frames(size_t budget_bytes, bool is_forced) {
    while (socket_.is_open() && (is_forced || !is_paused_)) {
      if (const auto frame = reader_.take_frame()) {
        callbacks_.on_frame(*frame);
        continue;
      }
      if (reader_.has_oversized_frame()) {
        report_closed();
        return;
      }
      if (budget_bytes == 0) break;
      const auto space = reader_.prepare_space();
      const ssize_t result = receive_bytes(space);
      if (result < 0 && errno == EAGAIN) break;
      if (result <= 0) {
        report_closed();
        return;
      }
      const auto size = static_cast<size_t>(result);
      reader_.commit_bytes(size);
      budget_bytes -=
          size < space.size() && !is_forced ? budget_bytes : std::min(size, budget_bytes);
    }
    reader_.release_buffer();
  }

  ssize_t receive_bytes(std::span<uint8_t> space) {
    const int socket = socket_.native_handle();
    if (!callbacks_.on_first_sender) return recv(socket, space.data(), space.size(), MSG_DONTWAIT);
    pid_t sender_pid = 0;
    const ssize_t size = os::receive_with_sender(socket, space.data(), space.size(), sender_pid);
    if (size > 0) {
      os::set_sender_reporting(socket, false);
      std::exchange(callbacks_.on_first_sender, nullptr)(sender_pid);
    }
    return size;
  }

  void report_closed() {
    close_socket();
    reader_ = FrameReader();
    if (callbacks_.on_closed) callbacks_.on_closed();
  }

  void wait_writable() {
    socket_.async_wait(asio::socket_base::wait_write,
                       [self = shared_from_this()](asio::error_code) { self->handle_writable(); });
  }

  void handle_writable() {
    if (!socket_.is_open()) return;
    write_queue();
    if (!queue_.empty()) {
      wait_writable();
      return;
    }
    is_write_pending_ = false;
    if (callbacks_.on_drained) callbacks_.on_drained();
  }

  // A write error does not close the stream: the peer's last frames may still be unread.
  void write_queue() {
    std::array<iovec, 512> vectors;
    while (!queue_.empty()) {
      const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = queue_.gather_bytes(vectors)};
      const ssize_t size = sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (size < 0 && (errno == EAGAIN || errno == ENOBUFS || errno == ENOMEM)) return;
      queue_.consume_bytes(size < 0 ? queue_.get_byte_count() : static_cast<size_t>(size));
    }
  }

  asio::io_context& context_;
  asio::local::stream_protocol::socket socket_;
  Callbacks callbacks_;
  FrameReader reader_;
  FrameQueue queue_;
  bool is_paused_ = false;
  bool is_read_pending_ = false;
  bool is_write_pending_ = false;
};

FrameStream::FrameStream(asio::io_context& context, os::FileDescriptor socket, Callbacks callbacks)
    : state_(std::make_shared<State>(context, std::move(socket), std::move(callbacks))) {
  state_->wait_readable();
}

FrameStream::~FrameStream() { state_->close_socket(); }

void FrameStream::send_frame(Frame frame) { state_->send_frame(std::move(frame)); }

void FrameStream::queue_frame(Frame frame) { state_->queue_frame(std::move(frame)); }

void FrameStream::write_frames() { state_->write_frames(); }

size_t FrameStream::get_queued_bytes() const { return state_->get_queued_bytes(); }

void FrameStream::set_reading_paused(bool is_paused) { state_->set_reading_paused(is_paused); }

void FrameStream::read_available() {
  const auto state = state_;  // a callback may destroy this stream
  state->read_available();
}

}  // namespace banyan::net
