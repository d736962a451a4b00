// The part of JobProcesses that checks a job's programs and executes its ranks.
#include <algorithm>
#include <asio/post.hpp>

#include "daemon/ranks/job_processes.hpp"
#include "os/process/resources.hpp"
#include "os/scheduling/scheduling.hpp"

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

}  // namespace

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
  // The job's announcement is forwarded first.
  asio::post(context_.io_context, bind_weakly([this] { prepare_ranks(); }));
}

void JobProcesses::prepare_ranks() {
  if (spawner_->try_prepare_ranks()) {
    handle_prepare_result(std::nullopt);
    return;
  }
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

}  // namespace banyan
