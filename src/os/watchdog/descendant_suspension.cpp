#include "os/watchdog/descendant_suspension.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan::os {

bool runs_own_executable(pid_t pid) {
  std::error_code error;
  return std::filesystem::equivalent("/proc/self/exe", fmt::format("/proc/{}/exe", pid), error);
}

bool DescendantSuspension::stop_descendants() {
  const size_t stopped_count = stopped_pids_.size();
  for (const pid_t pid : list_descendants()) {
    if (read_process_state(pid).letter == 'T' || runs_own_executable(pid)) continue;
    ::kill(pid, SIGSTOP);
    stopped_pids_.insert(pid);
  }
  return stopped_pids_.size() > stopped_count;
}

void DescendantSuspension::continue_descendants() {
  if (stopped_pids_.empty()) return;
  // Children first, as in continue_process_trees.
  std::vector<pid_t> pids = list_descendants();
  std::ranges::reverse(pids);
  for (const pid_t pid : pids) {
    if (stopped_pids_.contains(pid)) ::kill(pid, SIGCONT);
  }
  stopped_pids_.clear();
}

}  // namespace banyan::os
