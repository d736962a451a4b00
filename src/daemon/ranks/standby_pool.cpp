#include "daemon/ranks/standby_pool.hpp"

#include <fcntl.h>

#include "os/io/system_error.hpp"
#include "os/process/resources.hpp"

namespace banyan {
namespace {

// Two for libbanyan and one for PMI-1.
constexpr int kSocketCount = 3;
// Bounds how long a job's first task waits in the SpawnPool.
constexpr size_t kCreationBatchSize = 4;
// In a smaller pool, a copy of the descriptor table costs less than a wait for the child.
constexpr size_t kMinSizeForSlots = 8;

}  // namespace

StandbyRank::StandbyRank(os::DescriptorSlots* slots) {
  os::Pipe output = os::create_pipe();
  os::Pipe errors = os::create_pipe();
  std::vector<os::DescriptorMapping> mappings{{output.write_end.get(), STDOUT_FILENO},
                                              {errors.write_end.get(), STDERR_FILENO}};
  stdout_pipe = std::move(output.read_end);
  stderr_pipe = std::move(errors.read_end);
  for (int index = 0; index < kSocketCount; ++index) {
    auto [daemon_end, rank_end] = os::create_socket_pair();
    mappings.push_back({rank_end.get(), os::StandbyProcess::kFirstFreeDescriptor + index});
    socket_references->emplace_back(
        os::check_result(::fcntl(daemon_end.get(), F_DUPFD_CLOEXEC, 0), "fcntl"));
    sockets.push_back({std::move(daemon_end), os::get_inode_number(rank_end.get())});
    socket_references->push_back(std::move(rank_end));
  }
  group_killer.set_group(process.emplace(std::move(mappings), slots).get_pid());
}

void StandbyPool::set_target_size(size_t rank_count) {
  target_size_ = os::StandbyProcess::is_supported() ? rank_count : 0;
  if (target_size_ > 0) {
    retired_ranks_.clear();
    std::erase_if(ranks_, [](const auto& rank) { return rank->process->has_exited(); });
  }
  create_missing_ranks();
}

void StandbyPool::clear() {
  ranks_.clear();
  retired_ranks_.clear();
}

void StandbyPool::create_missing_ranks() {
  if (is_creating_ || ranks_.size() >= target_size_) return;
  const size_t count = std::min(kCreationBatchSize, target_size_ - ranks_.size());
  if (!os::has_spare_descriptors(ranks_.size() + count)) return;
  is_creating_ = true;
  const bool uses_slots = ranks_.size() >= kMinSizeForSlots;
  spawn_pool_.submit_tasks({[this, count, uses_slots](os::DescriptorSlots& slots) {
    auto created = std::make_shared<std::vector<std::unique_ptr<StandbyRank>>>();
    try {
      while (created->size() < count) {
        created->push_back(std::make_unique<StandbyRank>(uses_slots ? &slots : nullptr));
      }
    } catch (const std::system_error&) {
      created->clear();
    }
    return [this, created] {
      is_creating_ = false;
      if (target_size_ == 0) return;
      if (created->empty()) {
        ranks_.clear();  // a resource is exhausted, and others need it more
        return;
      }
      std::ranges::move(*created, std::back_inserter(ranks_));
      create_missing_ranks();
    };
  }});
}

std::unique_ptr<StandbyRank> StandbyPool::take_rank() {
  while (!ranks_.empty()) {
    std::unique_ptr<StandbyRank> rank = std::move(ranks_.back());
    ranks_.pop_back();
    if (rank->process->has_exited()) continue;
    ::kill(rank->process->get_pid(), SIGCONT);  // a stopped process would block the launch
    return rank;
  }
  return nullptr;
}

}  // namespace banyan
