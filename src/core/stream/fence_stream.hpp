// One node's part in a transfer that continues after its fence has succeeded.
//
//   before the success  the node pulls only the contributions of which it is a holder (HolderRing),
//                       and the backup receives all, unless any death ends the job
//   at the success      the ranks whose records it lacks become stale, so that gets fetch them
//   afterwards          a miss fetches one rank's records (RecordFetcher). Scans and prefetches
//                       load records or whole contributions ahead of need. If readers wait too
//                       long, their gateway pulls the table (ContributionPuller) along the same
//                       routes, and their node pulls it from there unless they are few. If a sample
//                       of the readers needs the table (DemandSampler), all nodes exchange it over
//                       the transfer graph
//   after a silence     requests go to a second node of the group, around a silent relay or to
//                       other holders, and to the backup if those are silent too
//   after a death       StreamRepairer restores the lost copies. Only a get that waits for a value
//                       without any copy ends the job
//
// The data is durable at the success. A stream lasts as long as its job.
#pragma once

#include "core/control/control_tree.hpp"
#include "core/store/deferred_completions.hpp"
#include "core/stream/contribution_puller.hpp"
#include "core/stream/demand_sampler.hpp"
#include "core/stream/record_fetcher.hpp"
#include "core/stream/scan_detector.hpp"
#include "core/stream/stream_layout.hpp"
#include "core/stream/stream_repairer.hpp"
#include "core/transfer/block_exchange.hpp"

namespace banyan {

class FenceStream : private RecordFetcher::Stream {
 public:
  struct Services {
    ControlTree& tree;
    BlockExchange& exchange;
    BackupClient& backup;
    JobStore& store;
    const Job& job;
    // is_missing has become false for the ranks, which belong to one node.
    std::function<void(IndexSet)> on_ranks_published;
    // The same for one rank.
    std::function<void(Rank)> on_rank_published;
  };

  // The transfer's background must be stopped, and the copies of `layout` requested.
  FenceStream(Services services, StreamPlan plan, std::shared_ptr<const StreamLayout> layout);

  bool has_succeeded() const { return has_succeeded_; }
  // Unless any death ends the job, a stream lacks a backup only if no voter had used libbanyan.
  bool may_have_libbanyan_records() const {
    return plan_.has_backup || services_.job.spec.failure_policy == wire::FailurePolicy::Abort;
  }
  bool holds_copies() const { return pending_copies_.empty(); }
  // The time in which the copies arrived, without the pauses of their sources.
  Duration get_copy_time() const { return copy_time_; }
  // Whether readers must see records of `rank` that this node has not published.
  bool is_missing(Rank rank) const;
  // `ranks` belong to one node.
  IndexSet select_missing_ranks(const IndexSet& ranks) const;
  // `rank` must be missing. `completion` never runs inline.
  void fetch_rank(Rank reader, Rank rank, FetchCompletion completion);
  // Ignores the ranks that are not missing.
  void prefetch_ranks(const IndexSet& ranks) { load_ranks(ranks, /*is_dense=*/false); }
  // Pulls every missing contribution, unless the backup has them or the store has no space
  // reserved. Returns whether that is done for all that have a live holder.
  bool pull_table();
  // Releases the space of the missing contributions. Gets then fetch only single ranks' records.
  void release_table();

  // Runs the transfer graph until the success, if the store has space reserved.
  void start_collection();

  void handle_success();
  void handle_probe() { demand_sampler_.handle_probe(); }
  void handle_estimate(const wire::DemandEstimateT& estimate);
  void handle_contribution(NodeIndex owner);
  // A peer pulls the contribution of `owner` through this node.
  void handle_missing_contribution(NodeIndex owner);
  void handle_chunk(NodeIndex sender);
  void handle_transfer_state();
  void handle_deaths();
  void handle_backup_state();
  void handle_backup_miss(const IndexSet& owners);
  void handle_batch(NodeIndex sender, const wire::RecordBatchT& batch, ByteSpan payload);

 private:
  const std::vector<StoredSlice>* find_rank_contribution(Rank rank) const override;
  std::optional<NodeIndex> select_source(Rank rank, bool is_direct,
                                         const IndexSet& suspects) override;
  std::optional<NodeIndex> select_other_holder(Rank rank,
                                               const IndexSet& avoided_nodes) const override;
  void request_backup_records(Rank rank) override;
  bool can_cache_bytes(size_t byte_count) const override;
  std::optional<RecordRun> allocate_records(size_t size, uint32_t record_count) override;
  bool pull_rank_contribution(Rank rank) override;
  void on_rank_published(Rank rank) override { services_.on_rank_published(rank); }

  // Prefers a holder for which is_avoided is false.
  std::optional<NodeIndex> find_nearest_holder(
      NodeIndex owner, const std::function<bool(NodeIndex)>& is_avoided = {}) const;
  // The same, from a cache.
  std::optional<NodeIndex> get_nearest_holder(NodeIndex owner);
  bool can_use_backup(NodeIndex owner) const;
  // Whether a live holder or the backup will answer a request.
  bool has_known_copy(NodeIndex owner) {
    return dead_node_count_ < kHolderCount || get_nearest_holder(owner) || can_use_backup(owner);
  }
  std::optional<NodeIndex> select_owner_source(NodeIndex owner, bool is_direct,
                                               const IndexSet& suspects);
  // `holder` is the nearest live one.
  NodeIndex select_node(NodeIndex owner, NodeIndex holder, bool is_direct,
                        const IndexSet& suspects) const;
  bool is_mass_failure(const IndexSet& suspects);
  void start_relaying();
  void update_local_relays();
  // Repeats the requests whose source has changed.
  void reroute_requests();
  void schedule_loss_check();
  void check_awaited_ranks();
  void report_lost_values(NodeIndex owner);
  bool is_streamed_rank(Rank rank) const;
  size_t get_mean_rank_bytes() const;
  void start_fetch(Rank rank, const ScanDetector::ReadAhead& read_ahead,
                   FetchCompletion completion);
  bool is_dense_scan(Rank rank, const ScanDetector::ReadAhead& read_ahead) const;
  size_t estimate_read_ahead_cost(Rank rank, const ScanDetector::ReadAhead& read_ahead) const;
  // is_dense: the readers need so many ranks of each contribution that it is pulled whole.
  void load_ranks(const IndexSet& ranks, bool is_dense);
  // Whether a gateway should store the table for its group.
  bool can_share_table() const;
  // Whether the requests go to a gateway on this machine that can do so.
  bool has_local_gateway() const;
  void update_puller();
  void update_background();
  void set_background_state(BackgroundState state);

  Services services_;
  Mesh& mesh_;
  StreamPlan plan_;
  std::shared_ptr<const StreamLayout> layout_;
  RecordFetcher fetcher_;
  ContributionPuller puller_;
  ScanDetector scan_detector_;
  DemandMeter demand_meter_;
  DemandSampler demand_sampler_;
  StreamRepairer repairer_;
  DeferredCompletions deferred_completions_;
  IndexSet backup_misses_;  // the owners that the backup has lacked since the last death
  // The runs of loss_timer_ for which readers have waited without progress or a live holder.
  std::map<RecordFetcher::AwaitedRank, uint32_t> loss_check_counts_;
  Timer loss_timer_;
  NodeMap<uint32_t> demand_counts_;  // of loaded ranks, by owner
  IndexSet missing_owners_;
  IndexSet pending_copies_;                            // by owner
  NodeMap<std::optional<NodeIndex>> nearest_holders_;  // a cache, by the owner's gateway
  std::vector<NodeIndex> local_relays_;
  size_t member_miss_cost_ = 0;         // the highest of the members whose requests may be pending
  mutable size_t cacheable_bytes_ = 0;  // until the machine's memory is checked again
  uint32_t dead_node_count_ = 0;
  bool replaces_gateway_ = false;
  bool is_table_required_ = false;
  bool do_all_need_table_ = false;
  bool has_succeeded_ = false;
  bool has_reported_loss_ = false;
  BackgroundState background_state_ = BackgroundState::kStopped;
  TimePoint start_time_;
  TimePoint last_chunk_time_;
  Duration copy_time_{};
};

}  // namespace banyan
