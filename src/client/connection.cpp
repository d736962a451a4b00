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

// More than the prefix and the header of a Put, without its key.
constexpr size_t kFrameOverheadBytes = 256;
// Fragments are written in batches that fit the default buffer of a socket.
constexpr size_t kWriteBatchBytes = size_t{3} * kMaxFragmentSize;
// How often a follower checks that the leader reads.
constexpr int kLeaderTimeoutMs = 500;
// How often it reads in place of a leader that does not.
constexpr int kLateLeaderPollIntervalMs = 1;

}  // namespace

Connection::Connection(Monitor& monitor, Session& session, os::FileDescriptor session_socket,
                       os::FileDescriptor event_socket)
    : monitor_(monitor),
      session_(session),
      replies_{std::move(session_socket)},
      events_{std::move(event_socket)},
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

bool Connection::reserve_output(size_t size) {
  return output_.reserve_bytes(size + kFrameOverheadBytes);
}

void Connection::queue_frame(uint32_t type, ByteSpan payload) {
  const ByteSpan header(builder_.GetBufferPointer(), builder_.GetSize());
  const Frame frame{type, Bytes(nullptr, header), Bytes(nullptr, payload)};
  const size_t size = get_encoded_size(frame);
  if (output_.reserve_bytes(size)) {
    encode_frame(frame, output_.append_bytes(size));
  } else {
    disconnect();  // a later request must not follow a lost one
  }
  builder_.Clear();
}

bool Connection::write_requests() {
  const bool was_write_blocked = is_write_blocked_;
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
  // The leader chooses whether to wait for POLLOUT before it sleeps.
  if (has_taken_fragment || is_write_blocked_ != was_write_blocked) wake_threads();
  return has_taken_fragment;
}

void Connection::wake_threads() {
  monitor_.notify_all();
  if (has_leader_ && !std::exchange(is_leader_woken_, true)) eventfd_write(wake_event_.get(), 1);
}

void Connection::advance_sends() {
  if (!is_write_blocked_ && !session_.get_sender().has_queued_messages()) return;
  const ResultCounts counts = get_announced_counts();
  while (is_connected_ && !has_handled(counts) && poll_sockets()) continue;
  if (is_write_blocked_) write_requests();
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
    const ssize_t size = send(replies_.socket.get(), output_.get_bytes().data(), get_queued_bytes(),
                              MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0) {
      if (errno != EAGAIN) disconnect();
      break;
    }
    output_.consume_bytes(size);
    written_bytes_ += size;
  }
  is_write_blocked_ = get_queued_bytes() > 0;
  if (is_write_blocked_ && !std::exchange(has_large_buffer_, true)) {
    os::enlarge_send_buffer(replies_.socket.get());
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
  if (deadline.has_passed()) {
    poll_sockets();
  } else if (has_leader_) {
    wait_as_follower(deadline);
  } else {
    wait_as_leader(deadline);
  }
}

void Connection::wait_as_leader(Deadline deadline) {
  std::array<pollfd, 3> descriptors{{{replies_.socket.get(), POLLIN},
                                     {events_.socket.get(), POLLIN},
                                     {wake_event_.get(), POLLIN}}};
  if (is_write_blocked_) descriptors[0].events |= POLLOUT;
  has_leader_ = true;
  update_event_descriptor();
  monitor_.unlock();
  // The caller repeats the wait after EINTR.
  busy_poller_.wait_for_event(
      [&] { return poll(descriptors.data(), descriptors.size(), 0) != 0; },
      [&] { poll(descriptors.data(), descriptors.size(), deadline.get_remaining_ms()); });
  monitor_.lock();
  has_leader_ = is_leader_late_ = false;
  if (eventfd_t count = 0; std::exchange(is_leader_woken_, false)) {
    eventfd_read(wake_event_.get(), &count);
    poll(descriptors.data(), descriptors.size(), 0);  // another thread may have read the sockets
  }
  read_sockets((descriptors[0].revents & ~POLLOUT) != 0, descriptors[1].revents != 0);
}

void Connection::wait_as_follower(Deadline deadline) {
  update_event_descriptor();
  const Deadline check_deadline(is_leader_late_ ? kLateLeaderPollIntervalMs : kLeaderTimeoutMs);
  const bool has_results = !has_handled(get_announced_counts());
  if (has_results && poll_sockets()) return;
  monitor_.wait_for_notification(deadline.get_earlier(check_deadline));
  if (has_leader_ && check_deadline.has_passed() && poll_sockets()) is_leader_late_ = true;
}

bool Connection::poll_sockets() {
  std::array<pollfd, 2> sockets{{{replies_.socket.get(), POLLIN}, {events_.socket.get(), POLLIN}}};
  if (poll(sockets.data(), sockets.size(), 0) <= 0) return false;
  read_sockets(sockets[0].revents != 0, sockets[1].revents != 0);
  return true;
}

void Connection::read_sockets(bool has_replies, bool has_events) {
  if (has_events) {
    event_descriptor_.set_has_events(true);  // stays readable while the events leave the socket
    read_socket(events_, &Connection::handle_events);
  }
  if (has_replies) read_socket(replies_, &Connection::handle_replies);
  handle_replies();
  // Only a Replies frame can hold progress that is older than what was handled.
  if (reply_frame_count_ >= get_announced_counts().reply_frame_count) {
    session_.get_sender().reset_idle_destinations();
  }
  write_requests();
  update_event_descriptor();
  wake_threads();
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
    event_update_count_ = std::max(event_update_count_, events->update_count());
  }
}

void Connection::handle_replies() {
  if (!next_reply_) next_reply_ = replies_.reader.take_frame();
  for (; next_reply_; next_reply_ = replies_.reader.take_frame()) {
    if (const auto* replies = get_header<wire::rank::Replies>(*next_reply_)) {
      if (replies->preceding_event_frame_count() > event_frame_count_) return;
      session_.handle_replies(*replies, next_reply_->payload);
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
