// PMIx fences and gets on top of the store.
//
// At a fence, each local participant's committed data is put into the store (rank_data.hpp). The
// fence returns no data to the library, which would unpack all of it on every node. A get reads
// that data from the mapped segment, after a fetch if the fence has left it on its owner. If it
// lacks the client's key, the daemon asks the owner's node (DirectGets).
#pragma once

#include <atomic>
#include <set>

#include "core/topology/job_map.hpp"
#include "pmi/pmix/helper/daemon_channel.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "pmi/pmix/rank_data.hpp"
#include "rank_abi/mapped_store.hpp"

namespace banyan::pmi {

// Called on the library's thread. Completions may run there or on the channel's thread.
class DataExchange {
 public:
  // One call of one local rank.
  struct Fence {
    Rank rank = 0;
    IndexSet participants;
    uint64_t tag = 0;        // fences with different tags do not match
    uint32_t timeout_s = 0;  // 0: none was given
    bool is_open_mpi = false;
    std::function<void(pmix_status_t)> completion;
  };
  struct Get {
    Rank reader = 0;
    Rank owner = 0;
    std::string key;                   // empty: any data will do
    std::string packed_key;            // in the library's encoding
    std::optional<size_t> context_id;  // of the group whose value it is
    uint32_t min_program_index = 0;    // see pmi/pmix/rank_data.hpp
    bool is_in_mpi_start = false;      // see ClientConnection::is_in_mpi_start
    uint32_t timeout_s = 0;            // 0: none was given
    bool is_immediate = false;         // only what fences have brought
    bool needs_latest_data = false;
    std::function<void(pmix_status_t, std::string_view entries)> completion;
  };

  DataExchange(DaemonChannel& channel, int store_descriptor, std::string job_name, JobMap map,
               NodeIndex node);

  void start_fence(Fence fence);
  // The next fence of `rank` publishes it.
  void put_value(Rank rank, std::string key, std::string_view value);
  // Puts what `rank` has committed, and then calls `on_stored`. If it has committed nothing, the
  // put follows at its first commit.
  void store_rank_data(Rank rank, std::function<void()> on_stored);
  // The commit of `rank` that the library is reading is the first of that program.
  void set_program_index(Rank rank, uint32_t program_index);
  // Any thread may call these.
  void start_get(const Get& get);
  // Reads entries that put_value has stored under `store_key`, or else the owner's commits.
  void read_entries(const Get& get, const std::string& store_key);
  // Asks the owner's node, and completes when that has the key or the wait for it ends.
  void request_rank_data(const Get& get, DaemonChannel::Completion completion);
  // Finds the lowest rank from `first_rank` on whose fenced data has the key. `entries` is empty if
  // there is none.
  void find_owner(Rank reader, const std::string& packed_key, Rank first_rank,
                  const std::function<void(Rank owner, std::string_view entries)>& on_found);

 private:
  struct LocalRank {
    DataExchange* exchange = nullptr;
    Rank rank = 0;
    bool is_requested = false;  // the library answers only after the first commit
    uint32_t program_index = 0;
    std::optional<uint32_t> stored_program_index;
    std::set<std::string> stored_entries;
    uint32_t generation = 0;
    uint32_t delta_count = 0;
    size_t generation_size = 0;  // with its deltas
  };

  struct DirectData {
    const uint8_t* fenced_data = nullptr;  // that `data` is newer than
    std::string data;
  };

  ByteSpan select_latest_data(Rank owner, const StoredRankData& fenced, ByteSpan direct_data);
  void put_rank_data(LocalRank& local, std::string_view packed_entries);
  void enter_fence(const Fence& fence);
  void start_direct_get(const Get& get, const uint8_t* fenced_data);
  void fetch_ranks(Rank reader, const IndexSet& owners, std::function<void()> on_fetched);
  ByteSpan find_value(Rank owner, std::string_view key);
  StoredRankData read_fenced_data(Rank owner);

  DaemonChannel& channel_;
  MappedStore store_;
  std::string job_name_;
  JobMap map_;
  std::map<Rank, LocalRank> local_ranks_;
  std::map<Rank, DirectData> direct_data_;  // by owner; on the channel's thread
  std::atomic<bool> has_completed_fence_ = false;
};

}  // namespace banyan::pmi
