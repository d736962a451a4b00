// One node's part in a transfer that continues after its fence has succeeded.
//
//   before the success  the node pulls only the contributions of which it is a holder (HolderRing)
//   at the success      the ranks whose records it lacks become stale, so that gets fetch them
//   afterwards          the transfer runs in the background while there are no misses
//   after a death       substitutes pull new copies. If a contribution has lost all its original
//                       holders, a StreamVote finds a restored copy, or the job is ended
//   at the end          a StreamVote shows that every live node holds everything
#pragma once

#include "core/store/block_exchange.hpp"
#include "core/store/holder_ring.hpp"
#include "core/store/record_fetcher.hpp"
#include "core/tree/control_tree.hpp"

namespace banyan {

struct StreamPlan {
  FenceId id;
  IndexSet nodes;
  IndexSet owners;  // the nodes whose contribution is not empty
  uint64_t required_store_bytes = 0;
};

class FenceStream : private RecordFetcher::Stream {
 public:
  struct Services {
    ControlTree& tree;
    BlockExchange& exchange;
    JobStore& store;
    const Job& job;
    // is_missing has become false for the rank.
    std::function<void(Rank)> on_rank_published;
  };

  // Starts to pull this node's copies. The transfer's background must be paused.
  FenceStream(Services services, StreamPlan plan);

  bool holds_copies() const { return pending_copies_.empty(); }
  bool has_succeeded() const { return success_time_.has_value(); }
  // Whether readers must see records of `rank` that this node has not published.
  bool is_missing(Rank rank) const;
  // `rank` must be missing.
  void fetch_rank(Rank rank, FetchCompletion completion);

  void handle_success();
  void handle_contribution(NodeIndex owner);
  void handle_transfer_state();
  void handle_deaths();
  void handle_batch(NodeIndex sender, const wire::RecordBatchT& batch, ByteSpan payload);
  void handle_restored_copies(const wire::StreamVoteT& vote);
  void retire_votes();

 private:
  const std::vector<StoredSlice>* find_rank_contribution(Rank rank) const override;
  std::optional<NodeIndex> select_source(Rank rank, bool is_direct) const override;
  bool can_cache_bytes(size_t byte_count) const override;
  bool pull_rank_contribution(Rank rank, NodeIndex holder) override;
  Duration compute_deferral() override;
  void on_rank_published(Rank rank) override { services_.on_rank_published(rank); }

  std::optional<NodeIndex> find_nearest_holder(NodeIndex owner) const;
  bool is_streamed_rank(Rank rank) const;
  bool can_store_table() const;
  bool has_dense_readers() const;
  void read_ahead(Rank rank);
  void record_miss();
  void update_background();
  void restore_copies();
  VoteKey get_vote_key(uint32_t dead_node_count) const;
  void cast_vote(wire::StreamVoteT vote);

  Services services_;
  Mesh& mesh_;
  StreamPlan plan_;
  HolderRing ring_;
  RecordFetcher fetcher_;
  IndexSet pending_copies_;                          // by owner
  std::map<NodeIndex, NodeIndex> restored_holders_;  // by owner, from the current StreamVote
  IndexSet sequential_owners_;                       // of the ranks that caused a read-ahead
  uint32_t dead_node_count_ = 0;
  uint32_t miss_count_ = 0;
  uint32_t read_ahead_count_ = 0;
  bool is_background_paused_ = true;
  std::optional<TimePoint> success_time_;
  TimePoint pause_end_time_;
  TimePoint last_progress_time_;   // a block arrived, or the readers became dense
  size_t stored_block_bytes_ = 0;  // at last_progress_time_
  size_t mean_rank_bytes_;
  Timer background_timer_;
};

// Registers the merge of StreamVotes and, on the root, their announcement.
void register_stream_votes(ControlTree& tree);

}  // namespace banyan
