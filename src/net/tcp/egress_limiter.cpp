#include "net/tcp/egress_limiter.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace banyan::net {

size_t get_socket_backlog(int descriptor) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  // An acknowledgement is charged 2 bytes, and any data packet more than this.
  constexpr uint32_t kMinPacketBytes = 256;
  if (memory[SK_MEMINFO_WMEM_ALLOC] < kMinPacketBytes) return 0;
  int unsent_count = 0;
  ioctl(descriptor, SIOCOUTQNSD, &unsent_count);
  return memory[SK_MEMINFO_WMEM_ALLOC] + static_cast<size_t>(unsent_count);
}

bool EgressLimiter::can_write() { return (writers_.empty() || is_resuming_) && has_capacity(); }

bool EgressLimiter::has_capacity() {
  if (!is_enabled()) return true;
  if (backlog_bytes_ >= limit_bytes_) measure_backlog();
  return backlog_bytes_ < limit_bytes_;
}

void EgressLimiter::record_write(int descriptor, size_t byte_count) {
  if (stalled_descriptors_.contains(descriptor)) return;
  descriptors_.insert(descriptor);
  backlog_bytes_ += byte_count;
}

void EgressLimiter::remove_socket(int descriptor) {
  descriptors_.erase(descriptor);
  stalled_descriptors_.erase(descriptor);
}

void EgressLimiter::measure_backlog() {
  backlog_bytes_ = 0;
  std::erase_if(descriptors_, [this](int descriptor) {
    const size_t byte_count = get_backlog_(descriptor);
    backlog_bytes_ += byte_count;
    return byte_count == 0;
  });
}

void EgressLimiter::wait_until_writable(std::function<void()> resume) {
  has_delayed_write_ = true;
  writers_.push_back(std::move(resume));
  start_wait();
}

void EgressLimiter::start_wait() {
  if (writers_.empty() || is_resuming_ || poll_timer_.is_pending()) return;
  progress_time_ = scheduler_.get_time();
  poll_timer_.start(kPollInterval, [this] { poll_backlog(); });
}

void EgressLimiter::poll_backlog() {
  const size_t previous_bytes = backlog_bytes_;
  measure_backlog();
  if (backlog_bytes_ < previous_bytes) progress_time_ = scheduler_.get_time();
  if (scheduler_.get_time() >= progress_time_ + kStallTimeout) {
    stalled_descriptors_.merge(descriptors_);
    backlog_bytes_ = 0;
  }
  if (backlog_bytes_ >= limit_bytes_) {
    poll_timer_.start(kPollInterval, [this] { poll_backlog(); });
    return;
  }
  adjust_limit();
  resume_writers();
}

void EgressLimiter::adjust_limit() {
  const TimePoint now = scheduler_.get_time();
  if (backlog_bytes_ > 0 && now < adjustment_time_ + kDecreaseInterval) return;
  limit_bytes_ =
      backlog_bytes_ == 0 ? 2 * limit_bytes_ : std::max(limit_bytes_ / 2, kMinLimitBytes);
  adjustment_time_ = now;
}

void EgressLimiter::resume_writers() {
  is_resuming_ = true;
  // A writer that waits again is not resumed in this event.
  for (size_t count = writers_.size(); count > 0 && has_capacity(); --count) {
    const auto resume = std::move(writers_.front());
    writers_.pop_front();
    resume();
  }
  is_resuming_ = false;
  start_wait();
}

}  // namespace banyan::net
