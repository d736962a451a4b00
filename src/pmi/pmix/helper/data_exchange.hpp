// PMIx fences and gets on top of the store.
//
// At a fence, each local participant's committed data becomes one value in the store. In a large
// job the fence returns no data to the library, which would unpack all of it on every node. The
// library then asks for each remote rank that a client reads, and gets that value from the mapped
// segment. If it lacks the client's key, the daemon asks the owner's node (DirectGets).
//
// The library caches what it gets. So a node on which a rank's data has changed since it was first
// stored also stores the library's own collection, and the fence returns it on the nodes that have
// read from there. In a small job every collecting fence does both on all nodes.
#pragma once

#include <atomic>
#include <set>

#include "core/topology/job_map.hpp"
#include "pmi/pmix/helper/daemon_channel.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "rank_abi/mapped_store.hpp"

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
    bool has_succeeded = false;
    uint64_t fence_hash = 0;                 // equal on all nodes
    std::vector<std::string> contributions;  // by node; empty if it entered a plain fence
  };
  struct Get {
    Rank owner = 0;
    std::string packed_key;  // empty: any data will do
    uint32_t timeout_s = 0;  // 0: none was given
    bool needs_latest_data = false;
    Callback callback;
  };

  DataExchange(DaemonChannel& channel, int store_descriptor, std::string job_name, JobMap map,
               NodeIndex node);

  // `collected_data` is empty unless the clients asked for PMIX_COLLECT_DATA.
  void start_fence(const IndexSet& participants, Bytes collected_data, Callback callback);
  // A fence that also gathers one contribution per node. `on_gathered` runs on the channel's
  // thread.
  void start_allgather(const IndexSet& participants, std::string_view contribution,
                       std::function<void(const Gathered&)> on_gathered);
  // These two may also be called on the channel's thread.
  void start_get(Get get);
  // Puts what `rank` has committed, once it has committed anything.
  void store_rank_data(Rank rank);

 private:
  struct LocalRank {
    DataExchange* exchange = nullptr;
    Rank rank = 0;
    std::atomic<bool> is_requested = false;  // the library answers only after the first commit
    std::optional<std::string> stored_data;
    bool has_changed = false;  // after it was first stored
  };
  struct Fence {
    IndexSet participants;
    Bytes collected_data;
    std::string key;  // equal on all nodes, and unique to this fence
    std::function<void(const Fence&, bool has_succeeded)> on_completed;
  };

  std::string allocate_fence_key(const IndexSet& participants);
  // Enters the fence once the local participants' committed data is stored.
  void prepare_fence(Fence fence);
  void put_rank_data(LocalRank& local, std::string_view data);
  // Splits `value`, which may exceed kMaxValueSize.
  void put_node_value(const IndexSet& participants, const std::string& key, std::string_view value);
  void enter_fence(const std::shared_ptr<const Fence>& fence);
  // These run on the channel's thread.
  void finish_direct_get(const Get& get, const uint8_t* fenced_data, bool has_succeeded,
                         const Bytes& data);
  std::string collect_updates(const Fence& fence);
  std::string find_node_value(const Fence& fence, NodeIndex node, std::string_view key);
  ByteSpan find_value(Rank owner, std::string_view key);

  DaemonChannel& channel_;
  MappedStore store_;
  std::string job_name_;
  JobMap map_;
  NodeIndex node_;
  IndexSet local_rank_set_;
  std::map<Rank, LocalRank> local_ranks_;
  std::map<IndexSet, uint64_t> fence_counts_;

  // Guards the rest. It is held while data is passed to the library, so that no get stores an
  // older value there than a fence has returned.
  std::mutex mutex_;
  std::set<NodeIndex> cached_nodes_;
  bool has_completed_fence_ = false;
};

}  // namespace banyan::pmi
