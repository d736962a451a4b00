#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>

namespace banyan {

// Inside a Slurm job, calls on_signal for each SIGTERM, also for one that is already pending.
class SigtermWatch {
 public:
  // Requires os::tolerate_scheduler_signals. Throws std::system_error.
  SigtermWatch(asio::io_context& context, std::function<void()> on_signal);

 private:
  void wait_for_signal();

  asio::posix::stream_descriptor descriptor_;
  std::function<void()> on_signal_;
};

}  // namespace banyan
