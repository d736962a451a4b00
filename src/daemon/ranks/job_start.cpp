// The part of JobProcesses that checks a job's programs and executes its ranks.
#include <algorithm>
#include <asio/post.hpp>

#include "daemon/ranks/job_processes.hpp"
#include "os/process/resources.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan {
namespace {

// Bounds the time that one event takes to stage ranks.
constexpr uint32_t kStagingBatchSize = 8;
// A rank takes almost twice as many descriptors until it is executed.
constexpr size_t kMaxPendingSpawnCount = 64;
constexpr uint32_t kMaxSpawnThreadCount = 8;
constexpr uint32_t kMinRanksPerSpawnThread = 2;
// The two files of that many ranks take as many descriptors as one rank.
constexpr size_t kRanksPerCachedFileLoad = 4;

}  // namespace

void JobProcesses::use_broadcast_files(std::shared_ptr<FileBroadcaster::Directory> directory) {
  spawner_->use_broadcast_files(directory->path);
  broadcast_directory_ = std::move(directory);
}

void JobProcesses::prepare_job(RankHost::Completion completion) {
  completion_ = std::move(completion);
  if (const auto reason = os::check_descriptor_limit(ranks_.size())) {
    const LaunchError error{kLaunchFailureStatus, *reason};
    asio::post(context_.io_context, bind_weakly([this, error] { run_completion(error); }));
    return;
  }
  add_descriptor_load();
  const uint32_t cpu_count = os::get_allowed_cpu_count();
  // Each thread holds descriptors. Without a reserve, can_stage_rank allows only one spawn anyway.
  if (os::has_descriptors_for_load(context_.descriptor_load)) {
    context_.spawn_pool.reserve_threads(
        std::min<size_t>({ranks_.size() / kMinRanksPerSpawnThread, kMaxSpawnThreadCount,
                          cpu_count / context_.machine_node_count}));
  }
  // The job's announcement is forwarded first.
  asio::post(context_.io_context, bind_weakly([this] { prepare_ranks(); }));
}

// Admission does not count cached files, so they yield to ranks, the newest job's first.
void JobProcesses::add_descriptor_load() {
  auto& jobs = context_.jobs_with_cached_files;
  std::erase_if(jobs, [](const auto& job) { return job.expired(); });
  if (spawner_->uses_descriptor_cache()) {
    cached_file_load_ = (ranks_.size() + kRanksPerCachedFileLoad - 1) / kRanksPerCachedFileLoad;
    jobs.push_back(weak_from_this());
  }
  descriptor_load_ = ranks_.size() + 1 + cached_file_load_;
  context_.descriptor_load += descriptor_load_;
  for (; !jobs.empty() && !os::has_descriptors_for_load(context_.descriptor_load);
       jobs.pop_back()) {
    if (const auto job = jobs.back().lock()) job->evict_cached_files();
  }
}

// The files have no unflushed data.
void JobProcesses::remove_descriptor_load() {
  spawner_->release_cached_files();
  cached_file_load_ = 0;
  context_.descriptor_load -= std::exchange(descriptor_load_, 0);
}

void JobProcesses::evict_cached_files() {
  descriptor_load_ -= cached_file_load_;
  context_.descriptor_load -= std::exchange(cached_file_load_, 0);
  auto files = std::make_shared<DescriptorCache::Descriptors>(spawner_->release_cached_files());
  if (files->empty()) return;
  const auto on_closed = bind_weakly([this](int error_number) {
    if (error_number != 0) report_file_error(ranks_.front().rank, error_number);
  });
  const auto close_files = [files, on_closed](os::DescriptorSlots&) {
    int error_number = 0;
    for (; !files->empty(); files->pop_back()) {
      if (error_number == 0) error_number = os::flush_file(files->back()->get());
    }
    return [on_closed, error_number] { on_closed(error_number); };
  };
  context_.spawn_pool.submit_tasks(job_id_, {close_files});
}

void JobProcesses::prepare_ranks() {
  const auto on_result = bind_weakly([this](const auto& error) { handle_prepare_result(error); });
  context_.spawn_pool.submit_tasks(
      job_id_, {[spawner = spawner_, on_result](os::DescriptorSlots& slots) {
        return [on_result, error = spawner->prepare_ranks(slots)] { on_result(error); };
      }});
}

void JobProcesses::handle_prepare_result(const std::optional<LaunchError>& error) {
  for (const std::string& text : spawner_->get_warnings()) {
    context_.events.on_job_warning(job_id_, text);
  }
  run_completion(error);
}

void JobProcesses::start_ranks(RankHost::Completion completion, bool uses_idle_policy) {
  uses_idle_policy_ = uses_idle_policy;
  completion_ = std::move(completion);
  state_ = State::kRunning;
  descendants_.emplace(job_id_, context_.active_tags);
  schedule_termination_poll();
  continue_start();
  advance_state();
}

bool JobProcesses::can_stage_rank() const {
  if (job_ == nullptr || start_error_ || next_local_rank_ == ranks_.size()) return false;
  // The job's own share covers one spawn, so it never waits for another job's.
  return spawning_count_ == 0 ||
         (spawning_count_ < kMaxPendingSpawnCount &&
          os::has_descriptors_for_load(context_.descriptor_load + context_.spawning_count));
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
      ++context_.spawning_count;
    }
  } catch (const std::system_error& error) {
    fail_start(ranks_[next_local_rank_], {kLaunchFailureStatus, error.what()});
    for (; !tasks.empty(); tasks.pop_back(), --spawning_count_, --context_.spawning_count) {
      detach_rank(ranks_[--next_local_rank_]);
    }
  }
  context_.spawn_pool.submit_tasks(job_id_, std::move(tasks));
}

void JobProcesses::stage_rank(uint32_t local_rank, std::vector<SpawnPool::Task>& tasks) {
  LocalRank& local = ranks_[local_rank];
  RankInheritance inheritance{.cpu_masks = spawner_->get_cpu_masks()};
  local.is_attached = true;
  for (auto* front_end : context_.front_ends) {
    front_end->attach_rank(*job_, local.rank, inheritance);
  }
  if (inheritance.standard_input) {
    descendants_->add_input_pipe(os::get_inode_number(inheritance.standard_input->get()));
  }
  const bool lacked_terminals = spawner_->lacks_terminals();
  const auto staged = std::make_shared<StagedRank>(
      spawner_->stage_rank(local.rank, local_rank, std::move(inheritance)));
  descendants_->add_tag(staged->options);
  staged->options.uses_idle_policy = uses_idle_policy_;
  staged->options.keeps_original_session = true;
  if (spawner_->lacks_terminals() && !lacked_terminals) {
    context_.events.on_job_warning(
        job_id_, "--unbuffered: no pseudo-terminal is left (kernel.pty.max), so ranks may buffer");
  }
  const auto on_result = bind_weakly(
      [this, &local](RankSpawner::Result& result) { handle_spawn_result(local, result); });
  tasks.emplace_back([spawner = spawner_, staged, on_result](os::DescriptorSlots& slots) {
    auto result =
        std::make_shared<RankSpawner::Result>(RankSpawner::spawn_rank(std::move(*staged), slots));
    return [on_result, result = std::move(result)] { on_result(*result); };
  });
}

void JobProcesses::continue_start() {
  if (spawning_count_ == 0 && (start_error_ || next_local_rank_ == ranks_.size())) {
    run_completion(start_error_);
  }
  schedule_staging();
}

void JobProcesses::handle_spawn_result(LocalRank& local, RankSpawner::Result& result) {
  --spawning_count_;
  --context_.spawning_count;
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
