// PMIx fences and gets on top of the store.
//
// At a fence, each local participant's committed data becomes one value in the store. The fence
// returns no data to the library, which would unpack all of it on every node. The library then asks
// for each remote rank that a client reads, and gets that value from the mapped segment.
//
// The library caches what it gets. So a node on which a rank's data has changed since an earlier
// fence also stores the library's own collection, and the fence returns it on the nodes that have
// read from there.
#pragma once

#include <set>

#include "core/topology/job_map.hpp"
#include "pmi/pmix/helper/daemon_channel.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "rank_abi/store_reader.hpp"

namespace banyan::pmi {

// Called on the library's thread.
class DataExchange {
 public:
  // The library's continuation of a fence or get.
  struct Callback {
    pmix_modex_cbfunc_t function;
    void* argument;
  };
  struct Gathered {
    uint64_t fence_hash = 0;                      // equal on all nodes
    std::vector<std::string_view> contributions;  // by node; empty if it entered a plain fence
  };

  DataExchange(DaemonChannel& channel, const void* segment, std::string job_name, JobMap map,
               NodeIndex node);

  // `collected_data` is empty unless the clients asked for PMIX_COLLECT_DATA.
  void start_fence(const IndexSet& participants, Bytes collected_data, Callback callback);
  // A fence that also gathers one contribution per node. `on_gathered` runs on the channel's
  // thread.
  void start_allgather(const IndexSet& participants, std::string_view contribution,
                       std::function<void(const Gathered&)> on_gathered);
  void start_get(Rank owner, Callback callback);

 private:
  struct LocalRank {
    DataExchange* exchange = nullptr;
    Rank rank = 0;
    bool is_requested = false;  // the library answers only after the rank's first commit
    std::optional<std::string> stored_data;
    bool has_changed = false;  // after it was first stored
  };
  struct Fence {
    DataExchange* exchange = nullptr;
    IndexSet participants;
    Bytes collected_data;
    std::string key;  // equal on all nodes, and unique to this fence
    std::function<void(const Fence&)> on_completed;
  };

  std::string allocate_fence_key(const IndexSet& participants);
  // Enters the fence once the local participants' committed data is stored.
  void prepare_fence(Fence fence);
  void request_rank_data(LocalRank& local);
  void store_rank_data(LocalRank& local, std::string_view data);
  void enter_fence(const std::shared_ptr<const Fence>& fence);
  // These run on the channel's thread.
  void finish_fence(const Fence& fence);
  std::string collect_updates(const Fence& fence);
  std::string_view find_node_value(const Fence& fence, NodeIndex node, std::string_view key) const;

  DaemonChannel& channel_;
  StoreReader reader_;
  std::string job_name_;
  JobMap map_;
  IndexSet local_rank_set_;
  std::map<Rank, LocalRank> local_ranks_;
  std::map<IndexSet, uint64_t> fence_counts_;

  std::mutex mutex_;  // guards the rest
  std::set<NodeIndex> cached_nodes_;
  size_t pending_fence_count_ = 0;
  // Gets that a pending non-blocking fence may yet satisfy. The library makes one per owner.
  std::vector<std::pair<Rank, Callback>> deferred_gets_;
};

}  // namespace banyan::pmi
