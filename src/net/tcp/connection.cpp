#include "net/tcp/connection.hpp"

#include <netinet/tcp.h>

#include <asio/post.hpp>
#include <system_error>

#include "net/tcp/listener.hpp"
#include "rank_abi/message_types.hpp"
#include "wire/messaging_generated.h"

namespace banyan::net {
namespace {

using asio::ip::tcp;

// Per read of a stream of full message fragments, so that several share one write to their rank.
constexpr size_t kStreamReadBytes = size_t{256} << 10;
// A busy link moves one buffer, and then lets the event loop run this many times. A small message
// needs that many iterations to cross the daemon, so it waits for one buffer at most.
constexpr int kIterationsBetweenBuffers = 3;
constexpr size_t kMaxSharedFrameBufferBytes = size_t{512} << 10;
constexpr Duration kShutdownTimeout = std::chrono::seconds(5);
constexpr Duration kHandoverTimeout = std::chrono::seconds(10);
// A port with a wrong MTU passes handshakes and heartbeats, and drops full segments without any
// ICMP message. So links that are opened within this time after a stall use segments that fit the
// 576 bytes that every IPv4 host must accept, in both directions.
constexpr Duration kSmallSegmentPeriod = std::chrono::seconds(60);
constexpr int kSmallSegmentBytes = 536;
constexpr uint8_t kTlsAlertRecord = 21;
constexpr uint8_t kTlsHandshakeRecord = 22;

CloseReason classify_error(int error) {
  if (error == ECONNREFUSED) return CloseReason::kRefused;
  return error == ECONNRESET || error == EPIPE || error == ECONNABORTED ? CloseReason::kReset
                                                                        : CloseReason::kUnreachable;
}

std::string describe_error(int error) { return std::generic_category().message(error); }

template <typename Value>
void set_option(tcp::socket& socket, int level, int name, Value value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

// Asio polls the descriptors once per iteration.
template <typename Handler>
void post_after_iterations(asio::io_context& context, int iteration_count, Handler handler) {
  asio::post(context, [&context, iteration_count, handler = std::move(handler)]() mutable {
    if (iteration_count == 0) {
      handler();
    } else {
      post_after_iterations(context, iteration_count - 1, std::move(handler));
    }
  });
}

}  // namespace

Connection::Connection(ConnectionContext& context, Observer& observer, LinkId link,
                       const Preamble& preamble)
    : context_(&context),
      observer_(&observer),
      link_(link),
      preamble_(preamble),
      socket_(context.io_context),
      progress_timer_(context.scheduler),
      failure_timer_(context.scheduler) {}

auto Connection::bind_handler(void (Connection::*method)()) {
  return [weak_self = weak_from_this(), method](const asio::error_code& /*error*/ = {}) {
    const auto self = weak_self.lock();
    if (self && self->state_ != State::kClosed) (*self.*method)();
  };
}

void Connection::schedule_next_buffer(void (Connection::*method)()) {
  post_after_iterations(context_->io_context, kIterationsBetweenBuffers, bind_handler(method));
}

bool Connection::adopt_socket(os::FileDescriptor socket) {
  asio::error_code error(errno, asio::system_category());
  if (socket) socket_.assign(remote_endpoint_.protocol(), socket.get(), error);
  if (error) {
    schedule_failure({}, CloseReason::kUnreachable, error.message());
    return false;
  }
  socket.release();
  return true;
}

void Connection::start_client(const tcp::endpoint& remote_endpoint) {
  remote_endpoint_ = remote_endpoint;
  ++context_->opened_count;
  const int family = remote_endpoint.protocol().family();
  if (!adopt_socket(
          os::FileDescriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)))) {
    return;
  }
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  // Until the link is established, each acknowledgement shares the packet of the next flight.
  set_option(socket_, IPPROTO_TCP, TCP_QUICKACK, 0);
  const bool must_not_stall =
      !context_->detects_write_stalls && !remote_endpoint.address().is_loopback();
  if (must_not_stall ||
      context_->write_stall_time > context_->scheduler.get_time() - kSmallSegmentPeriod) {
    set_option(socket_, IPPROTO_TCP, TCP_MAXSEG, kSmallSegmentBytes);
  }
  if (::connect(socket_.native_handle(), remote_endpoint.data(), remote_endpoint.size()) != 0) {
    const int error = errno;
    if (error != EINPROGRESS) {
      schedule_failure({}, classify_error(error), describe_error(error));
      return;
    }
  }
  socket_.async_wait(tcp::socket::wait_write, bind_handler(&Connection::handle_connected));
  watch_progress(StallDetector::kSampleInterval);
}

void Connection::start_server(os::FileDescriptor socket) {
  if (!adopt_socket(std::move(socket))) return;
  state_ = State::kHandshaking;
  context_->received_bytes += sizeof(Preamble);
  schedule_failure(kAuthenticationTimeout, CloseReason::kReset, "the handshake timed out");
  resume_reading();
}

void Connection::handle_connected() {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) {
    report_failure(classify_error(error), describe_error(error));
    return;
  }
  // An unconnected socket reports a hang-up when it is registered, which may end the wait early.
  if (sample_socket(socket_.native_handle()).is_connecting) {
    socket_.async_wait(tcp::socket::wait_write, bind_handler(&Connection::handle_connected));
    return;
  }
  state_ = State::kHandshaking;
  awaits_first_reply_ = true;
  const ByteSpan preamble = preamble_.get_bytes();
  writer_.get_unsent_bytes().assign(preamble.begin(), preamble.end());
  tls_.emplace(context_->tls, TlsSession::Role::kClient, preamble);
  ByteSpan input;
  advance_handshake(input);
  wait_readable();
}

void Connection::resume_reading() {
  if (is_tcp_connected()) asio::post(context_->io_context, bind_handler(&Connection::read_socket));
}

void Connection::wait_readable() {
  if (state_ == State::kClosed || std::exchange(is_read_pending_, true)) return;
  socket_.async_wait(tcp::socket::wait_read, bind_handler(&Connection::handle_readable));
}

void Connection::handle_readable() {
  is_read_pending_ = false;
  read_socket();
}

void Connection::read_socket() {
  deliver_frames();
  if (state_ == State::kClosed || (state_ == State::kEstablished && !context_->is_reading)) return;
  if (!receive_bytes()) {
    wait_readable();
  } else if (!std::exchange(is_read_pending_, true)) {
    schedule_next_buffer(&Connection::handle_readable);
  }
}

bool Connection::receive_bytes() {
  auto& buffer = context_->input_buffer;
  if (!buffer) buffer = std::make_unique_for_overwrite<uint8_t[]>(kStreamReadBytes);
  const size_t capacity = is_receiving_stream_ ? kStreamReadBytes : kSocketBufferBytes;
  const ssize_t size = recv(socket_.native_handle(), buffer.get(), capacity, 0);
  const int error = errno;
  if (size < 0 && error == EAGAIN) return false;
  if (size == 0) {
    report_failure(CloseReason::kReset, "the peer closed the connection");
    return false;
  }
  if (size < 0) {
    // After the connect, ECONNREFUSED comes from a packet filter and proves nothing.
    report_failure(error == ECONNREFUSED ? CloseReason::kUnreachable : classify_error(error),
                   describe_error(error));
    return false;
  }
  ByteSpan input(buffer.get(), static_cast<size_t>(size));
  context_->received_bytes += input.size();
  if (state_ == State::kHandshaking) advance_handshake(input);
  if (state_ == State::kEstablished && !input.empty()) decrypt_frames(input);
  return static_cast<size_t>(size) == capacity;
}

void Connection::advance_handshake(ByteSpan& input) {
  if (!input.empty() && std::exchange(awaits_first_reply_, false) &&
      input[0] != kTlsHandshakeRecord && input[0] != kTlsAlertRecord) {
    report_failure(CloseReason::kRefused, "another process listens on the port");
    return;
  }
  if (!tls_) tls_.emplace(context_->tls, TlsSession::Role::kServer, preamble_.get_bytes());
  const auto status = tls_->advance_handshake(input, writer_.get_unsent_bytes());
  if (status == TlsSession::HandshakeStatus::kComplete) {
    state_ = State::kEstablished;
    failure_timer_.cancel();
    set_keepalive(false);
    if (!writer_.get_unsent_bytes().empty()) schedule_write();  // together with the first frames
    asio::post(context_->io_context, bind_handler(&Connection::enable_quick_acknowledgements));
    observer_->on_established(*this);
    return;
  }
  if (!is_write_pending_) handle_writable();
  if (status == TlsSession::HandshakeStatus::kKeyRejected) {
    report_failure(CloseReason::kRefused, "authentication failed: the peer has another key");
  } else if (status == TlsSession::HandshakeStatus::kFailed) {
    report_failure(CloseReason::kReset, "the TLS handshake failed");
  }
}

void Connection::decrypt_frames(ByteSpan input) {
  reader_.borrow_buffer(context_->frame_buffer);
  for (bool has_more = true; has_more && state_ == State::kEstablished;) {
    const auto space = reader_.prepare_space();
    const auto size = tls_->decrypt_bytes(input, space);
    if (!size) {
      report_failure(CloseReason::kReset, "a TLS record is invalid");
      return;
    }
    has_more = !input.empty() || *size == space.size();
    reader_.commit_bytes(*size);
    deliver_frames();
  }
  ReceiveBuffer buffer = reader_.release_buffer();
  if (buffer.words && buffer.capacity_bytes <= kMaxSharedFrameBufferBytes) {
    context_->frame_buffer = std::move(buffer);
  }
}

void Connection::deliver_frames() {
  while (state_ == State::kEstablished && context_->is_reading) {
    if (const auto frame = reader_.take_frame()) {
      deliver_frame(*frame);
    } else if (reader_.has_oversized_frame()) {
      report_failure(CloseReason::kReset, "a frame exceeds the size limit");
    } else {
      return;
    }
  }
}

void Connection::deliver_frame(const Frame& frame) {
  is_receiving_stream_ =
      frame.type == kFrameType<wire::PacketBatch> && frame.payload.size() > kMaxFragmentSize;
  if (frame.type != kFrameType<wire::LinkHandover>) {
    if (!awaits_handover_) observer_->on_frame(*this, frame);
  } else if (!std::exchange(awaits_handover_, false)) {
    report_failure(CloseReason::kReset, "the peer closed the connection");
  } else if (!is_shutting_down_) {
    failure_timer_.cancel();
    watch_progress(StallDetector::kSampleInterval);
  }
}

void Connection::change_service(ConnectionContext& context, Observer& observer, LinkId link,
                                bool awaits_handover) {
  context_ = &context;
  observer_ = &observer;
  link_ = link;
  awaits_handover_ = awaits_handover;
  if (awaits_handover) {
    schedule_failure(kHandoverTimeout, CloseReason::kUnreachable, "the handover timed out");
  } else {
    send_frame(make_frame(wire::LinkHandoverT{}));
  }
}

void Connection::send_frame(Frame frame) {
  writer_.push_frame(std::move(frame));
  schedule_write();
}

bool Connection::is_stalled() {
  if (!is_tcp_connected()) return true;
  const TcpSample sample = sample_socket(socket_.native_handle());
  if (context_->reports_early_stalls) {
    return sample.unanswered_count > 0 || sample.is_retransmission_overdue;
  }
  return state_ == State::kEstablished && sample.unanswered_count > 0;
}

void Connection::record_write_stall() {
  if (state_ == State::kEstablished && context_->detects_write_stalls) {
    context_->write_stall_time = context_->scheduler.get_time();
  }
}

void Connection::shut_down() {
  if (context_->treats_close_as_stall || (context_->detects_write_stalls && is_stalled())) {
    record_write_stall();
  }
  is_shutting_down_ = true;
  schedule_failure(kShutdownTimeout, CloseReason::kReset, "the shutdown timed out");
  schedule_write();
}

bool Connection::try_abort() {
  if (awaits_handover_) return false;
  if (is_stalled()) record_write_stall();
  set_option(socket_, SOL_SOCKET, SO_LINGER, linger{1, 0});
  close_socket();
  return true;
}

void Connection::schedule_write() {
  if (std::exchange(is_write_pending_, true)) return;
  asio::post(context_->io_context, bind_handler(&Connection::handle_writable));
}

void Connection::handle_writable() {
  const EncryptedWriter::Result result = writer_.write_buffer(*context_);
  // The kernel clears this whenever a delayed acknowledgement times out.
  if (context_->delays_acknowledgements) set_option(socket_, IPPROTO_TCP, TCP_QUICKACK, 0);
  is_write_pending_ = result != EncryptedWriter::Result::kDrained;
  switch (result) {
    case EncryptedWriter::Result::kLimited:
      context_->egress_limiter.wait_until_writable(bind_handler(&Connection::handle_writable));
      break;
    case EncryptedWriter::Result::kBlocked:
      socket_.async_wait(tcp::socket::wait_write, bind_handler(&Connection::handle_writable));
      break;
    case EncryptedWriter::Result::kHasMoreFrames:
      schedule_next_buffer(&Connection::handle_writable);
      break;
    case EncryptedWriter::Result::kDrained:
      // Closing a socket with unread input would reset it and discard the kernel's unsent bytes.
      if (is_shutting_down_) shutdown(socket_.native_handle(), SHUT_WR);
      break;
  }
  watch_progress(StallDetector::kSampleInterval);
}

void Connection::write_available() { writer_.write_available(*context_); }

void Connection::watch_progress(Duration delay) {
  const bool detects_stalls = state_ == State::kEstablished ? context_->detects_write_stalls
                                                            : context_->detects_connect_stalls;
  // Until the handover, closing could discard frames that the previous service cannot resend.
  if (!detects_stalls || awaits_handover_ || progress_timer_.is_pending()) return;
  progress_timer_.start(delay, bind_handler(&Connection::check_progress));
}

void Connection::check_progress() {
  const TcpSample sample = sample_socket(socket_.native_handle());
  if (stall_detector_.add_sample(sample, context_->scheduler.get_time(),
                                 context_->min_write_stall_duration)) {
    record_write_stall();
    set_option(socket_, SOL_SOCKET, SO_LINGER, linger{1, 0});  // stops the retransmissions
    report_failure(CloseReason::kUnreachable, "the host does not answer");
    return;
  }
  // A client that waits for the server's hello has no data outstanding that would reveal a stall.
  if (state_ == State::kHandshaking) set_keepalive(true);
  if (sample.has_outstanding_data || state_ != State::kEstablished) {
    watch_progress(stall_detector_.get_sample_interval());
  }
}

// A delayed one could stall a burst of small frames, because the first window is ten packets.
void Connection::enable_quick_acknowledgements() {
  set_option(socket_, IPPROTO_TCP, TCP_QUICKACK, 1);
}

void Connection::set_keepalive(bool is_enabled) {
  if (std::exchange(has_keepalive_, is_enabled) == is_enabled) return;
  set_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, is_enabled ? 1 : 0);
}

void Connection::close_socket() {
  state_ = State::kClosed;
  progress_timer_.cancel();
  failure_timer_.cancel();
  context_->egress_limiter.remove_socket(socket_.native_handle());
  asio::error_code error;
  socket_.close(error);
}

void Connection::schedule_failure(Duration delay, CloseReason reason, std::string detail) {
  failure_timer_.start(delay, [this, reason, detail = std::move(detail)] {
    shared_from_this()->report_failure(reason, detail);
  });
}

void Connection::report_failure(CloseReason reason, const std::string& detail) {
  if (context_->treats_close_as_stall) record_write_stall();
  close_socket();
  observer_->on_failed(*this, reason, detail);
}

}  // namespace banyan::net
