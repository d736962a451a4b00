#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <cstdint>

namespace banyan {

// The kernel tells nobody why it has sent SIGKILL, and only root may read its log. But it counts
// its out-of-memory kills, those for a cgroup's limit too.
class OutOfMemoryWatch {
 public:
  // `io_context` must not run after the destruction.
  explicit OutOfMemoryWatch(asio::io_context& io_context);

  // Forgets earlier kills.
  void start_sampling();
  // Whether the machine has had such a kill in the last 10 to 20 s.
  bool has_recent_kill() const;

 private:
  void take_sample(uint64_t count);

  uint64_t last_count_ = 0;
  uint64_t previous_count_ = 0;
  asio::steady_timer timer_;
};

}  // namespace banyan
