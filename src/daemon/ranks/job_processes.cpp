#include "daemon/ranks/job_processes.hpp"

#include <poll.h>

#include <algorithm>
#include <array>
#include <asio/post.hpp>
#include <csignal>

#include "os/process/descendants.hpp"

namespace banyan {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kSpawnFlushTimeout{100};

}  // namespace

JobProcesses::JobProcesses(RankHostContext& context, const Job& job)
    : context_(context),
      job_(&job),
      job_id_(job.id),
      spawner_(std::make_shared<RankSpawner>(job, context.node, context.machine_node_count,
                                             context.node_environment)),
      filter_timeout_(job.spec.filter_timeout_ms),
      timer_(context.io_context) {
  for (const Rank rank : job.local_ranks.to_vector()) ranks_.push_back({.rank = rank});
}

std::vector<pid_t> JobProcesses::list_running_pids() const {
  std::vector<pid_t> pids;
  for (const LocalRank& local : ranks_) {
    if (local.running) pids.push_back(local.running->process.get_pid());
  }
  return pids;
}

// The child of a fork that is in progress inherits a process group's SIGSTOP, but the kernel
// discards an unhandled SIGCONT for it. So that child would stay stopped.
void JobProcesses::wait_for_suspension() const {
  constexpr milliseconds kTimeout{500};
  std::vector<pid_t> pids;
  for (const pid_t rank_pid : list_running_pids()) {
    const std::vector<pid_t> members = os::list_process_tree(rank_pid);
    pids.insert(pids.end(), members.begin(), members.end());
  }
  os::wait_until_stopped(pids, kTimeout);
}

void JobProcesses::signal_ranks(int signal_number) {
  std::erase(sent_signals_, signal_number);
  sent_signals_.push_back(signal_number);
  if (signal_number == SIGCONT && is_suspended_) wait_for_suspension();
  if (signal_number == SIGSTOP || signal_number == SIGCONT) {
    is_suspended_ = signal_number == SIGSTOP;
  }
  std::vector<const os::Process*> processes;
  std::set<pid_t> dumping_pids;
  for (const LocalRank& local : ranks_) {
    if (!local.running) continue;
    processes.push_back(&local.running->process);
    if (local.has_exited) dumping_pids.insert(processes.back()->get_pid());
  }
  if (descendants_) descendants_->signal_processes(processes, signal_number, dumping_pids);
  if (signal_number == SIGKILL) {
    start_final_grace_period();
    set_group_state(JobDescendants::GroupState::kKilled);
    for (LocalRank& local : ranks_) {
      if (!local.is_exit_deferred) continue;
      asio::post(context_.io_context, bind_weakly([this, &local] { report_exit(local); }));
    }
  }
  advance_state();
}

void JobProcesses::end_ranks(int signal_number) {
  spawner_->cancel_task_prologs();
  if (group_state_ == JobDescendants::GroupState::kNotEnded && signal_number != SIGKILL) {
    schedule_writer_signal(signal_number);
    if (descendants_) descendants_->record_other_groups(list_running_pids(), signal_number);
    schedule_ending_poll();
  }
  if (!is_killed()) set_group_state(JobDescendants::GroupState::kEnding);
  if (signal_number == SIGKILL) end_core_dumps();
  signal_ranks(signal_number);
}

bool JobProcesses::has_unkilled_ranks() const {
  if (is_killed() || !descendants_) return false;
  return descendants_->has_ending_orphan() ||
         std::ranges::any_of(ranks_, [](const LocalRank& local) {
           return local.running && !os::is_process_terminating(local.running->process.get_pid());
         });
}

void JobProcesses::end_core_dumps() {
  if (descendants_) descendants_->stop_sparing_core_dumps();
  for (const LocalRank& local : ranks_) {
    if (local.running && local.has_exited) ::kill(local.running->process.get_pid(), SIGKILL);
  }
}

void JobProcesses::set_group_state(JobDescendants::GroupState state) {
  group_state_ = state;
  for (const LocalRank& local : ranks_) {
    if (local.running) descendants_->set_group_state(local.running->process.get_pid(), state);
  }
}

void JobProcesses::poll_ranks(const IndexSet& ranks) {
  // A rank can run, and terminate, before the result of its spawn has reached this thread.
  if (spawning_count_ > 0) context_.spawn_pool.flush_continuations(job_id_, kSpawnFlushTimeout);

  std::vector<pollfd> requests;
  requests.reserve(ranks_.size());
  for (const LocalRank& local : ranks_) {
    requests.push_back({local.running ? local.running->process.get_pidfd() : -1, POLLIN, 0});
  }
  if (TEMP_FAILURE_RETRY(::poll(requests.data(), requests.size(), 0)) == 0) return;
  for (LocalRank& local : ranks_) report_exit(local, /*may_defer=*/!ranks.contains(local.rank));
}

void JobProcesses::remove_job() {
  job_ = nullptr;
  completion_ = nullptr;
  spawner_->cancel_truncation();
  spawner_->cancel_task_prologs();
  if (state_ == State::kPreparing) remove_descriptor_load();
  if (state_ == State::kPreparing || state_ == State::kDrained) return;
  context_.removed_jobs.push_back(shared_from_this());
  end_core_dumps();
  signal_ranks(SIGKILL);
  for (LocalRank& local : ranks_) {
    detach_rank(local);
    // Files still get what the ranks have written.
    if (file_writer_) continue;
    for (const auto& pipe : local.pipes) pipe->close();
  }
}

void JobProcesses::release_cpus_of_exited_ranks(JobId owner_id) {
  if (job_ == nullptr || get_owner_id(*job_) != owner_id) return;
  for (uint32_t local_rank = 0; local_rank < ranks_.size(); ++local_rank) {
    const Rank rank = ranks_[local_rank].rank;
    if (job_->exited_local_ranks.contains(rank) || job_->dead_local_ranks.contains(rank)) {
      spawner_->release_rank_cpus(rank, local_rank);
    }
  }
}

void JobProcesses::discard_file_output() {
  if (!file_writer_) return;
  file_writer_->discard_output();
  for (const LocalRank& local : ranks_) {
    for (const auto& pipe : local.pipes) pipe->abandon_spool();
  }
}

// The event loop is spared a process that has already exited, and a pipe that has already ended.
void JobProcesses::watch_rank(LocalRank& local, SpawnedRank spawned) {
  std::array<pollfd, 3> requests{{{spawned.streams[kStdout].pipe.read_end.get(), POLLIN},
                                  {spawned.streams[kStderr].pipe.read_end.get(), POLLIN},
                                  {spawned.process.get_pidfd(), POLLIN}}};
  ::poll(requests.data(), requests.size(), 0);
  const pid_t pid = spawned.process.get_pid();
  descendants_->set_group_state(pid, group_state_);
  for (const int signal_number : sent_signals_) {
    descendants_->signal_group(spawned.process, signal_number, os::list_process_tree(pid));
  }
  local.group_killer = std::move(spawned.group_killer);
  local.running = std::make_unique<RunningProcess>(context_.io_context, std::move(spawned.process));
  ++running_count_;
  for (const OutputStream stream : {kStdout, kStderr}) {
    if (!spawned.streams[stream].pipe.read_end || requests[stream].revents == POLLHUP) continue;
    watch_pipe(local, std::move(spawned.streams[stream]), stream);
  }
  if (requests[2].revents == 0) {
    wait_for_exit(local);
  } else {
    // The start completes first.
    asio::post(context_.io_context, bind_weakly([this, &local] { handle_exit(local); }));
  }
}

void JobProcesses::wait_for_exit(LocalRank& local) {
  auto& [process, pidfd] = *local.running;
  if (!pidfd.is_open()) pidfd.assign(process.get_pidfd());
  pidfd.async_wait(
      asio::posix::descriptor_base::wait_read,
      bind_weakly([this, &local](const std::error_code& /*error*/) { handle_exit(local); }));
}

void JobProcesses::handle_exit(LocalRank& local) {
  report_exit(local);
  // A traced process can be reaped only after its debugger.
  if (local.running && !local.is_exit_deferred) wait_for_exit(local);
}

void JobProcesses::watch_pipe(LocalRank& local, RankStream source, OutputStream stream) {
  if (job_ == nullptr) return;
  descendants_->add_daemon_pipe(os::get_inode_number(source.pipe.read_end.get()));
  if (source.file && !file_writer_) create_file_writer();
  OutputPipe::Callbacks callbacks;
  callbacks.on_data = bind_weakly([this, &local, rank = local.rank, stream, file = source.file,
                                   index = local.pipes.size()](Bytes data) {
    if (state_ == State::kAwaitingOutput) late_output_bytes_ += data.size();
    if (file) {
      // After a write error, the rank's next write fails too.
      if (!file_writer_->write_output(file, rank, stream, as_string_view(data.get_span()))) {
        local.pipes[index]->close();
      }
    } else if (job_ != nullptr) {
      context_.events.on_rank_output(job_id_, rank, stream == kStderr, std::move(data));
    }
  });
  if (source.is_discarded) callbacks.on_data = nullptr;
  callbacks.on_closed = bind_weakly([this] {
    --open_pipe_count_;
    advance_state();
  });
  ++open_pipe_count_;
  local.pipes.push_back(std::make_shared<OutputPipe>(
      context_.io_context, std::move(source.pipe.read_end), context_.flow_control, job_id_,
      std::move(callbacks), source.file ? source.file->spool : nullptr));
  local.pipes.back()->wait_for_data();
}

void JobProcesses::create_file_writer() {
  OutputFileWriter::Callbacks callbacks;
  callbacks.on_progress = bind_weakly([this] {
    context_.flow_control.set_job_paused(job_id_, OutputFlowControl::Consumer::kFile,
                                         file_writer_->is_full());
    if (state_ == State::kFlushingOutput && file_writer_->is_idle()) advance_state();
  });
  callbacks.on_error =
      bind_weakly([this](Rank rank, int error_number) { report_file_error(rank, error_number); });
  file_writer_ =
      std::make_shared<OutputFileWriter>(context_.spawn_pool, job_->spec, std::move(callbacks));
}

void JobProcesses::report_file_error(Rank rank, int error_number) {
  if (job_ == nullptr) return;
  context_.events.on_output_lost(
      job_id_, rank, "cannot write its file: " + std::generic_category().message(error_number));
}

std::vector<RankProcess> JobProcesses::list_ranks() const {
  std::vector<RankProcess> processes;
  processes.reserve(ranks_.size());
  for (const LocalRank& local : ranks_) {
    processes.push_back(
        {.rank = local.rank,
         .pid = local.running && !local.has_exited ? local.running->process.get_pid() : 0,
         .state = local.has_exited ? wire::RankState::Exited : wire::RankState::Starting});
  }
  return processes;
}

void JobProcesses::detach_rank(LocalRank& local) {
  if (!std::exchange(local.is_attached, false)) return;
  for (auto* front_end : context_.front_ends) front_end->detach_rank(job_id_, local.rank);
}

bool JobProcesses::flush_requests(LocalRank& local) {
  const std::function<void()> on_handled = bind_weakly([this, &local] { report_exit(local); });
  return std::ranges::any_of(context_.front_ends, [&](auto* front_end) {
    return front_end->defer_detachment(job_id_, local.rank, on_handled);
  });
}

bool JobProcesses::defer_exit(LocalRank& local) {
  if (!local.is_attached || is_killed()) return false;
  local.is_exit_deferred = flush_requests(local);
  return local.is_exit_deferred;
}

void JobProcesses::mark_exited(LocalRank& local) {
  local.has_exited = true;
  for (const auto& pipe : local.pipes) pipe->read_buffered_data();
  detach_rank(local);
  local.sessions.clear();
}

bool JobProcesses::is_out_of_memory(int exit_code, int signal_number) const {
  // A shell passes on its child's signal as a status.
  const bool has_sigkill = signal_number == SIGKILL || exit_code == kSignalStatusBase + SIGKILL;
  return has_sigkill && !is_killed() && context_.out_of_memory_watch.has_recent_kill();
}

// Does nothing unless the rank has terminated and is not yet reported.
void JobProcesses::report_exit(LocalRank& local, bool may_defer) {
  if (!local.running) return;
  const auto exit = local.running->process.poll_exit();
  if (!exit) return;
  local.is_awaiting_program = has_wrapped_program(local);
  if (local.is_awaiting_program) {
    local.is_exit_deferred = true;
    schedule_ending_poll();
    return;
  }
  if (may_defer && exit->exit_code == 0 && exit->signal_number == 0 && defer_exit(local)) return;
  local.running.reset();
  last_exit_time_ = std::chrono::steady_clock::now();
  mark_exited(local);
  if (job_ != nullptr) {
    context_.events.on_rank_exited(job_id_, local.rank,
                                   {exit->exit_code, exit->signal_number,
                                    is_out_of_memory(exit->exit_code, exit->signal_number),
                                    exit->cpu_time, exit->peak_memory_bytes});
  }
  --running_count_;
  advance_state();
}

}  // namespace banyan
