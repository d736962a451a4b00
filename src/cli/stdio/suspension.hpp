#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>

#include "core/base/scheduler.hpp"

namespace banyan::cli {

// Ctrl-Z: suspends the jobs, then this process. SIGTSTP stays pending in between, so the kernel
// itself cancels the stop if SIGCONT overtakes it.
//
// Once the event loop runs, SIGTSTP and SIGCONT are blocked in its thread and in later threads.
class Suspension {
 public:
  struct Callbacks {
    std::function<void(bool is_suspended)> set_jobs_suspended;
    std::function<bool()> has_unsent_requests;
  };

  // Has no effect if SIGTSTP is ignored. `context` must not run after the destruction.
  Suspension(asio::io_context& context, Scheduler& scheduler, Callbacks callbacks);

 private:
  void wait_for_signal();
  void stop_after_requests();

  Callbacks callbacks_;
  asio::posix::stream_descriptor pending_signal_;  // a signalfd that is never read
  Timer timer_;
};

bool is_signal_ignored(int signal_number);

}  // namespace banyan::cli
