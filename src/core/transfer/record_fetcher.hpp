// Fetches the records that single ranks put for one streamed fence.
//
// A request moves hop by hop towards the nearest holder. Each node on the way merges the requests
// for one rank and caches the reply, so a holder answers each neighbour once, however popular the
// rank is. A relay whose store is too full refuses, and the requester then asks a holder directly.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "core/transfer/record_batcher.hpp"

namespace banyan {

using FetchCompletion = std::function<void(Status)>;

class RecordFetcher {
 public:
  class Stream {
   public:
    virtual ~Stream() = default;
    // Returns nullptr unless this node holds the contribution that has the records of `rank`.
    virtual const std::vector<StoredSlice>* find_rank_contribution(Rank rank) const = 0;
    // The nearest holder or the next hop to it. Returns nullopt while no holder is known.
    virtual std::optional<NodeIndex> select_source(Rank rank, bool is_direct) const = 0;
    // Whether the store can spare byte_count bytes for records that it does not need.
    virtual bool can_cache_bytes(size_t byte_count) const = 0;
    // Returns false if the store has no space reserved for the whole contribution.
    virtual bool pull_rank_contribution(Rank rank, NodeIndex holder) = 0;
    // How much longer deferred fetches should wait for the background transfer.
    virtual Duration compute_deferral() = 0;
    virtual void on_rank_published(Rank rank) = 0;
  };

  RecordFetcher(Mesh& mesh, JobStore& store, const FenceId& id, Channel channel, Stream& stream);

  bool has_records(Rank rank) const { return cached_runs_.contains(rank); }
  IndexSet get_cached_ranks() const;
  bool is_fetching(Rank rank) const { return fetches_.contains(rank); }
  // This node must lack the records. `completion` never runs inline.
  // A nonzero `deferral` delays the request until Stream::compute_deferral returns zero.
  void fetch_records(Rank rank, FetchCompletion completion, Duration deferral);
  // The contribution with the records of `ranks` has arrived.
  void complete_fetches(IndexRange ranks);
  // Repeats the requests whose source has changed.
  void reroute_fetches();
  void handle_batch(NodeIndex sender, const wire::RecordBatchT& batch, ByteSpan payload);

 private:
  struct Fetch {
    std::vector<FetchCompletion> completions;
    IndexSet requesters;
    std::optional<NodeIndex> source;  // has the request
    bool is_direct = false;
    bool needs_contribution = false;  // the store has no space for a second copy of the records
    std::optional<RecordRun> run;     // allocated when the first piece arrives
    size_t received_bytes = 0;
  };

  std::optional<std::vector<RecordRun>> find_runs(Rank rank) const;
  void complete_fetch(Rank rank, Status status);
  void handle_request(NodeIndex requester, Rank rank);
  void handle_piece(const wire::RecordPiece& piece, ByteSpan bytes);
  // If it returns false, `fetch` has failed or continues in another way.
  bool allocate_run(Fetch& fetch, const wire::RecordPiece& piece);
  void handle_deferral_timeout();
  void queue_request(Rank rank);

  JobStore& store_;
  Stream& stream_;
  std::map<Rank, Fetch> fetches_;
  std::unordered_map<Rank, RecordRun> cached_runs_;
  std::vector<Rank> deferred_ranks_;
  RecordBatcher batcher_;
  Timer deferral_timer_;
};

}  // namespace banyan
