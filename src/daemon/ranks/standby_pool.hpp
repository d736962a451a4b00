// A resident tree is idle for most of the time, so its daemons then create the processes and
// descriptors of the next job's ranks. Each serves one rank once: no job sees what another has
// used. The daemons of a small cold launch create them during their handshake.
#pragma once

#include "daemon/ranks/rank_front_end.hpp"
#include "daemon/ranks/spawn_pool.hpp"
#include "os/process/group_killer.hpp"
#include "os/process/standby_process.hpp"

namespace banyan {

struct StandbyRank {
  // `slots` is as in os::StandbyProcess. Throws std::system_error.
  explicit StandbyRank(os::DescriptorSlots* slots);

  // The process has their peers from os::StandbyProcess::kFirstFreeDescriptor on.
  std::vector<RankInheritance::Socket> sockets;
  std::shared_ptr<std::vector<os::FileDescriptor>> socket_references =
      std::make_shared<std::vector<os::FileDescriptor>>();
  os::FileDescriptor stdout_pipe;
  os::FileDescriptor stderr_pipe;
  os::GroupKiller group_killer;
  std::optional<os::StandbyProcess> process;
  std::optional<os::Process> reaped_process;  // holds the pidfd
};

class StandbyPool {
 public:
  explicit StandbyPool(SpawnPool& spawn_pool) : spawn_pool_(spawn_pool) {}

  size_t get_target_size() const { return target_size_; }
  // Grows the pool to rank_count in the background, as far as the resource limits allow. A lower
  // rank_count stops that, and removes nothing.
  void set_target_size(size_t rank_count);
  void clear();
  // Returns nullptr if none is left.
  std::unique_ptr<StandbyRank> take_rank();
  // Keeps a finished rank's descriptors until the pool next grows, so that a job that follows at
  // once does not wait for their destruction.
  void retire_rank(std::unique_ptr<StandbyRank> rank) { retired_ranks_.push_back(std::move(rank)); }

 private:
  void create_missing_ranks();

  SpawnPool& spawn_pool_;
  std::vector<std::unique_ptr<StandbyRank>> ranks_;
  std::vector<std::unique_ptr<StandbyRank>> retired_ranks_;
  size_t target_size_ = 0;
  bool is_creating_ = false;
};

// Needs no job and no node index, so a daemon may fill it before the commit.
struct RankProcessPools {
  explicit RankProcessPools(asio::io_context& io_context) : spawn_pool(io_context) {}

  SpawnPool spawn_pool;
  StandbyPool standby_pool{spawn_pool};
};

}  // namespace banyan
