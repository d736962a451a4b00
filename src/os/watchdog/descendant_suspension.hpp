#pragma once

#include <sys/types.h>

#include <set>

namespace banyan::os {

// Stops the caller's descendants, except those that run its own executable: the daemon and the
// roots that it hosts.
class DescendantSuspension {
 public:
  // Repeat it, because processes may fork meanwhile, or be continued by others.
  // Returns whether it has stopped a process for the first time.
  bool stop_descendants();
  // Only those that stop_descendants has found running.
  void continue_descendants();

 private:
  std::set<pid_t> stopped_pids_;
};

bool runs_own_executable(pid_t pid);

}  // namespace banyan::os
