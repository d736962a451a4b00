// PMIx fences and gets on top of the store.
//
// At a fence, each local participant's committed data becomes one value in the store. The fence
// returns no data to the library, which would unpack all of it on every node. A get reads that
// value from the mapped segment, after a fetch if the fence has left it on its owner. If it lacks
// the client's key, the daemon asks the owner's node (DirectGets).
#pragma once

#include <atomic>

#include "core/topology/job_map.hpp"
#include "pmi/pmix/helper/daemon_channel.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "rank_abi/mapped_store.hpp"

namespace banyan::pmi {

// Called on the library's thread. Completions may run there or on the channel's thread.
class DataExchange {
 public:
  using FenceCompletion = std::function<void(pmix_status_t)>;
  struct Gathered {
    pmix_status_t status = PMIX_SUCCESS;
    uint64_t fence_hash = 0;                 // equal on all nodes
    std::vector<std::string> contributions;  // by node; empty if it entered a plain fence
  };
  struct Get {
    Rank reader = 0;
    Rank owner = 0;             // a rank of another node, or a local one that has not committed
    std::string packed_key;     // empty: any data will do
    uint32_t timeout_s = 0;     // 0: none was given
    bool is_immediate = false;  // only what fences have brought
    bool needs_latest_data = false;
    std::function<void(pmix_status_t, ByteSpan data)> completion;
  };

  DataExchange(DaemonChannel& channel, int store_descriptor, std::string job_name, JobMap map,
               NodeIndex node);

  void start_fence(const IndexSet& participants, FenceCompletion completion);
  // A fence that also gathers one contribution per node.
  void start_allgather(const IndexSet& participants, std::string_view contribution,
                       std::function<void(const Gathered&)> on_gathered);
  // Any thread may call these three.
  bool has_completed_fence() const { return has_completed_fence_; }
  void start_get(Get get);
  // Puts what `rank` has committed, once it has committed anything.
  void store_rank_data(Rank rank);

 private:
  struct LocalRank {
    DataExchange* exchange = nullptr;
    Rank rank = 0;
    std::atomic<bool> is_requested = false;  // the library answers only after the first commit
    std::optional<std::string> stored_data;
  };

  void put_rank_data(LocalRank& local, std::string_view data);
  void enter_fence(const IndexSet& participants, FenceCompletion completion);
  void start_direct_get(Get get, const uint8_t* fenced_data);
  void fetch_ranks(Rank reader, const IndexSet& owners, std::function<void()> on_fetched);
  // A node's contribution to an allgather is stored under this rank.
  Rank find_leader(const IndexSet& participants, NodeIndex node) const;
  std::string read_contribution(Rank leader, std::string_view key);
  ByteSpan find_value(Rank owner, std::string_view key);

  DaemonChannel& channel_;
  MappedStore store_;
  std::string job_name_;
  JobMap map_;
  NodeIndex node_;
  IndexSet local_rank_set_;
  std::map<Rank, LocalRank> local_ranks_;
  std::map<IndexSet, uint64_t> fence_counts_;
  std::atomic<bool> has_completed_fence_ = false;
};

}  // namespace banyan::pmi
