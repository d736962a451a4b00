#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <span>

namespace banyan {

// Repeats a signal for the processes that have missed it. A shell blocks signals around fork, so
// it can start a command after its process group was signalled, and die only then.
//
// Only a signal that ends every member of its group is repeated, because a survivor may start a
// process in response, such as a checkpoint writer.
class FatalSignals {
 public:
  // Call before signal_number is sent to `recipients`, the members of group_id.
  void add_signal(pid_t group_id, int signal_number, std::span<const pid_t> recipients);
  // Signals each orphan that was no recipient, and its descendants in the same group.
  void repeat_signals(std::span<const pid_t> orphans);

 private:
  struct Signal {
    int number;
    std::set<pid_t> recipients;
  };

  std::map<pid_t, Signal> signals_;  // the first of each group
};

}  // namespace banyan
