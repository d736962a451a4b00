#include "net/send_worker.hpp"

#include <sys/socket.h>

#include <system_error>

#include "os/busy_poller.hpp"

namespace banyan::net {
namespace {

using Clock = std::chrono::steady_clock;

// This many buffers within kMaxCheckInterval wake the thread: about 400 MB/s.
constexpr uint64_t kBuffersPerCheck = 64;
constexpr Clock::duration kMaxCheckInterval = std::chrono::milliseconds(10);
// The thread sleeps after an interval without a send.
constexpr Clock::duration kPollInterval = std::chrono::milliseconds(1);

}  // namespace

ssize_t send_available(int socket, ByteSpan bytes) {
  const ssize_t size = send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  return size < 0 && errno == EAGAIN ? 0 : size;
}

bool is_machine_half_idle() {
  constexpr uint32_t kMinCpuCount = 4;
  const uint32_t cpu_count = os::SchedulerProbe::get_cpu_count();
  return cpu_count >= kMinCpuCount &&
         os::SchedulerProbe::get_runnable_thread_count() <= cpu_count / 2;
}

SendWorker::~SendWorker() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  is_polling_ = true;
  is_polling_.notify_one();
  thread_.join();
}

bool SendWorker::start_send(int socket, std::vector<uint8_t>& buffer) {
  if (!is_polling_) {
    if (++refused_count_ % kBuffersPerCheck == 0) wake_if_useful();
    return false;
  }
  if (state_ != State::kEmpty) return false;
  socket_ = socket;
  buffer_.swap(buffer);
  state_ = State::kSubmitted;
  return true;
}

SendWorker::Result SendWorker::finish_send() {
  run_submitted_send();
  while (state_ != State::kDone) std::this_thread::yield();
  state_ = State::kEmpty;
  return {buffer_, sent_count_};
}

bool SendWorker::run_submitted_send() {
  State expected = State::kSubmitted;
  if (state_ != expected || !state_.compare_exchange_strong(expected, State::kSending)) {
    return false;
  }
  sent_count_ = send_available(socket_, buffer_);
  state_ = State::kDone;
  return true;
}

void SendWorker::wake_if_useful() {
  const Clock::time_point previous_time = std::exchange(check_time_, Clock::now());
  if (check_time_ - previous_time > kMaxCheckInterval || !can_poll_()) return;
  try {
    if (!thread_.joinable()) thread_ = std::thread([this] { run_thread(); });
  } catch (const std::system_error&) {
    return;  // at the process limit the caller keeps sending by itself
  }
  is_polling_ = true;
  is_polling_.notify_one();
}

void SendWorker::run_thread() {
  while (!is_stopping_) {
    is_polling_.wait(false);
    poll_for_sends();
    is_polling_ = false;
  }
}

void SendWorker::poll_for_sends() {
  for (bool has_sent = true; std::exchange(has_sent, false) && can_poll_();) {
    const Clock::time_point end_time = Clock::now() + kPollInterval;
    while (!is_stopping_ && Clock::now() < end_time) {
      has_sent |= run_submitted_send();
      std::this_thread::yield();
    }
  }
}

}  // namespace banyan::net
