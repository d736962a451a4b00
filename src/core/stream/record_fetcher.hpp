// Fetches the records that single ranks put for one streamed fence.
//
// A request moves hop by hop towards the nearest holder. Each node on the way merges the requests
// for one rank. It forwards the first reply without storing it, and caches the second, so a holder
// answers each neighbour about twice, however popular the rank is. A reply in several pieces is
// always cached. A relay whose store is too full for that refuses, and the requester then asks a
// holder directly.
// A reader's records for which the store has no space go through a BypassBuffer, so no fetch fails.
// Each hop hedges the requests that its next hop leaves unanswered (RequestMonitor).
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "core/store/bypass_buffer.hpp"
#include "core/store/rank_map.hpp"
#include "core/stream/record_batcher.hpp"
#include "core/stream/request_monitor.hpp"
#include "core/transfer/contribution.hpp"

namespace banyan {

class RecordFetcher {
 public:
  class Stream {
   public:
    virtual ~Stream() = default;
    // Returns nullptr unless this node holds the contribution that has the records of `rank`.
    virtual const std::vector<StoredSlice>* find_rank_contribution(Rank rank) const = 0;
    // A holder, the next hop to one, or kBackupNode. Returns nullopt if there is none.
    virtual std::optional<NodeIndex> select_source(Rank rank, bool is_direct,
                                                   const IndexSet& suspects) = 0;
    // The nearest live holder that is not in avoided_nodes, if there is one.
    virtual std::optional<NodeIndex> select_other_holder(Rank rank,
                                                         const IndexSet& avoided_nodes) const = 0;
    virtual void request_backup_records(Rank rank) = 0;
    // Whether the store can spare byte_count bytes for records that it does not need.
    virtual bool can_cache_bytes(size_t byte_count) const = 0;
    virtual std::optional<RecordRun> allocate_records(size_t size, uint32_t record_count) = 0;
    // Returns false if the store has no space reserved for the whole contribution.
    virtual bool pull_rank_contribution(Rank rank) = 0;
    virtual void on_rank_published(Rank rank) = 0;
  };

  enum class Priority : uint8_t {
    kImmediate,
    kLimited,  // the records will also arrive in bulk, which few requests at a time may compete
               // with
    kNone,     // the records are arriving in bulk
  };

  struct AwaitedRank {
    Rank rank = 0;
    size_t received_bytes = 0;

    auto operator<=>(const AwaitedRank&) const = default;
  };

  // A rank's records have about mean_rank_bytes, and at most table_bytes. hop_count is
  // FetchRoutes::count_hops.
  RecordFetcher(Mesh& mesh, JobStore& store, const FenceId& id, Channel channel,
                size_t mean_rank_bytes, size_t table_bytes, uint32_t hop_count, Stream& stream);

  RequestMonitor& get_monitor() { return monitor_; }
  bool has_records(Rank rank) const { return cached_runs_.find_value(rank) != nullptr; }
  IndexSet get_cached_ranks() const;
  RecordCopies find_recent_copy(Rank rank) { return bypass_buffer_.find_complete_copy(rank); }
  bool has_waiting_readers() const { return reader_count_ > 0; }
  bool has_pending_fetches() const { return !fetches_.empty(); }
  void set_miss_cost(size_t byte_count) { batcher_.set_miss_cost(byte_count); }
  // Those for which a local reader waits.
  std::vector<AwaitedRank> list_awaited_ranks() const;
  // This node must lack the records. `completion` never runs inline.
  void fetch_records(Rank rank, FetchCompletion completion, Priority priority);
  // Fetches the records within a window, unless they have arrived by then or the store is too full.
  void prefetch_records(Rank rank);
  // The contribution with the records of `ranks` has arrived.
  void complete_fetches(IndexRange ranks);
  // Requests the records for which readers or peers wait, because they will not arrive in bulk.
  void request_awaited_records();
  // Repeats the requests whose source has changed.
  void reroute_fetches();
  void handle_batch(NodeIndex sender, const wire::RecordBatchT& batch, ByteSpan payload);

 private:
  struct Window {
    size_t free_count = 0;
    std::deque<Rank> queued_ranks;
  };
  struct Fetch {
    std::vector<FetchCompletion> completions;
    std::vector<NodeIndex> requesters;
    std::optional<RequestMonitor::Request> request;
    Window* window = nullptr;  // in which the request counts
    bool is_direct = false;
    bool lacks_source = false;     // no holder was known
    bool is_bypassing = false;     // it has or awaits space in bypass_buffer_
    std::optional<RecordRun> run;  // allocated when the first piece arrives
    size_t received_bytes = 0;
  };

  using FetchMap = std::unordered_map<Rank, Fetch>;

  Fetch& find_or_add_fetch(Rank rank);
  // Returns false if this node lacks the records of `rank`.
  bool reply_from_store(NodeIndex requester, Rank rank);
  // is_store_full also ends the prefetch to which the fetch belongs.
  void complete_fetch(Rank rank, bool is_store_full = false, const RecordCopies& copies = {});
  void handle_request(NodeIndex requester, Rank rank);
  void handle_piece(const wire::RecordPiece& piece, ByteSpan bytes);
  void copy_piece(Fetch& fetch, const wire::RecordPiece& piece, ByteSpan bytes);
  // Whether this node should store records that only peers wait for.
  bool should_cache(const Fetch& fetch, const wire::RecordPiece& piece);
  // If it returns false, `fetch` has ended or continues in another way.
  bool allocate_space(Fetch& fetch, const wire::RecordPiece& piece);
  void cancel_request(Fetch& fetch);
  void fill_window(Window& window);
  std::optional<NodeIndex> select_source(Rank rank, bool is_direct);
  void queue_request(Rank rank, Fetch& fetch);

  JobStore& store_;
  Stream& stream_;
  size_t table_bytes_;
  uint32_t hop_count_;
  FetchMap fetches_;
  std::vector<FetchMap::node_type> spare_fetches_;  // completed ones, whose memory is reused
  RankMap<RecordRun> cached_runs_;
  RankMap<RecordRun> served_runs_;     // the results of find_rank_records that have one run
  std::vector<Rank> forwarded_ranks_;  // the latest ones, by hash
  Window limited_window_;
  Window prefetch_window_;
  size_t reader_count_ = 0;  // pending completions
  size_t fetched_bytes_ = 0;
  BypassBuffer bypass_buffer_;
  RecordBatcher batcher_;
  RequestMonitor monitor_;
};

}  // namespace banyan
