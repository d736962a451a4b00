// The part of JobProcesses that finds terminations for which the kernel has no event: that of a
// session's process below a wrapper, and the start of a core dump or of the release of memory.
#include <sys/wait.h>

#include <algorithm>

#include "daemon/ranks/job_processes.hpp"
#include "os/process/descendants.hpp"

namespace banyan {
namespace {

// The second poll that finds a termination reports it, so the rank's exit, which has the status,
// usually comes first.
constexpr std::chrono::seconds kPollInterval{2};
constexpr std::chrono::milliseconds kEndingPollInterval{20};
constexpr std::array kInterfaces{RankInterface::kLibbanyan, RankInterface::kPmi};

}  // namespace

void JobProcesses::set_session_pid(Rank rank, RankInterface interface, pid_t pid) {
  const auto local = std::ranges::lower_bound(ranks_, rank, {}, &LocalRank::rank);
  if (local == ranks_.end() || local->rank != rank) return;
  if (pid == 0) {
    local->sessions.erase(interface);
    return;
  }
  // No later program may complete a fence that an earlier one has entered.
  for (const RankInterface earlier_interface : kInterfaces) {
    const auto entry = local->sessions.find(earlier_interface);
    if (entry != local->sessions.end() && entry->second.identity.pid != pid &&
        os::has_process_ended(entry->second.identity)) {
      end_session(*local, earlier_interface, /*has_successor=*/true);
    }
  }
  if (local->has_exited || local->sessions.contains(interface)) return;
  // The id of the rank's own process is not reused before its exit is reported.
  const bool is_rank_process = local->running && local->running->process.get_pid() == pid;
  local->sessions[interface] = {is_rank_process ? os::ProcessIdentity{pid}
                                                : os::identify_process(pid)};
}

bool JobProcesses::has_terminating_rank(const IndexSet& ranks) const {
  return std::ranges::any_of(ranks_, [&](const LocalRank& local) {
    if (!local.running || local.has_exited || !ranks.contains(local.rank)) return false;
    const pid_t pid = local.running->process.get_pid();
    return (os::is_process_terminating(pid) && !has_wrapped_program(local)) ||
           std::ranges::any_of(local.sessions, [pid](const auto& entry) {
             return entry.second.identity.pid != pid &&
                    os::has_process_ended(entry.second.identity);
           });
  });
}

bool JobProcesses::has_wrapped_program(const LocalRank& local) const {
  if (group_state_ != JobDescendants::GroupState::kEnding || !local.running) return false;
  return std::ranges::any_of(local.sessions, [&](const auto& entry) {
    return entry.second.identity.pid != local.running->process.get_pid() &&
           !os::has_process_ended(entry.second.identity);
  });
}

void JobProcesses::schedule_ending_poll() {
  const bool is_needed = state_ == State::kRunning && !is_killed() &&
                         (descendants_->has_unsignalled_descendants() ||
                          std::ranges::any_of(ranks_, &LocalRank::is_awaiting_program));
  if (!is_needed || std::exchange(is_ending_poll_scheduled_, true)) return;
  ending_timer_.expires_after(kEndingPollInterval);
  ending_timer_.async_wait(bind_weakly([this](const std::error_code& /*error*/) {
    is_ending_poll_scheduled_ = false;
    if (state_ != State::kRunning || is_killed()) return;
    descendants_->send_missed_signals();
    for (LocalRank& local : ranks_) {
      if (local.is_awaiting_program) report_exit(local);
    }
    schedule_ending_poll();
  }));
}

void JobProcesses::schedule_termination_poll() {
  if (state_ == State::kDrained || job_ == nullptr) return;
  termination_timer_.expires_after(kPollInterval);
  termination_timer_.async_wait(bind_weakly([this](const std::error_code& /*error*/) {
    for (LocalRank& local : ranks_) {
      poll_core_dump(local);
      for (const RankInterface interface : kInterfaces) poll_session(local, interface);
    }
    report_pending_writes();
    schedule_termination_poll();
  }));
}

void JobProcesses::poll_core_dump(LocalRank& local) {
  if (job_ == nullptr || !local.running || has_wrapped_program(local)) return;
  const int wait_status = os::find_pending_wait_status(local.running->process.get_pid());
  if (wait_status == 0 || !std::exchange(local.is_dumping_core, true)) return;
  mark_exited(local);
  RankExit exit{.exit_code = WEXITSTATUS(wait_status), .signal_number = WTERMSIG(wait_status)};
  exit.is_out_of_memory = is_out_of_memory(exit.exit_code, exit.signal_number);
  context_.events.on_rank_crashed(job_id_, local.rank, exit);
}

void JobProcesses::poll_session(LocalRank& local, RankInterface interface) {
  const auto entry = local.sessions.find(interface);
  if (job_ == nullptr || entry == local.sessions.end()) return;
  SessionProcess& session = entry->second;
  if (!os::has_process_ended(session.identity)) return;
  const bool had_ended = std::exchange(session.has_ended, true);
  // These may finalize the session, or open the next one.
  const bool has_unhandled_requests = interface == RankInterface::kPmi && flush_requests(local);
  const auto current = local.sessions.find(interface);
  if (had_ended && !has_unhandled_requests && current != local.sessions.end() &&
      current->second.has_ended) {
    end_session(local, interface, /*has_successor=*/false);
  }
}

void JobProcesses::end_session(LocalRank& local, RankInterface interface, bool has_successor) {
  if (interface == RankInterface::kLibbanyan) {
    // Its last request may finalize it.
    for (auto* front_end : context_.front_ends) {
      front_end->close_libbanyan_session(job_id_, local.rank);
    }
  }
  if (local.sessions.erase(interface) == 0 || job_ == nullptr) return;
  context_.events.on_session_terminated(job_id_, local.rank, interface, has_successor);
}

void JobProcesses::report_pending_writes() {
  if (job_ == nullptr) return;
  if (file_writer_ && !file_writer_->is_idle()) context_.events.on_file_output_pending(job_id_);
  if (!descendants_ || group_state_ == JobDescendants::GroupState::kNotEnded) return;
  std::vector<pid_t> pids = descendants_->list_orphans();
  for (const LocalRank& local : ranks_) {
    if (local.running) pids.push_back(local.running->process.get_pid());
  }
  const auto has_core_dump = [this](pid_t pid) {
    return !descendants_->find_spared_core_dumps(os::list_process_tree(pid)).empty();
  };
  if (std::ranges::any_of(pids, has_core_dump)) context_.events.on_core_dump_pending(job_id_);
}

}  // namespace banyan
