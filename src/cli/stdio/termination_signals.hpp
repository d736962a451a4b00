// The signals that end a launcher's jobs, and ways to notice them outside its event loop.
#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <chrono>
#include <string>
#include <vector>

namespace banyan::cli {

// Without SIGHUP if it is ignored, as under nohup.
std::vector<int> list_termination_signals();
std::string describe_termination(int signal_number);

// Returns the signal, or 0 after `timeout`. It also receives one that is blocked or ignored.
// Requires that no other thread accepts it.
int wait_for_termination_signal(std::chrono::milliseconds timeout);

// Receives each signal in addition to the event loop's signal_set, also while that loop is blocked.
class TerminationWatch {
 public:
  TerminationWatch();

  // The first signal since the construction, or 0.
  int poll_signal();

 private:
  asio::io_context context_;
  asio::signal_set signals_{context_};
  int signal_number_ = 0;
};

}  // namespace banyan::cli
