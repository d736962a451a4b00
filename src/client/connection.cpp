#include "client/connection.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "client/session.hpp"
#include "os/io/descriptor_passing.hpp"
#include "os/io/socket_buffer.hpp"

namespace banyan::client {
namespace {

constexpr size_t kRetainedOutputCapacityBytes = size_t{1} << 20;
// Fragments are written in batches that fit the default buffer of a socket.
constexpr size_t kWriteBatchBytes = size_t{3} * kMaxFragmentSize;
// A follower cannot wait for the socket and the monitor together, so it alternates.
constexpr int kFollowerWriteWaitMs = 1;

}  // namespace

Connection::Connection(Monitor& monitor, Session& session, os::FileDescriptor session_socket,
                       os::FileDescriptor event_socket)
    : monitor_(monitor),
      session_(session),
      replies_{std::move(session_socket)},
      events_{std::move(event_socket)} {}

void Connection::queue_frame(uint32_t type, ByteSpan payload) {
  const ByteSpan header(builder_.GetBufferPointer(), builder_.GetSize());
  const Frame frame{type, Bytes(nullptr, header), Bytes(nullptr, payload)};
  const size_t offset = output_.size();
  output_.resize(offset + get_encoded_size(frame));
  encode_frame(frame, output_.data() + offset);
  builder_.Clear();
}

bool Connection::write_requests() {
  bool has_taken_fragment = false;
  while (true) {
    while (is_connected_ && get_queued_bytes() < kWriteBatchBytes &&
           session_.get_sender().queue_next_fragment()) {
      has_taken_fragment = true;
    }
    const bool may_have_fragments = get_queued_bytes() >= kWriteBatchBytes;
    write_output();
    if (is_write_blocked_ || !may_have_fragments) break;
  }
  if (has_taken_fragment) monitor_.notify_all();
  return has_taken_fragment;
}

bool Connection::pass_descriptor(int descriptor) const {
  return os::send_descriptor(events_.socket.get(), descriptor);
}

os::SharedMapping Connection::share_memory(const char* name, size_t size) const {
  const os::FileDescriptor file = os::create_sealed_file(name, size);
  os::SharedMapping memory = os::map_shared_file(file.get(), size);
  if (memory && !pass_descriptor(file.get())) memory.reset();
  return memory;
}

void Connection::write_output() {
  while (is_connected_ && get_queued_bytes() > 0) {
    const ssize_t size = send(replies_.socket.get(), output_.data() + output_offset_,
                              get_queued_bytes(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0) {
      if (errno != EAGAIN) disconnect();
      break;
    }
    output_offset_ += size;
    written_bytes_ += size;
  }
  is_write_blocked_ = get_queued_bytes() > 0;
  if (is_write_blocked_ && !std::exchange(has_large_buffer_, true)) {
    os::enlarge_send_buffer(replies_.socket.get());
  }
  if (output_offset_ < get_queued_bytes()) return;
  output_.erase(output_.begin(), output_.begin() + static_cast<ptrdiff_t>(output_offset_));
  output_offset_ = 0;
  if (output_.empty() && output_.capacity() > kRetainedOutputCapacityBytes) {
    output_ = std::vector<uint8_t>();
  }
}

Status Connection::flush_requests() {
  const uint64_t target_bytes = written_bytes_ + get_queued_bytes();
  for (write_requests(); written_bytes_ < target_bytes; write_requests()) {
    if (!is_connected_) return Status::kDisconnected;
    wait_for_sockets({});
  }
  return Status::kOk;
}

void Connection::disconnect() {
  if (!std::exchange(is_connected_, false)) return;
  // Unlike close, this wakes the leader, and reaches the daemon while a wrapper script has a copy.
  shutdown(replies_.socket.get(), SHUT_RDWR);
  session_.handle_disconnect();
  monitor_.notify_all();
}

void Connection::update_event_descriptor() {
  if (!has_event_descriptor()) return;
  // Unwritten flow control requests would stall delivery if the application only polled.
  const bool needs_call = is_write_blocked_ && !has_leader_;
  event_descriptor_.set_socket_watched(replies_.socket.get(),
                                       session_.get_sender().has_queued_messages());
  event_descriptor_.set_has_events(session_.has_events() || needs_call || !is_connected_);
}

void Connection::exchange_frames(Deadline deadline) {
  session_.get_sender().end_burst();
  if (write_requests()) deadline = Deadline(0);  // the caller may wait for just that fragment
  if (is_connected_) wait_for_sockets(deadline);
}

void Connection::wait_for_sockets(Deadline deadline) {
  if (has_leader_) {
    wait_as_follower(deadline);
  } else {
    wait_as_leader(deadline);
  }
}

void Connection::wait_as_leader(Deadline deadline) {
  std::array<pollfd, 2> sockets{{{replies_.socket.get(), POLLIN}, {events_.socket.get(), POLLIN}}};
  if (is_write_blocked_) sockets[0].events |= POLLOUT;
  has_leader_ = true;
  update_event_descriptor();
  monitor_.unlock();
  poll_sockets(sockets, deadline);
  monitor_.lock();
  if (std::exchange(is_poll_requested_, false)) poll(sockets.data(), sockets.size(), 0);
  if (sockets[1].revents != 0) {
    event_descriptor_.set_has_events(true);  // stays readable while the events leave the socket
    read_socket(events_, &Connection::handle_events);
  }
  if ((sockets[0].revents & ~POLLOUT) != 0) read_socket(replies_, &Connection::handle_replies);
  handle_replies();
  write_requests();
  update_event_descriptor();
  has_leader_ = false;
  monitor_.notify_all();
}

void Connection::poll_sockets(std::span<pollfd> sockets, Deadline deadline) {
  const auto poll_once = [&] { return poll(sockets.data(), sockets.size(), 0) != 0; };
  if (deadline.has_passed()) {
    poll_once();
    return;
  }
  busy_poller_.wait_for_event(
      poll_once, [&] { poll(sockets.data(), sockets.size(), deadline.get_remaining_ms()); });
}

void Connection::wait_as_follower(Deadline deadline) {
  update_event_descriptor();
  if (deadline.has_passed()) {
    // Only the leader reads, so a readable socket means that it is about to take the lock. Its
    // own poll may have returned before the latest frames arrived.
    std::array<pollfd, 2> sockets{
        {{replies_.socket.get(), POLLIN}, {events_.socket.get(), POLLIN}}};
    if (poll(sockets.data(), sockets.size(), 0) <= 0) return;
    is_poll_requested_ = true;
    while (is_poll_requested_) monitor_.wait_for_notification();
  } else if (is_write_blocked_) {
    pollfd socket{replies_.socket.get(), POLLOUT};
    monitor_.unlock();
    poll(&socket, 1, kFollowerWriteWaitMs);
    monitor_.lock();
  } else {
    monitor_.wait_for_notification(deadline);
  }
}

void Connection::read_socket(Input& input, void (Connection::*handle_frames)()) {
  // Reads on while a frame is incomplete, so that one round handles a frame that has arrived whole.
  constexpr size_t kReadBudgetBytes = size_t{256} << 10;
  for (size_t read_bytes = 0; read_bytes < kReadBudgetBytes;) {
    const auto space = input.reader.prepare_space();
    const ssize_t size = recv(input.socket.get(), space.data(), space.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) {
      disconnect();
      return;
    }
    input.reader.commit_bytes(size);
    (this->*handle_frames)();
    if (static_cast<size_t>(size) < space.size()) return;
    read_bytes += size;
  }
}

void Connection::handle_events() {
  while (const auto frame = events_.reader.take_frame()) {
    const auto* events = get_header<wire::rank::Events>(*frame);
    if (events == nullptr) {
      disconnect();
      return;
    }
    session_.handle_events(*events, frame->payload.get_span());
    ++event_frame_count_;
  }
}

void Connection::handle_replies() {
  if (!next_reply_) next_reply_ = replies_.reader.take_frame();
  for (; next_reply_; next_reply_ = replies_.reader.take_frame()) {
    if (const auto* replies = get_header<wire::rank::Replies>(*next_reply_)) {
      if (replies->preceding_event_frame_count() > event_frame_count_) return;
      session_.handle_replies(*replies);
      ++reply_frame_count_;
    } else if (const auto* welcome = get_header<wire::rank::Welcome>(*next_reply_)) {
      session_.handle_welcome(*welcome);
    } else {
      disconnect();
      return;
    }
  }
}

}  // namespace banyan::client
