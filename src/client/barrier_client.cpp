#include "client/barrier_client.hpp"

#include "os/io/descriptor_passing.hpp"

namespace banyan::client {
namespace {

constexpr uint64_t kRepeatCountForPage = 2;
// The futex tells neither that the daemon has died, nor that the ranks which should have sent a
// DrainBarrierPage are late.
constexpr int kFutexTimeoutMs = 1000;

}  // namespace

bool BarrierClient::attach_page(uint32_t slot_index, uint32_t slot_count) {
  if (const os::FileDescriptor socket = std::move(page_socket_)) {
    page_ = BarrierPage(os::receive_descriptor(socket.get()).get(), slot_count);
    slot_index_ = slot_index;
  }
  if (++repeat_count_ == kRepeatCountForPage) request_page();
  return is_attached();
}

void BarrierClient::request_page() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return;
  page_socket_ = os::FileDescriptor(sockets[0]);
  if (connection_.pass_descriptor(os::FileDescriptor(sockets[1]).get())) {
    connection_.queue_request(wire::rank::CreateAttachBarrierPage(connection_.get_builder()));
  }
}

void BarrierClient::enter_barrier() {
  deadline_ = Deadline(kFutexTimeoutMs);
  get_slot().entered_request_id = ++request_id_;
  if (--page_.get_countdown() == 0) request_drain();
}

void BarrierClient::request_drain() {
  if (std::exchange(drained_request_id_, request_id_) == request_id_) return;
  connection_.queue_request(wire::rank::CreateDrainBarrierPage(connection_.get_builder()));
}

bool BarrierClient::has_unread_frames() const {
  return get_slot().sent_frame_count > connection_.get_handled_frame_count();
}

bool BarrierClient::has_succeeded() const {
  return get_slot().succeeded_request_id == request_id_ && !has_unread_frames();
}

void BarrierClient::wait_for_daemon() {
  if (connection_.get_queued_bytes() > 0) {
    connection_.flush_requests();
    return;
  }
  const uint32_t wake_count = page_.get_wake_count();
  if (has_succeeded()) return;
  if (deadline_.has_passed()) {
    deadline_ = Deadline(kFutexTimeoutMs);
    request_drain();
    connection_.poll_frames();
    return;
  }
  if (has_unread_frames()) {
    connection_.exchange_frames(deadline_);
    return;
  }
  monitor_.unlock();
  busy_poller_.wait_for_event(
      [&] { return page_.get_wake_count() != wake_count; },
      [&] { page_.wait_for_wake(wake_count, slot_index_, deadline_.to_timespec()); });
  monitor_.lock();
}

void BarrierClient::interrupt_wait() const {
  if (is_attached()) page_.wake_ranks(BarrierPage::get_wake_mask(slot_index_));
}

}  // namespace banyan::client
