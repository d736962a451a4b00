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

#include "core/store/store_reader.hpp"
#include "core/topology/job_map.hpp"
#include "pmi/pmix_helper/daemon_channel.hpp"
#include "pmi/pmix_helper/library.hpp"

namespace banyan::pmi {

// Called on the library's thread.
class DataExchange {
 public:
  // The library's continuation of a fence or get.
  struct Callback {
    pmix_modex_cbfunc_t function;
    void* argument;
  };

  DataExchange(DaemonChannel& channel, const void* segment, std::string job_name, JobMap map,
               NodeIndex node);

  // `collected_data` is empty unless the clients asked for PMIX_COLLECT_DATA.
  void start_fence(const IndexSet& participants, Bytes collected_data, Callback callback);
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
    Callback callback{};
    std::string update_key;  // equal on all nodes, and unique to this fence
  };

  void request_rank_data(LocalRank& local);
  void store_rank_data(LocalRank& local, std::string_view data);
  void enter_fence(const std::shared_ptr<const Fence>& fence);
  // Both run on the channel's thread.
  void finish_fence(const Fence& fence);
  std::string collect_updates(const Fence& fence) const;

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
