#include "os/process/descendants.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <filesystem>
#include <sstream>
#include <thread>
#include <unordered_set>
#include <vector>

#include "os/io/io.hpp"
#include "os/process/process.hpp"
#include "os/process/process_info.hpp"

namespace banyan::os {
namespace {

constexpr std::chrono::seconds kKillTimeout{5};
constexpr std::chrono::milliseconds kRescanInterval{20};
constexpr int kMaxOrphanScanCount = 16;

std::filesystem::path get_task_directory(pid_t pid) {
  return "/proc/" + std::to_string(pid) + "/task";
}

void append_thread_children(const std::filesystem::path& thread, std::vector<pid_t>& children) {
  std::istringstream stream(read_proc_file(thread / "children"));
  for (pid_t child = 0; stream >> child;) children.push_back(child);
}

void append_children(pid_t pid, std::vector<pid_t>& children) {
  std::error_code error;  // set if the process has been reaped
  for (std::filesystem::directory_iterator thread(get_task_directory(pid), error), end;
       !error && thread != end; thread.increment(error)) {
    append_thread_children(thread->path(), children);
  }
}

std::vector<pid_t> list_orphans() {
  const pid_t self = ::getpid();
  std::vector<pid_t> children;
  append_thread_children(get_task_directory(self) / std::to_string(self), children);
  std::erase_if(children, is_owned_process);
  return children;
}

// A process is killed before its children are listed: with SIGKILL pending it can neither fork nor
// call wait, which would free a listed id for reuse.
void kill_process_trees(std::vector<pid_t> pids) {
  while (!pids.empty()) {
    for (const pid_t pid : pids) ::kill(pid, SIGKILL);
    std::vector<pid_t> children;
    for (const pid_t pid : pids) append_children(pid, children);
    pids = std::move(children);
  }
}

// Returns whether a child remains.
bool reap_terminated_children() {
  while (true) {
    const pid_t pid = ::waitpid(-1, nullptr, WNOHANG | __WALL);
    if (pid <= 0) return pid == 0;
  }
}

enum class ThreadChildren { kNone, kAllRunning, kSomeTerminated };

// One system call, which spares the common case a read of /proc.
ThreadChildren inspect_thread_children() {
  siginfo_t info{};
  if (::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WNOTHREAD) != 0) {
    return ThreadChildren::kNone;
  }
  return info.si_pid == 0 ? ThreadChildren::kAllRunning : ThreadChildren::kSomeTerminated;
}

}  // namespace

// Setting the attribute walks all descendants under a lock of the whole kernel.
void become_subreaper() {
  int is_subreaper = 0;
  ::prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  if (is_subreaper == 0) ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

std::vector<pid_t> list_children(pid_t pid) {
  std::vector<pid_t> children;
  append_children(pid, children);
  return children;
}

std::vector<pid_t> list_process_tree(pid_t pid) {
  std::vector<pid_t> pids{pid};
  for (size_t index = 0; index < pids.size(); ++index) append_children(pids[index], pids);
  return pids;
}

std::vector<pid_t> list_descendants() {
  std::vector<pid_t> pids = list_process_tree(::getpid());
  pids.erase(pids.begin());
  return pids;
}

void wait_until_stopped(std::span<const pid_t> pids, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const pid_t pid : pids) {
    for (const pid_t thread_id : list_threads(pid)) {
      while (std::chrono::steady_clock::now() < deadline) {
        const char state = read_thread_state(pid, thread_id).letter;
        if (state != 'R' && state != 'D') break;
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    }
  }
}

void stop_process_trees(std::vector<pid_t> root_pids, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (std::vector<pid_t> pids = std::move(root_pids); !pids.empty();) {
    for (const pid_t pid : pids) ::kill(pid, SIGSTOP);
    std::erase_if(pids, [](pid_t pid) { return list_children(pid).empty(); });
    wait_until_stopped(pids, std::chrono::ceil<std::chrono::milliseconds>(
                                 deadline - std::chrono::steady_clock::now()));
    std::vector<pid_t> children;
    for (const pid_t pid : pids) {
      // script(1) stops itself when it reads a SIGCHLD with CLD_STOPPED, however old that is. The
      // kernel discards that signal while this one, with SI_USER, is pending.
      if (may_read_from_signalfd(pid, SIGCHLD)) ::kill(pid, SIGCHLD);
      append_children(pid, children);
    }
    pids = std::move(children);
  }
}

void continue_process_trees(std::span<const pid_t> root_pids) {
  for (const pid_t root_pid : root_pids) {
    std::vector<pid_t> pids = list_process_tree(root_pid);
    std::ranges::reverse(pids);
    for (const pid_t pid : pids) ::kill(pid, SIGCONT);
  }
}

void kill_descendants() {
  become_subreaper();
  const auto deadline = std::chrono::steady_clock::now() + kKillTimeout;
  while (reap_terminated_children() && std::chrono::steady_clock::now() < deadline) {
    std::vector<pid_t> children;
    append_children(::getpid(), children);
    const auto last_child = children.empty() ? FileDescriptor() : open_pidfd(children.back());
    kill_process_trees(std::move(children));
    wait_until_readable(last_child.get(), kRescanInterval);
  }
}

bool has_thread_children() { return inspect_thread_children() != ThreadChildren::kNone; }

void reap_orphans() {
  if (inspect_thread_children() != ThreadChildren::kSomeTerminated) return;
  for (const pid_t pid : list_orphans()) ::waitpid(pid, nullptr, WNOHANG);
}

std::vector<pid_t> list_live_orphans() {
  if (!has_thread_children()) return {};
  reap_orphans();
  return list_orphans();
}

size_t kill_orphans(const std::function<bool(pid_t)>& is_selected) {
  if (!has_thread_children()) return 0;
  reap_orphans();
  // The children of a process that died before they were listed are new orphans.
  std::unordered_set<pid_t> killed;
  for (int scan_count = 0; scan_count < kMaxOrphanScanCount; ++scan_count) {
    auto orphans = list_orphans();
    std::erase_if(orphans, [&](pid_t pid) { return killed.contains(pid) || !is_selected(pid); });
    if (orphans.empty()) break;
    killed.insert(orphans.begin(), orphans.end());
    kill_process_trees(std::move(orphans));
  }
  return killed.size();
}

}  // namespace banyan::os
