#include "daemon/ranks/starvation_guard.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>

#include "os/io/io.hpp"
#include "os/process/clone_proxy.hpp"
#include "os/process/descendants.hpp"
#include "os/process/process_info.hpp"

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{500};

uint64_t read_machine_thread_count() {
  const std::string line = os::read_proc_file("/proc/loadavg");
  return std::strtoull(line.c_str() + (line.find('/') + 1), nullptr, 10);
}

bool has_idle_policy(pid_t pid) { return ::sched_getscheduler(pid) == SCHED_IDLE; }

void apply_idle_policy(std::span<const pid_t> rank_pids) {
  // One call per rank gains the daemon the time for one per thread.
  for (const pid_t pid : rank_pids) {
    if (!has_idle_policy(pid)) ::setpriority(PRIO_PGRP, pid, PRIO_MAX);
  }
  constexpr sched_param kNoPriority{};
  for (const pid_t rank_pid : rank_pids) {
    if (has_idle_policy(rank_pid)) continue;
    for (const pid_t pid : os::list_process_tree(rank_pid)) {
      for (const pid_t thread_id : os::list_threads(pid)) {
        ::sched_setscheduler(thread_id, SCHED_IDLE, &kNoPriority);
      }
    }
  }
}

}  // namespace

void StarvationGuard::start_watching(uint32_t machine_node_count) {
  machine_node_count_ = machine_node_count;
  if (thread_limit_ && !std::exchange(is_watching_, true)) schedule_check();
}

bool StarvationGuard::prepare_start(uint32_t rank_count) {
  if (!exceeds_limit(rank_count)) return false;
  leave_session();
  return true;
}

void StarvationGuard::leave_session() {
  if (!has_own_session_) has_own_session_ = os::leave_original_session();
}

void StarvationGuard::schedule_check() {
  timer_.expires_after(kCheckInterval);
  timer_.async_wait([this](const std::error_code& error) {
    if (!error) check_ranks();
  });
}

void StarvationGuard::check_ranks() {
  const auto rank_pids = list_ranks_();
  is_watching_ = rank_pids.has_value();
  if (!rank_pids) return;
  if (read_machine_thread_count() > thread_limit_ &&
      !(has_own_session_ && std::ranges::all_of(*rank_pids, has_idle_policy)) &&
      has_too_many_threads(*rank_pids)) {
    leave_session();
    apply_idle_policy(*rank_pids);
  }
  schedule_check();
}

bool StarvationGuard::has_too_many_threads(std::span<const pid_t> rank_pids) const {
  uint64_t thread_count = 0;
  for (std::vector<pid_t> pids(rank_pids.begin(), rank_pids.end()); !pids.empty();) {
    const pid_t pid = pids.back();
    pids.pop_back();
    thread_count += os::read_thread_state(pid, pid).thread_count;
    // Listing the children takes a read per thread.
    if (exceeds_limit(thread_count + pids.size())) return true;
    std::ranges::copy(os::list_children(pid), std::back_inserter(pids));
  }
  return false;
}

}  // namespace banyan
