#include "daemon/ranks/job_processes.hpp"

#include <poll.h>

#include <algorithm>
#include <array>
#include <asio/post.hpp>
#include <csignal>

#include "os/descendants.hpp"
#include "os/resources.hpp"
#include "os/scheduling.hpp"

namespace banyan {
namespace {

using std::chrono::milliseconds;

// Bounds the time that one event takes to stage ranks.
constexpr uint32_t kStagingBatchSize = 8;
// A rank takes almost twice as many descriptors until it is executed.
constexpr size_t kMaxPendingSpawnCount = 64;
// Of standby ranks, per CPU. More at once would evict each other from its caches.
constexpr uint32_t kMaxStartingCount = 16;
constexpr milliseconds kStandbyPollInterval{50};
constexpr uint32_t kMaxSpawnThreadCount = 8;
constexpr uint32_t kMinRanksPerSpawnThread = 2;
constexpr milliseconds kSpawnFlushTimeout{100};
constexpr milliseconds kOutputGracePeriod{1000};
// Backpressure extends the grace period, but not for a descendant that writes without end.
constexpr size_t kMaxLateOutputSizePerRank = size_t{1} << 20;
// The delay doubles. A descendant that outlasts the maximum does not respond to SIGKILL.
constexpr milliseconds kFirstKillRetryDelay{1};
constexpr milliseconds kMaxKillRetryDelay{2048};

}  // namespace

template <typename Function>
auto JobProcesses::bind_weakly(Function function) {
  return [weak_self = weak_from_this(), function = std::move(function)](auto&&... arguments) {
    if (const auto self = weak_self.lock()) {
      function(std::forward<decltype(arguments)>(arguments)...);
    }
  };
}

JobProcesses::JobProcesses(RankHostContext& context, const Job& job)
    : context_(context),
      job_(&job),
      job_id_(job.id),
      spawner_(std::make_shared<RankSpawner>(job, context.node, context.machine_node_count)),
      awaited_control_(context.io_context),
      timer_(context.io_context) {
  for (const Rank rank : job.local_ranks.to_vector()) ranks_.push_back({.rank = rank});
}

void JobProcesses::prepare_job(RankHost::Completion completion) {
  completion_ = std::move(completion);
  if (const auto reason = os::check_descriptor_limit(ranks_.size())) {
    const LaunchError error{kLaunchFailureStatus, *reason};
    asio::post(context_.io_context, bind_weakly([this, error] { run_completion(error); }));
    return;
  }
  const uint32_t cpu_count = os::get_allowed_cpu_count();
  max_starting_count_ = kMaxStartingCount * std::max(cpu_count / context_.machine_node_count, 1U);
  const size_t spawn_count =
      ranks_.size() - std::min(ranks_.size(), context_.standby_pool.get_target_size());
  context_.spawn_pool.reserve_threads(
      std::min<size_t>({spawn_count / kMinRanksPerSpawnThread, kMaxSpawnThreadCount,
                        cpu_count / context_.machine_node_count}));
  const auto on_result = bind_weakly([this](const auto& error) { handle_prepare_result(error); });
  context_.spawn_pool.submit_tasks({[spawner = spawner_, on_result](os::DescriptorSlots&) {
    return [on_result, error = spawner->prepare_ranks()] { on_result(error); };
  }});
}

void JobProcesses::handle_prepare_result(const std::optional<LaunchError>& error) {
  for (const std::string& text : spawner_->get_warnings()) {
    context_.events.on_job_warning(job_id_, text);
  }
  run_completion(error);
}

void JobProcesses::start_ranks(RankHost::Completion completion) {
  completion_ = std::move(completion);
  state_ = State::kRunning;
  ++context_.active_job_count;
  continue_start();
  advance_state();
}

void JobProcesses::signal_ranks(int signal_number) {
  std::erase(sent_signals_, signal_number);
  sent_signals_.push_back(signal_number);
  for (const LocalRank& local : ranks_) {
    if (local.running) local.running->process.signal_group(signal_number);
  }
  // Their execve may hang. watch_rank sends the other signals.
  if (signal_number == SIGKILL) {
    for (const LocalRank* local : starting_ranks_) local->standby->process->kill_child();
  }
  advance_state();
}

void JobProcesses::poll_ranks(const IndexSet& ranks) {
  // A rank can run, and terminate, before the result of its spawn has reached this thread.
  if (spawning_count_ > 0) context_.spawn_pool.flush_continuations(kSpawnFlushTimeout);
  collect_standby_ranks();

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
  if (state_ == State::kPreparing || state_ == State::kDrained) {
    for (LocalRank& local : ranks_) {
      if (local.standby) context_.standby_pool.retire_rank(std::move(local.standby));
    }
    return;
  }
  context_.removed_jobs.push_back(shared_from_this());
  signal_ranks(SIGKILL);
  for (LocalRank& local : ranks_) {
    detach_rank(local);
    for (const auto& pipe : local.pipes) pipe->close();
  }
}

bool JobProcesses::can_stage_rank() const {
  return job_ != nullptr && !start_error_ && next_local_rank_ < ranks_.size() &&
         spawning_count_ < kMaxPendingSpawnCount && starting_ranks_.size() < max_starting_count_;
}

void JobProcesses::schedule_staging() {
  if (!can_stage_rank() || std::exchange(is_staging_scheduled_, true)) return;
  asio::post(context_.io_context, bind_weakly([this] {
               is_staging_scheduled_ = false;
               stage_ranks();
               continue_start();
               advance_state();
             }));
}

void JobProcesses::stage_ranks() {
  std::vector<SpawnPool::Task> tasks;
  try {
    for (uint32_t count = 0; count < kStagingBatchSize && can_stage_rank(); ++count) {
      stage_rank(next_local_rank_, tasks);
      ++next_local_rank_;
      ++spawning_count_;
    }
  } catch (const std::system_error& error) {
    fail_start(ranks_[next_local_rank_], {kLaunchFailureStatus, error.what()});
    // Standby ranks come first, so `tasks` belong to the last ranks.
    for (; !tasks.empty(); tasks.pop_back(), --spawning_count_) {
      detach_rank(ranks_[--next_local_rank_]);
    }
  }
  context_.spawn_pool.submit_tasks(std::move(tasks));
  wait_for_standby_ranks();
}

void JobProcesses::stage_rank(uint32_t local_rank, std::vector<SpawnPool::Task>& tasks) {
  LocalRank& local = ranks_[local_rank];
  std::unique_ptr<StandbyRank> standby = context_.standby_pool.take_rank();
  RankInheritance inheritance;
  if (standby) {
    inheritance.standby_sockets = std::move(standby->sockets);
    inheritance.socket_references = standby->socket_references;
  }
  local.is_attached = true;
  for (auto* front_end : context_.front_ends) {
    front_end->attach_rank(*job_, local.rank, inheritance);
  }
  if (standby) {
    spawner_->start_rank(local.rank, local_rank, std::move(inheritance), *standby);
    local.standby = std::move(standby);
    starting_ranks_.push_back(&local);
    return;
  }
  const auto staged = std::make_shared<StagedRank>(
      spawner_->stage_rank(local.rank, local_rank, std::move(inheritance)));
  const auto on_result = bind_weakly(
      [this, &local](RankSpawner::Result& result) { handle_spawn_result(local, result); });
  tasks.emplace_back([spawner = spawner_, staged, on_result](os::DescriptorSlots& slots) {
    auto result =
        std::make_shared<RankSpawner::Result>(RankSpawner::spawn_rank(std::move(*staged), slots));
    return [on_result, result = std::move(result)] { on_result(*result); };
  });
}

// To save context switches, only the last rank's execve wakes the event loop.
void JobProcesses::wait_for_standby_ranks() {
  if (starting_ranks_.empty() || awaited_control_.is_open()) return;
  const auto on_event = bind_weakly([this](const std::error_code& error) {
    if (!error) collect_standby_ranks();
  });
  awaited_control_.assign(starting_ranks_.back()->standby->process->get_control_descriptor());
  awaited_control_.async_wait(asio::posix::descriptor_base::wait_read, on_event);
  if (ranks_.size() == 1) return;
  timer_.expires_after(kStandbyPollInterval);
  timer_.async_wait(on_event);
}

void JobProcesses::collect_standby_ranks() {
  if (starting_ranks_.empty()) return;
  awaited_control_.release();
  for (size_t index = 0; index < starting_ranks_.size();) {
    LocalRank& local = *starting_ranks_[index];
    if (auto result = RankSpawner::poll_rank(*local.standby)) {
      std::erase(starting_ranks_, &local);
      handle_spawn_result(local, *result);
    } else {
      ++index;
    }
  }
  wait_for_standby_ranks();
}

void JobProcesses::continue_start() {
  if (spawning_count_ == 0 && (start_error_ || next_local_rank_ == ranks_.size())) {
    run_completion(start_error_);
  }
  schedule_staging();
}

void JobProcesses::handle_spawn_result(LocalRank& local, RankSpawner::Result& result) {
  --spawning_count_;
  if (auto* spawned = std::get_if<SpawnedRank>(&result)) {
    watch_rank(local, std::move(*spawned));
  } else {
    fail_start(local, std::get<LaunchError>(result));
  }
  continue_start();
  advance_state();
}

// The event loop is spared a process that has already exited, and a pipe that has already ended.
void JobProcesses::watch_rank(LocalRank& local, SpawnedRank spawned) {
  std::array<pollfd, 3> requests{{{spawned.stdout_pipe.get(), POLLIN},
                                  {spawned.stderr_pipe.get(), POLLIN},
                                  {spawned.process.get_pidfd(), POLLIN}}};
  ::poll(requests.data(), requests.size(), 0);
  for (const int signal_number : sent_signals_) spawned.process.signal_group(signal_number);
  local.group_killer = std::move(spawned.group_killer);
  local.running = std::make_unique<RunningProcess>(context_.io_context, std::move(spawned.process));
  ++running_count_;
  if (requests[0].revents != POLLHUP) {
    watch_pipe(local, std::exchange(spawned.stdout_pipe, {}), false);
  }
  if (requests[1].revents != POLLHUP) {
    watch_pipe(local, std::exchange(spawned.stderr_pipe, {}), true);
  }
  if (local.standby) {
    local.standby->stdout_pipe = std::move(spawned.stdout_pipe);
    local.standby->stderr_pipe = std::move(spawned.stderr_pipe);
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

void JobProcesses::watch_pipe(LocalRank& local, os::FileDescriptor read_end, bool is_stderr) {
  if (job_ == nullptr) return;
  OutputPipe::Callbacks callbacks;
  callbacks.on_data = bind_weakly([this, rank = local.rank, is_stderr](Bytes data) {
    if (state_ == State::kAwaitingOutput) late_output_size_ += data.size();
    if (job_ != nullptr) context_.events.on_rank_output(job_id_, rank, is_stderr, std::move(data));
  });
  callbacks.on_closed = bind_weakly([this] {
    --open_pipe_count_;
    advance_state();
  });
  ++open_pipe_count_;
  local.pipes.push_back(std::make_shared<OutputPipe>(context_.io_context, std::move(read_end),
                                                     context_.flow_control, job_id_,
                                                     std::move(callbacks)));
  local.pipes.back()->wait_for_data();
}

void JobProcesses::fail_start(LocalRank& local, const LaunchError& error) {
  detach_rank(local);
  // Spawns finish in any order. A failure of the first rank is the node's, and the root merges
  // equal reasons of nodes.
  if (start_error_ && failed_rank_ < local.rank) return;
  const std::string prefix =
      &local == &ranks_.front() ? "" : "rank " + std::to_string(local.rank) + ": ";
  failed_rank_ = local.rank;
  start_error_ = {error.exit_status, prefix + error.reason};
  // After the other finished spawns, but without waiting for one that hangs.
  asio::post(context_.io_context, bind_weakly([this] { run_completion(start_error_); }));
}

void JobProcesses::run_completion(const std::optional<LaunchError>& error) {
  if (completion_) std::exchange(completion_, nullptr)(error);
}

void JobProcesses::detach_rank(LocalRank& local) {
  if (!std::exchange(local.is_attached, false)) return;
  for (auto* front_end : context_.front_ends) front_end->detach_rank(job_id_, local.rank);
  if (!local.standby) return;
  // The rank's descendants must see the end of the sockets. One end of each pair suffices.
  const auto& references = *local.standby->socket_references;
  for (size_t index = 0; index < references.size(); index += 2) {
    ::shutdown(references[index].get(), SHUT_RDWR);
  }
}

bool JobProcesses::defer_exit(LocalRank& local) {
  if (!local.is_attached) return false;
  const std::function<void()> on_handled = bind_weakly([this, &local] { report_exit(local); });
  local.is_exit_deferred = std::ranges::any_of(context_.front_ends, [&](auto* front_end) {
    return front_end->defer_detachment(job_id_, local.rank, on_handled);
  });
  return local.is_exit_deferred;
}

// Does nothing unless the rank has terminated and is not yet reported.
void JobProcesses::report_exit(LocalRank& local, bool may_defer) {
  if (!local.running) return;
  const auto exit = local.running->process.poll_exit();
  if (!exit) return;
  if (may_defer && exit->exit_code == 0 && exit->signal_number == 0 && defer_exit(local)) return;
  if (local.standby) local.standby->reaped_process = std::move(local.running->process);
  local.running.reset();
  for (const auto& pipe : local.pipes) pipe->read_buffered_data();
  detach_rank(local);
  if (job_ != nullptr) {
    context_.events.on_rank_exited(job_id_, local.rank, {exit->exit_code, exit->signal_number});
  }
  --running_count_;
  advance_state();
}

void JobProcesses::advance_state() {
  if (state_ == State::kRunning && !completion_ && spawning_count_ == 0 && running_count_ == 0) {
    state_ = State::kAwaitingOutput;
    if (open_pipe_count_ > 0) start_grace_period();
  }
  if (state_ == State::kAwaitingOutput &&
      (open_pipe_count_ == 0 || std::ranges::count(sent_signals_, SIGKILL) > 0)) {
    start_killing_descendants();
  }
  if (state_ == State::kFlushingOutput && open_pipe_count_ == 0) {
    state_ = State::kDrained;
    std::erase(context_.removed_jobs, shared_from_this());
    if (job_ != nullptr) context_.events.on_job_drained(job_id_);
  }
}

void JobProcesses::start_grace_period() {
  timer_.expires_after(kOutputGracePeriod);
  timer_.async_wait(bind_weakly([this, resume_count = context_.flow_control.get_resume_count()](
                                    const std::error_code& error) {
    if (error || state_ != State::kAwaitingOutput) return;
    const auto& flow_control = context_.flow_control;
    const bool was_paused =
        flow_control.is_paused(job_id_) || flow_control.get_resume_count() != resume_count;
    if (was_paused && late_output_size_ < kMaxLateOutputSizePerRank * ranks_.size()) {
      start_grace_period();
    } else {
      start_killing_descendants();
      advance_state();
    }
  }));
}

void JobProcesses::start_killing_descendants() {
  state_ = State::kKillingDescendants;
  --context_.active_job_count;
  kill_descendants(kFirstKillRetryDelay);
}

// With the ranks gone, every remaining descendant is an orphan or below one. An orphan that has
// replaced its environment belongs to no identifiable job, and is killed when no job is active.
void JobProcesses::kill_descendants(milliseconds retry_delay) {
  const size_t orphan_count = os::kill_orphans([this](pid_t pid) {
    return context_.active_job_count == 0 || has_job_environment(pid, job_id_);
  });
  if (orphan_count > 0 && retry_delay <= kMaxKillRetryDelay) {
    timer_.expires_after(retry_delay);
    timer_.async_wait(bind_weakly([this, retry_delay](const std::error_code& /*error*/) {
      kill_descendants(2 * retry_delay);
      advance_state();
    }));
    return;
  }
  for (const LocalRank& local : ranks_) {
    for (const auto& pipe : local.pipes) pipe->close_after_buffered_data();
  }
  state_ = State::kFlushingOutput;
}

}  // namespace banyan
