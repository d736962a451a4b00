// The first root's link to the `banyan run` or `banyan start` that has forked it
// (launcher.fbs): heartbeats, backpressure and the last result of a cold launch.
#pragma once

#include <optional>

#include "core/base/scheduler.hpp"
#include "net/local/frame_stream.hpp"

namespace banyan {

class LauncherLink {
 public:
  struct Callbacks {
    std::function<void(const Frame&)> on_frame;
    // The launcher has closed the link, or all results are written. May be repeated.
    std::function<void()> on_finished;
    std::function<void(bool is_full)> on_backpressure;
    // What the launch waits for, until the tree is committed or has failed.
    std::function<std::optional<std::string>()> describe_progress;
    std::function<void(std::function<void(bool is_written)>)> flush_event_log;
  };

  LauncherLink(asio::io_context& context, Scheduler& scheduler, os::FileDescriptor socket,
               Callbacks callbacks);

  // Once the tree is committed. From now on, the link finishes with job_count results.
  void expect_results(uint32_t job_count) { job_count_ = job_count; }
  void send_frame(const Frame& frame);
  // For the last result, after which the launcher may exit at once.
  void send_after_log_flush(const Frame& frame);

 private:
  void send_heartbeat();
  bool has_sent_all_results() const { return job_count_ != 0 && result_count_ == job_count_; }
  void renew_kill_timeout() const;
  void handle_drained();

  Scheduler& scheduler_;
  Callbacks callbacks_;
  net::FrameStream stream_;
  Timer heartbeat_timer_;
  uint32_t job_count_ = 0;
  uint32_t result_count_ = 0;
};

}  // namespace banyan
