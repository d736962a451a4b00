// Bounds the backlog: the bytes that this process's large writes keep in the host's transmit queue.
// Heartbeats, handshakes and acknowledgements wait behind them, and the kernel bounds them only per
// socket, at two packets of up to 64 KiB each.
//
// Writers wait while the backlog is at the limit, and resume in FIFO order. The limit doubles if
// the queue runs empty during a wait, and halves after each kDecreaseInterval in which it does not.
// Once it reaches kFastLinkLimitBytes, the limiter is permanently disabled.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "core/base/scheduler.hpp"

namespace banyan::net {

// A TCP socket's bytes in the transmit queue and, if there are any, the unsent bytes behind them.
size_t get_socket_backlog(int descriptor);

class EgressLimiter {
 public:
  static constexpr size_t kMinLimitBytes = size_t{32} << 10;
  static constexpr size_t kInitialLimitBytes = size_t{64} << 10;
  static constexpr size_t kFastLinkLimitBytes = size_t{1} << 20;
  // The kernel has no event for a drained transmit queue.
  static constexpr Duration kPollInterval = std::chrono::microseconds(500);
  static constexpr Duration kDecreaseInterval = std::chrono::milliseconds(20);
  // Sockets whose backlog does not shrink for this long never count again. Their packets may be
  // waiting for the address resolution of a lost host, which must not block other peers.
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(100);

  explicit EgressLimiter(Scheduler& scheduler,
                         std::function<size_t(int descriptor)> get_backlog = get_socket_backlog)
      : scheduler_(scheduler), get_backlog_(std::move(get_backlog)) {}

  bool is_enabled() const { return limit_bytes_ < kFastLinkLimitBytes; }
  // Until then the transmit queue has kept up, and writes should form full packets.
  bool has_delayed_write() const { return has_delayed_write_; }
  // A write becomes one packet, and a queue of one packet would run empty at any link rate.
  size_t get_max_write_bytes() const { return limit_bytes_ / 2; }
  bool can_write();
  void record_write(int descriptor, size_t byte_count);
  // After can_write has returned false. `resume` never runs inline, and may write when it runs.
  void wait_until_writable(std::function<void()> resume);
  // Must precede the closing of `descriptor`.
  void remove_socket(int descriptor);

 private:
  bool has_capacity();
  void measure_backlog();
  void start_wait();
  void poll_backlog();
  void adjust_limit();
  void resume_writers();

  Scheduler& scheduler_;
  std::function<size_t(int)> get_backlog_;
  size_t limit_bytes_ = kInitialLimitBytes;
  size_t backlog_bytes_ = 0;  // the last measurement plus later writes
  std::set<int> descriptors_;
  std::set<int> stalled_descriptors_;
  std::deque<std::function<void()>> writers_;  // at most one per connection
  bool is_resuming_ = false;
  bool has_delayed_write_ = false;
  TimePoint adjustment_time_ = scheduler_.get_time();
  TimePoint progress_time_;
  Timer poll_timer_{scheduler_};
};

}  // namespace banyan::net
