#pragma once

#include <sys/types.h>

#include <set>
#include <span>

namespace banyan {

// Repeats a signal for the processes that have missed it. A shell blocks signals around fork, so
// it can start a command after its process group was signalled, and die only then.
//
// Only the children of a process that the signal kills get it, because a survivor may start a
// process in response, such as a checkpoint writer. An orphan's former parent is unknown, so each
// process that will die gets a tag that its children inherit: a soft RLIMIT_RSS, which Linux does
// not enforce.
class FatalSignals {
 public:
  // Call before signal_number is sent to `recipients`. Only the first signal_number is repeated.
  void add_signal(int signal_number, std::span<const pid_t> recipients);
  // Signals each tagged orphan that was no recipient, and its descendants in the same group.
  void repeat_signals(std::span<const pid_t> orphans);

 private:
  int signal_number_ = 0;
  std::set<pid_t> recipients_;
};

}  // namespace banyan
