#include "cli/launch/child_reaper.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <sstream>

#include "os/io/io.hpp"
#include "os/process/descendants.hpp"
#include "os/watchdog/descendant_suspension.hpp"

namespace banyan::cli {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
// Both are measured from the last exit of a child.
constexpr Duration kKillTimeout = std::chrono::seconds(4);
constexpr Duration kWaitTimeout = std::chrono::seconds(6);

}  // namespace

std::vector<pid_t> list_child_processes() {
  std::istringstream children(os::read_proc_file("/proc/thread-self/children"));
  return {std::istream_iterator<pid_t>(children), std::istream_iterator<pid_t>()};
}

ChildReaper::ChildReaper(asio::io_context& context, Scheduler& scheduler, Options options)
    : options_(std::move(options)), child_signal_(context, SIGCHLD), poll_timer_(scheduler) {
  watch_children();
}

void ChildReaper::kill_root() const {
  if (options_.root_pid != 0) ::kill(options_.root_pid, SIGKILL);
}

void ChildReaper::wait_for_children(std::function<void()> on_finished) {
  on_finished_ = std::move(on_finished);
  reap_children();
}

void ChildReaper::watch_children() {
  child_signal_.async_wait([this](const std::error_code& error, int /*signal_number*/) {
    if (error) return;
    watch_children();
    reap_children();
  });
}

void ChildReaper::reap_children() {
  pid_t pid = 0;
  while ((pid = ::waitpid(-1, nullptr, WNOHANG)) > 0) {
    if (pid == options_.root_pid) options_.root_pid = 0;
    std::erase(options_.inherited_pids, pid);
    poll_timer_.cancel();
  }
  if (!on_finished_) return;
  if (pid < 0) {
    finish_waiting();
  } else {
    poll_timer_.start_unless_pending(kPollInterval, [this] { poll_children(kPollInterval); });
  }
}

void ChildReaper::poll_children(Duration idle_time) {
  bool has_owned_child = false;
  os::kill_orphans([&](pid_t pid) {
    if (std::ranges::count(options_.inherited_pids, pid) != 0) return false;
    const bool exits_by_itself = options_.waits_for_all_orphans || os::runs_own_executable(pid);
    if (!exits_by_itself && !options_.owns_all_orphans) return false;
    has_owned_child = true;
    return !exits_by_itself || idle_time >= kKillTimeout;
  });
  if (has_owned_child && idle_time < kWaitTimeout) {
    poll_timer_.start(kPollInterval, [=, this] { poll_children(idle_time + kPollInterval); });
  } else {
    finish_waiting();
  }
}

void ChildReaper::finish_waiting() {
  poll_timer_.cancel();
  std::exchange(on_finished_, nullptr)();
}

}  // namespace banyan::cli
