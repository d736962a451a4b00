#include "core/stream/fence_stream.hpp"

#include <fmt/format.h>

#include "wire/launcher_generated.h"

namespace banyan {
namespace {

// A scan is read ahead by at most this, which keeps the puller's window full.
constexpr size_t kMaxReadAheadBytes = 4 * kStreamWindowBytes;

// A byte along the routes costs as much as this many over the transfer graph.
constexpr size_t kRoutedByteCost = 4;
constexpr uint32_t kMassFailureSuspectCount = 4;
// The machine's memory is checked once for so many cached bytes.
constexpr size_t kCacheCheckBytes = size_t{1} << 20;

// A longer time without a chunk shows a paused peer, and not the speed of the network.
constexpr Duration kMaxCountedCopyGap = std::chrono::milliseconds(250);

constexpr Duration kLossCheckInterval = std::chrono::milliseconds(250);
constexpr uint32_t kChecksPerBackupRequest = 4;
constexpr uint32_t kLateCheckCount = BackupLink::kLateTimeout / kLossCheckInterval;
constexpr uint32_t kLossCheckCount = BackupLink::kSilenceTimeout / kLossCheckInterval;

Channel select_fetch_channel(BlockExchange& exchange, const StreamPlan& plan) {
  const Channel channel = exchange.select_channel(plan.id.job_id, plan.nodes);
  return channel == Channel::kBulk ? Channel::kFetch : channel;
}

}  // namespace

FenceStream::FenceStream(Services services, StreamPlan plan,
                         std::shared_ptr<const StreamLayout> layout)
    : services_(std::move(services)),
      mesh_(services_.tree.mesh),
      plan_(std::move(plan)),
      layout_(std::move(layout)),
      fetcher_(mesh_, services_.store, plan_.id, select_fetch_channel(services_.exchange, plan_),
               get_mean_rank_bytes(), plan_.table_bytes, layout_->routes.count_hops(), *this),
      puller_(
          mesh_, services_.exchange, services_.backup, services_.store, plan_,
          [this](NodeIndex owner, const IndexSet& suspects) {
            // Relays would store a second copy of a table that only this machine needs.
            const bool is_direct =
                puller_.is_pulling_table() && !do_all_need_table_ && !has_local_gateway();
            return select_owner_source(owner, is_direct, suspects);
          },
          [this](NodeIndex owner) { return has_known_copy(owner); }),
      scan_detector_(services_.job.map.get_rank_count(),
                     1 + kMaxReadAheadBytes / (get_mean_rank_bytes() + sizeof(IndexRange)),
                     [this](Rank rank) { return is_missing(rank); }),
      demand_meter_(services_.job.local_ranks.size(), get_mean_rank_bytes() + kFetchOverheadBytes),
      demand_sampler_(
          services_.tree, services_.job, plan_, demand_meter_, can_share_table(),
          {.on_hold_changed = [this](bool is_holding) { puller_.set_queue_suspended(is_holding); },
           .on_long_hold =
               [this] {
                 services_.exchange.open_channels(plan_.id.job_id, plan_.nodes,
                                                  plan_.get_mean_contribution_bytes());
               }}),
      repairer_(services_.tree, services_.exchange, services_.backup, plan_, *layout_,
                [this] {
                  return plan_.can_store_table ||
                         can_cache_bytes(plan_.get_mean_contribution_bytes());
                }),
      deferred_completions_(mesh_.get_scheduler()),
      loss_timer_(mesh_.get_scheduler()),
      start_time_(mesh_.get_scheduler().get_time()),
      last_chunk_time_(start_time_) {
  if (!plan_.can_store_table) services_.store.mark_share_lent();
  update_local_relays();
  for (const auto& [owner, source] : layout_->copies) {
    if (plan_.owners.contains(owner) && !services_.exchange.holds_contribution(plan_.id, owner)) {
      pending_copies_.insert(owner);
    }
  }
  for (const NodeIndex owner : plan_.owners.to_vector()) {
    if (owner != mesh_.get_self() && !services_.exchange.holds_contribution(plan_.id, owner)) {
      missing_owners_.insert(owner);
    }
  }
}

size_t FenceStream::get_mean_rank_bytes() const {
  const JobMap& map = services_.job.map;
  return 1 +
         plan_.get_mean_contribution_bytes() * map.get_all_nodes().size() / map.get_rank_count();
}

bool FenceStream::is_streamed_rank(Rank rank) const {
  const JobMap& map = services_.job.map;
  return rank < map.get_rank_count() && plan_.owners.contains(map.get_node(rank));
}

bool FenceStream::is_missing(Rank rank) const {
  return has_succeeded_ && is_streamed_rank(rank) && find_rank_contribution(rank) == nullptr &&
         !fetcher_.has_records(rank);
}

IndexSet FenceStream::select_missing_ranks(const IndexSet& ranks) const {
  IndexSet missing_ranks;
  const std::optional<Rank> first_rank = ranks.find_next(0);
  if (!first_rank || find_rank_contribution(*first_rank) != nullptr) return missing_ranks;
  for (const Rank rank : ranks.to_vector()) {
    if (is_missing(rank)) missing_ranks.insert(rank);
  }
  return missing_ranks;
}

void FenceStream::handle_success() {
  has_succeeded_ = true;
  // The copies and two ballots are the only measure of the load so far.
  const Duration fence_duration = mesh_.get_scheduler().get_time() - start_time_;
  fetcher_.get_monitor().set_initial_timeout(fence_duration);
  puller_.get_monitor().set_initial_timeout(2 * fence_duration);
  demand_sampler_.set_fence_duration(fence_duration);
  const IndexSet missing_ranks =
      services_.job.map.get_ranks(missing_owners_) - fetcher_.get_cached_ranks();
  for (const IndexRange ranks : missing_ranks.get_ranges()) services_.store.set_stale(ranks, true);
  update_background();
  handle_transfer_state();
  repairer_.handle_success();
  handle_deaths();
  reroute_requests();  // a relay's requests may now use the backup
}

void FenceStream::start_collection() {
  if (plan_.can_store_table) set_background_state(BackgroundState::kRunning);
}

void FenceStream::handle_estimate(const wire::DemandEstimateT& estimate) {
  if (estimate.needs_table) {
    do_all_need_table_ = true;
    puller_.expect_graph();
    update_background();
  } else {
    demand_meter_.set_expected_demand(estimate.demand);
  }
  demand_sampler_.handle_estimate();
}

void FenceStream::fetch_rank(Rank reader, Rank rank, FetchCompletion completion) {
  if (const RecordCopies copies = fetcher_.find_recent_copy(rank); !copies.empty()) {
    deferred_completions_.add_completion(std::move(completion), copies);
    return;
  }
  const ScanDetector::ReadAhead read_ahead = scan_detector_.record_miss(reader, rank);
  const wire::ReaderDemand demand =
      demand_meter_.record_miss(reader, rank, estimate_read_ahead_cost(rank, read_ahead));
  if (!demand_sampler_.record_miss(reader, demand, /*is_scanning=*/read_ahead.stride != 0,
                                   completion)) {
    start_fetch(rank, read_ahead, std::move(completion));
    return;
  }
  demand_sampler_.hold_miss([this, rank, read_ahead, completion = std::move(completion)] {
    if (is_missing(rank)) {
      start_fetch(rank, read_ahead, completion);
    } else {
      deferred_completions_.add_completion(completion);
    }
  });
}

void FenceStream::start_fetch(Rank rank, const ScanDetector::ReadAhead& read_ahead,
                              FetchCompletion completion) {
  using State = ContributionPuller::State;
  using Priority = RecordFetcher::Priority;
  const NodeIndex owner = services_.job.map.get_node(rank);
  const bool is_scanning = read_ahead.stride != 0;
  if (is_scanning && !(do_all_need_table_ && puller_.is_graph_faster())) {
    load_ranks(read_ahead.ranks | IndexSet({rank, rank + 1}), is_dense_scan(rank, read_ahead));
  }
  puller_.prioritize_contribution(owner);
  Priority priority = Priority::kImmediate;
  if (puller_.get_state(owner) == State::kQueued) {
    // A scan would miss again at once, and the graph already takes all of the node's capacity.
    priority = is_scanning || puller_.is_graph_faster() ? Priority::kNone : Priority::kLimited;
  }
  if (puller_.get_state(owner) == State::kRequested) priority = Priority::kNone;
  fetcher_.fetch_records(rank, std::move(completion), priority);
  schedule_loss_check();
  update_puller();
  update_background();
}

bool FenceStream::pull_table() {
  if (plan_.has_backup || !plan_.can_store_table) return true;
  if (!std::exchange(is_table_required_, true)) {
    // The pending copies are requested already, and their nearest holder is this node.
    for (const NodeIndex owner : (missing_owners_ - pending_copies_).to_vector()) {
      puller_.queue_contribution(owner);
    }
  }
  return repairer_.get_unheld_owners().contains(missing_owners_);
}

void FenceStream::release_table() {
  if (!std::exchange(plan_.can_store_table, false)) return;
  services_.exchange.release_reservation(plan_.id);
  services_.store.mark_share_lent();
  fetcher_.request_awaited_records();
  if (has_succeeded_) update_background();
}

// Nothing can be evicted, and a gateway alone needs space for the copies of later fences, which
// with `stream` may fill its store. The group's stores have the same reservations. In a tree of one
// machine, a gateway is no nearer than a holder.
bool FenceStream::can_share_table() const {
  return layout_->is_gateway_shared() && services_.job.spec.fence_data == wire::FenceData::Auto &&
         services_.store.leaves_half_of_limit(0) &&
         !mesh_.get_node_table().are_all_nodes_on_machine_of(mesh_.get_self());
}

bool FenceStream::has_local_gateway() const {
  const NodeTable& table = mesh_.get_node_table();
  return !local_relays_.empty() && can_share_table() &&
         table.get_machine_index(local_relays_.front()) ==
             table.get_machine_index(mesh_.get_self());
}

// A few readers wait for round trips, which the table on their gateway removes. A copy on each of
// their nodes would cost the machine far more, so it must first be paid for in full.
void FenceStream::update_puller() {
  if (!fetcher_.has_pending_fetches() || !can_share_table()) member_miss_cost_ = 0;
  if (!has_succeeded_ || demand_sampler_.is_holding()) return;
  const size_t threshold = puller_.get_cost_threshold();
  size_t cost_bytes = member_miss_cost_;
  if (fetcher_.has_waiting_readers()) {
    const MissCost cost = demand_meter_.get_unexpected_cost();
    const bool is_for_gateway = cost.is_latency_bound() && can_share_table();
    if (has_local_gateway()) {
      fetcher_.set_miss_cost(do_all_need_table_ ? 0 : cost.get_total_bytes());
    } else {
      cost_bytes = std::max(cost_bytes, cost.get_total_bytes());
    }
    if (is_for_gateway ? cost.get_local_bytes() >= puller_.get_missing_cost()
                       : cost.get_total_bytes() >= threshold) {
      puller_.join_graph();
      if (!do_all_need_table_) demand_sampler_.report_pulling();
      cost_bytes = std::max(cost_bytes, threshold);
    }
    if (puller_.is_pulling_table()) cost_bytes = std::max(cost_bytes, threshold);
  }
  if (cost_bytes >= threshold) puller_.pull_table(do_all_need_table_ ? 1 : cost_bytes / threshold);
}

// A scan is assumed to continue for twice its length.
bool FenceStream::is_dense_scan(Rank rank, const ScanDetector::ReadAhead& read_ahead) const {
  const size_t gets_per_contribution = std::min<size_t>(
      2 * read_ahead.scan_length, services_.job.map.find_run(rank).size() / read_ahead.stride);
  return gets_per_contribution * (get_mean_rank_bytes() + kFetchOverheadBytes) >=
         plan_.get_mean_contribution_bytes();
}

size_t FenceStream::estimate_read_ahead_cost(Rank rank,
                                             const ScanDetector::ReadAhead& read_ahead) const {
  if (read_ahead.stride == 0) return 0;
  const size_t rank_bytes = is_dense_scan(rank, read_ahead)
                                ? kRoutedByteCost * read_ahead.stride * get_mean_rank_bytes()
                                : get_mean_rank_bytes() + kPrefetchOverheadBytes;
  return read_ahead.ranks.size() * rank_bytes;
}

// A contribution is pulled whole once the fetches of its ranks would cost as much. Unlike single
// records, it takes no headroom.
void FenceStream::load_ranks(const IndexSet& ranks, bool is_dense) {
  if (!has_succeeded_ || ranks.empty()) return;
  const JobMap& map = services_.job.map;
  const size_t fetch_bytes = get_mean_rank_bytes() + kPrefetchOverheadBytes;
  std::vector<IndexRange> record_runs;
  for (const IndexRange range : ranks.get_ranges()) {
    for (Rank first = range.first; first < std::min(range.end, map.get_rank_count());) {
      const IndexRange run{first, std::min(range.end, map.find_run(first).end)};
      first = run.end;
      if (!is_streamed_rank(run.first) || find_rank_contribution(run.first) != nullptr) continue;
      const NodeIndex owner = map.get_node(run.first);
      demand_counts_[owner] += run.size();
      if (is_dense || demand_counts_[owner] * fetch_bytes >= plan_.get_mean_contribution_bytes()) {
        puller_.queue_contribution(owner);
      }
      record_runs.push_back(run);
    }
  }
  for (const IndexRange run : record_runs) {
    if (puller_.get_state(map.get_node(run.first)) != ContributionPuller::State::kIdle) continue;
    for (Rank rank = run.first; rank < run.end; ++rank) fetcher_.prefetch_records(rank);
  }
  update_background();
}

void FenceStream::handle_missing_contribution(NodeIndex owner) {
  start_relaying();
  if (!pending_copies_.contains(owner)) puller_.pull_contribution(owner);
}

void FenceStream::handle_chunk(NodeIndex sender) {
  puller_.get_monitor().record_answer(sender);
  if (holds_copies()) return;
  const TimePoint now = mesh_.get_scheduler().get_time();
  copy_time_ += std::min(now - std::exchange(last_chunk_time_, now), kMaxCountedCopyGap);
}

// A node that is no gateway gets requests only from a member that has found the gateway silent.
void FenceStream::start_relaying() {
  if (!layout_->group.empty() || std::exchange(replaces_gateway_, true)) return;
  reroute_requests();
}

void FenceStream::update_local_relays() {
  local_relays_.clear();
  if (replaces_gateway_) return;
  local_relays_ = layout_->list_local_relays(mesh_.get_self(), mesh_.get_view().dead_nodes);
}

void FenceStream::reroute_requests() {
  update_local_relays();
  nearest_holders_ = {};
  fetcher_.reroute_fetches();
  puller_.reroute_pulls();
}

void FenceStream::handle_batch(NodeIndex sender, const wire::RecordBatchT& batch,
                               ByteSpan payload) {
  if (!std::ranges::all_of(batch.requested_ranks,
                           [&](Rank rank) { return is_streamed_rank(rank); })) {
    return;
  }
  if (!batch.requested_ranks.empty()) start_relaying();
  fetcher_.handle_batch(sender, batch, payload);
  if (batch.miss_cost == 0 || layout_->routes.get_distance(sender) != 0) return;
  member_miss_cost_ = std::max<size_t>(member_miss_cost_, batch.miss_cost);
  update_puller();
}

void FenceStream::handle_contribution(NodeIndex owner) {
  if (!holds_copies()) pending_copies_.erase(owner);
  if (!plan_.owners.contains(owner)) return;
  missing_owners_.erase(owner);
  const IndexSet ranks = services_.job.map.get_ranks(owner);
  if (has_succeeded_) {
    services_.exchange.publish_contribution(plan_.id, owner);
    services_.on_ranks_published(ranks);
    repairer_.handle_contribution(owner);
    update_background();
  }
  puller_.handle_contribution(owner);
  update_puller();
  for (const IndexRange range : ranks.get_ranges()) fetcher_.complete_fetches(range);
}

void FenceStream::handle_transfer_state() {
  if (!has_succeeded_) return;
  if (services_.exchange.get_state(plan_.id) == TransferState::kLimitExceeded) release_table();
}

// Unless all nodes need the table, the transfer graph runs only while this node's readers wait.
void FenceStream::update_background() {
  const bool is_needed =
      puller_.needs_table() && (do_all_need_table_ || fetcher_.has_waiting_readers());
  if (!is_needed && background_state_ == BackgroundState::kStopped) return;
  set_background_state(is_needed ? BackgroundState::kRunning : BackgroundState::kPaused);
}

void FenceStream::set_background_state(BackgroundState state) {
  if (std::exchange(background_state_, state) != state) {
    services_.exchange.set_background_state(plan_.id, plan_.nodes, state);
  }
}

// Nothing can be evicted, because a get returns a pointer into the store. So records that no reader
// waits for leave half of the store, and half of what gets may take of the machine's stores, to
// those that one does.
bool FenceStream::can_cache_bytes(size_t byte_count) const {
  const JobStore& store = services_.store;
  if (plan_.can_store_table) return byte_count <= store.get_free_headroom_bytes();
  const Segment& segment = store.get_segment();
  const size_t overflow_bytes = segment.get_overflow_bytes();
  if (!store.leaves_half_of_limit(byte_count) &&
      byte_count + overflow_bytes / 2 > store.get_free_overflow_bytes()) {
    return false;
  }
  if (overflow_bytes > 0 && byte_count > cacheable_bytes_) {
    const size_t kept_bytes =
        segment.get_machine_reserve_bytes() +
        std::min(segment.get_machine_reserve_bytes(), store.get_limit_bytes() + overflow_bytes) / 2;
    if (!segment.can_use_overflow(kept_bytes + byte_count + kCacheCheckBytes)) return false;
    cacheable_bytes_ = byte_count + kCacheCheckBytes;
  }
  cacheable_bytes_ -= std::min(cacheable_bytes_, byte_count);
  return true;
}

// A reservation already counts these records against the limit. Without one they leave half of the
// limit, and of the machine's, to later puts and fences.
std::optional<RecordRun> FenceStream::allocate_records(size_t size, uint32_t record_count) {
  JobStore& store = services_.store;
  if (plan_.can_store_table) return store.allocate_headroom_records(size, record_count);
  const size_t byte_count = JobStore::get_charged_bytes(size, record_count);
  if (!store.leaves_half_of_limit(byte_count)) {
    const Segment& segment = store.get_segment();
    if (store.can_bypass() &&
        !segment.can_use_overflow(segment.get_machine_reserve_bytes() + byte_count)) {
      return std::nullopt;
    }
    const std::optional<RecordRun> run = store.allocate_overflow_records(size, record_count);
    if (run || store.can_bypass()) return run;
  }
  return store.allocate_records(size, record_count);
}

const std::vector<StoredSlice>* FenceStream::find_rank_contribution(Rank rank) const {
  return services_.exchange.find_contribution(plan_.id, services_.job.map.get_node(rank));
}

bool FenceStream::pull_rank_contribution(Rank rank) {
  puller_.pull_contribution(services_.job.map.get_node(rank));
  return plan_.can_store_table;
}

std::optional<NodeIndex> FenceStream::select_source(Rank rank, bool is_direct,
                                                    const IndexSet& suspects) {
  return select_owner_source(services_.job.map.get_node(rank), is_direct, suspects);
}

std::optional<NodeIndex> FenceStream::select_other_holder(Rank rank,
                                                          const IndexSet& avoided_nodes) const {
  const auto is_avoided = [&](NodeIndex node) { return avoided_nodes.contains(node); };
  const auto holder = find_nearest_holder(services_.job.map.get_node(rank), is_avoided);
  return holder && !is_avoided(*holder) ? holder : std::nullopt;
}

void FenceStream::request_backup_records(Rank rank) {
  services_.backup.request_records(plan_.id, services_.job.map.get_node(rank), rank);
}

std::optional<NodeIndex> FenceStream::get_nearest_holder(NodeIndex owner) {
  std::optional<NodeIndex>& holder = nearest_holders_[layout_->routes.find_gateway(owner)];
  if (!holder) holder = find_nearest_holder(owner);
  return holder;
}

bool FenceStream::can_use_backup(NodeIndex owner) const {
  return has_succeeded_ && plan_.has_backup && !backup_misses_.contains(owner) &&
         services_.backup.get_state(plan_.id.job_id) == BackupState::kInUse;
}

std::optional<NodeIndex> FenceStream::select_owner_source(NodeIndex owner, bool is_direct,
                                                          const IndexSet& suspects) {
  // Without deaths every owner has a holder, and only the relay needs to know which.
  if (!is_direct && dead_node_count_ == 0 && !local_relays_.empty() &&
      !suspects.contains(local_relays_.front())) {
    return local_relays_.front();
  }
  const std::optional<NodeIndex> holder = get_nearest_holder(owner);
  if (!holder) {
    if (can_use_backup(owner)) return kBackupNode;
    if (!has_succeeded_ || !plan_.has_backup) return std::nullopt;
    const NodeIndex substitute = repairer_.select_substitute(owner);
    return substitute == mesh_.get_self() ? std::nullopt : std::optional(substitute);
  }
  if (!is_direct) {
    for (const NodeIndex relay : local_relays_) {
      if (!suspects.contains(relay)) return relay;
    }
    // One link, instead of one to each of the gateway's neighbours.
    if (local_relays_.size() == kLocalRelayCount && can_use_backup(owner) &&
        !suspects.contains(kBackupNode)) {
      return kBackupNode;
    }
  }
  const NodeIndex node = select_node(owner, *holder, is_direct, suspects);
  if (suspects.empty() || !can_use_backup(owner)) return node;
  const bool is_hedged_in_mass_failure = node != select_node(owner, *holder, is_direct, {}) &&
                                         !suspects.contains(kBackupNode) &&
                                         is_mass_failure(suspects);
  return suspects.contains(node) || is_hedged_in_mass_failure ? kBackupNode : node;
}

// If most peers are silent, the other holders probably are too, and each costs a timeout. Otherwise
// they serve the hedges, which all nodes together could not get from the backup's one link.
bool FenceStream::is_mass_failure(const IndexSet& suspects) {
  const uint32_t silent_count = (suspects - mesh_.get_view().dead_nodes).size();
  return silent_count >= kMassFailureSuspectCount &&
         silent_count > std::max(fetcher_.get_monitor().get_responsive_count(),
                                 puller_.get_monitor().get_responsive_count());
}

// Only the nearest holder is approached through relays, because they would turn back to it.
NodeIndex FenceStream::select_node(NodeIndex owner, NodeIndex holder, bool is_direct,
                                   const IndexSet& suspects) const {
  const auto is_avoided = [&](NodeIndex node) {
    return suspects.contains(node) || mesh_.get_view().dead_nodes.contains(node) ||
           (replaces_gateway_ && layout_->routes.get_distance(node) == 0);
  };
  if (is_avoided(holder)) return find_nearest_holder(owner, is_avoided).value_or(holder);
  return is_direct ? holder : layout_->routes.select_next_hop(holder, is_avoided);
}

std::optional<NodeIndex> FenceStream::find_nearest_holder(
    NodeIndex owner, const std::function<bool(NodeIndex)>& is_avoided) const {
  std::vector<NodeIndex> holders = layout_->select_holders(owner);
  std::erase_if(holders,
                [&](NodeIndex node) { return mesh_.get_view().dead_nodes.contains(node); });
  if (holders.empty()) return std::nullopt;
  return std::ranges::min(holders, {}, [&](NodeIndex node) {
    return std::pair(is_avoided && is_avoided(node), layout_->routes.get_distance(node));
  });
}

void FenceStream::handle_deaths() {
  const uint32_t dead_node_count = (mesh_.get_view().dead_nodes & plan_.nodes).size();
  if (!has_succeeded_ || dead_node_count == dead_node_count_) return;
  dead_node_count_ = dead_node_count;
  services_.exchange.exclude_dead_nodes(plan_.id);
  backup_misses_ = {};
  repairer_.handle_deaths();
  reroute_requests();
  schedule_loss_check();
}

void FenceStream::handle_backup_state() {
  if (!has_succeeded_) return;
  repairer_.handle_backup_state();
  reroute_requests();
}

void FenceStream::handle_backup_miss(const IndexSet& owners) {
  repairer_.handle_backup_miss(owners);
  if (backup_misses_.contains(owners)) return;
  backup_misses_ |= owners;
  reroute_requests();
}

void FenceStream::schedule_loss_check() {
  if (dead_node_count_ < kHolderCount || !fetcher_.has_waiting_readers()) return;
  loss_timer_.start_unless_pending(kLossCheckInterval, [this] { check_awaited_ranks(); });
}

// A value is lost once a reader has waited for kSilenceTimeout without a live holder, if the backup
// was late or lacked it for the second half of that time, in which the substitute was asked.
void FenceStream::check_awaited_ranks() {
  const auto earlier_counts = std::exchange(loss_check_counts_, {});
  for (const RecordFetcher::AwaitedRank& awaited : fetcher_.list_awaited_ranks()) {
    const NodeIndex owner = services_.job.map.get_node(awaited.rank);
    if (get_nearest_holder(owner)) continue;
    const auto earlier = earlier_counts.find(awaited);
    uint32_t count = 1 + (earlier == earlier_counts.end() ? 0 : earlier->second);
    if (can_use_backup(owner)) count = std::min(count, kLateCheckCount);
    loss_check_counts_[awaited] = count;
    if (count == kLossCheckCount) report_lost_values(owner);
    // An upload may have been on its way.
    if (count % kChecksPerBackupRequest == 0 && backup_misses_.contains(owner)) {
      request_backup_records(awaited.rank);
    }
  }
  schedule_loss_check();
}

void FenceStream::report_lost_values(NodeIndex owner) {
  if (std::exchange(has_reported_loss_, true)) return;
  std::string reason = fmt::format("every copy of the values of node {} was lost", owner);
  if (backup_misses_.contains(owner)) {
    reason += " before the replaced backup on the launcher's host had received them";
  } else if (plan_.has_backup) {
    reason += ", and the backup on the launcher's host does not answer";
  }
  services_.tree.reporter.send_report(make_frame(wire::AbortJobT{
      .job_id = plan_.id.job_id, .exit_status = kLaunchFailureStatus, .reason = reason}));
}

}  // namespace banyan
