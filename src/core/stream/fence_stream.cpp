#include "core/stream/fence_stream.hpp"

#include <fmt/format.h>

#include "wire/launcher_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// The background transfer pauses after the success, each miss and the end of each local rank, but
// nothing later than kMaxYieldTime after the success pauses it.
constexpr Duration kPause = 1s;
constexpr Duration kMaxYieldTime = 10s;
// A scan is read ahead by at most this, which keeps the puller's window full.
constexpr size_t kMaxReadAheadBytes = 4 * kStreamWindowBytes;

// So many misses take about half the time that a launch spends on each rank anyway.
constexpr size_t kFreeMissesPerRank = 32;

Channel select_fetch_channel(BlockExchange& exchange, const StreamPlan& plan) {
  const Channel channel = exchange.select_channel(plan.id.job_id, plan.nodes);
  return channel == Channel::kBulk ? Channel::kFetch : channel;
}

template <typename Vote>
void announce_merged_vote(ControlTree& tree, const Vote& vote) {
  tree.announcer.announce_frame(IndexSet::from_wire(vote.nodes), make_frame(vote));
}

}  // namespace

FenceStream::FenceStream(Services services, StreamPlan plan,
                         std::shared_ptr<const StreamLayout> layout)
    : services_(std::move(services)),
      mesh_(services_.tree.mesh),
      plan_(std::move(plan)),
      layout_(std::move(layout)),
      fetcher_(mesh_, services_.store, plan_.id, select_fetch_channel(services_.exchange, plan_),
               get_mean_rank_bytes(), *this),
      puller_(mesh_, services_.exchange, services_.store, plan_,
              [this](NodeIndex owner, const IndexSet& suspects) {
                return select_owner_source(owner, /*is_direct=*/false, suspects);
              }),
      scan_detector_(services_.job.map.get_rank_count(),
                     1 + kMaxReadAheadBytes / (get_mean_rank_bytes() + sizeof(IndexRange)),
                     [this](Rank rank) { return is_missing(rank); }),
      local_rank_count_(services_.job.local_ranks.size()),
      start_time_(mesh_.get_scheduler().get_time()),
      background_timer_(mesh_.get_scheduler()) {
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
  return has_succeeded() && is_streamed_rank(rank) && find_rank_contribution(rank) == nullptr &&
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
  success_time_ = mesh_.get_scheduler().get_time();
  // The copies and two ballots are the only measure of the load so far.
  fetcher_.get_monitor().set_initial_timeout(*success_time_ - start_time_);
  puller_.get_monitor().set_initial_timeout(2 * (*success_time_ - start_time_));
  const IndexSet missing_ranks =
      services_.job.map.get_ranks(missing_owners_) - fetcher_.get_cached_ranks();
  for (const IndexRange ranks : missing_ranks.get_ranges()) services_.store.set_stale(ranks, true);
  pause_background();
  handle_transfer_state();
  handle_deaths();
}

void FenceStream::fetch_rank(Rank reader, Rank rank, FetchCompletion completion) {
  using State = ContributionPuller::State;
  using Priority = RecordFetcher::Priority;
  const NodeIndex owner = services_.job.map.get_node(rank);
  const ScanDetector::ReadAhead read_ahead = scan_detector_.record_miss(reader, rank);
  const bool is_scanning = read_ahead.stride != 0;
  if (is_scanning) load_scan(rank, read_ahead);
  ++miss_count_;
  puller_.prioritize_contribution(owner);
  Priority priority = Priority::kImmediate;
  if (puller_.get_state(owner) == State::kQueued) {
    // A scan would miss again at once, and the graph already takes all of the node's capacity.
    priority = is_scanning || puller_.is_graph_faster() ? Priority::kNone : Priority::kLimited;
  }
  if (puller_.get_state(owner) == State::kRequested) priority = Priority::kNone;
  fetcher_.fetch_records(rank, std::move(completion), priority);
  update_puller();
  pause_background();
}

bool FenceStream::pull_table() {
  if (!plan_.can_store_table) return true;
  if (!std::exchange(is_table_required_, true)) {
    // The pending copies are requested already, and their nearest holder is this node.
    for (const NodeIndex owner : (missing_owners_ - pending_copies_).to_vector()) {
      puller_.queue_contribution(owner);
    }
  }
  return holds_table();
}

void FenceStream::release_table() {
  if (!std::exchange(plan_.can_store_table, false)) return;
  services_.exchange.release_reservation(plan_.id);
  fetcher_.request_awaited_records();
  if (has_succeeded()) update_background();
}

void FenceStream::update_puller() {
  if (!fetcher_.has_waiting_readers()) return;
  const auto subtract = [](size_t left, size_t right) { return left - std::min(left, right); };
  const size_t miss_count = subtract(miss_count_, kFreeMissesPerRank * local_rank_count_);
  const size_t round_count = subtract(scan_detector_.get_round_count(), kFreeMissesPerRank);
  puller_.handle_waiting_readers(std::max(
      miss_count * (get_mean_rank_bytes() + kFetchOverheadBytes), round_count * kRoundTripBytes));
}

// A scan is assumed to continue for twice its length.
void FenceStream::load_scan(Rank rank, const ScanDetector::ReadAhead& read_ahead) {
  const size_t gets_per_contribution = std::min<size_t>(
      2 * read_ahead.scan_length, services_.job.map.find_run(rank).size() / read_ahead.stride);
  const bool is_dense = gets_per_contribution * (get_mean_rank_bytes() + kFetchOverheadBytes) >=
                        plan_.get_mean_contribution_bytes();
  load_ranks(read_ahead.ranks | IndexSet({rank, rank + 1}), is_dense);
}

// A contribution is pulled whole once the fetches of its ranks would cost as much. Unlike single
// records, it does not arrive again with the background transfer.
void FenceStream::load_ranks(const IndexSet& ranks, bool is_dense) {
  if (!has_succeeded() || ranks.empty()) return;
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
  pause_background();
}

void FenceStream::handle_missing_contribution(NodeIndex owner) {
  if (!pending_copies_.contains(owner)) puller_.pull_contribution(owner);
}

void FenceStream::reroute_requests() {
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
  if (!batch.requested_ranks.empty()) pause_background();
  fetcher_.handle_batch(sender, batch, payload);
}

void FenceStream::handle_contribution(NodeIndex owner) {
  if (!holds_copies()) pending_copies_.erase(owner);
  if (!plan_.owners.contains(owner)) return;
  missing_owners_.erase(owner);
  const IndexSet ranks = services_.job.map.get_ranks(owner);
  if (has_succeeded()) {
    services_.exchange.publish_contribution(plan_.id, owner);
    services_.on_ranks_published(ranks);
    vote_if_complete();
    update_background();
  }
  puller_.handle_contribution(owner);
  update_puller();
  for (const IndexRange range : ranks.get_ranges()) fetcher_.complete_fetches(range);
}

void FenceStream::handle_transfer_state() {
  if (!has_succeeded()) return;
  if (services_.exchange.get_state(plan_.id) == TransferState::kLimitExceeded) release_table();
  vote_if_complete();
}

// TransferState::kComplete would also need the empty contributions, which a dead node never offers.
void FenceStream::vote_if_complete() {
  if (!holds_table() || std::exchange(has_voted_complete_, true)) return;
  cast_resume_vote();  // later it could arrive after the stream's ballots have been retired
  cast_vote({});
}

void FenceStream::require_table() {
  pull_table();
  if (has_succeeded()) update_background();
}

void FenceStream::handle_resume() {
  is_resumed_ = true;
  if (has_succeeded()) update_background();
}

// The job is probably ending, which the transfer would only delay.
void FenceStream::handle_rank_end() { pause_background(); }

void FenceStream::pause_background() {
  if (!success_time_) return;
  const TimePoint time = mesh_.get_scheduler().get_time();
  if (time <= *success_time_ + kMaxYieldTime) pause_end_time_ = time + kPause;
  update_background();
}

void FenceStream::update_background() {
  const Duration remaining_pause = pause_end_time_ - mesh_.get_scheduler().get_time();
  const bool is_yielding = remaining_pause > Duration::zero();
  if (is_yielding) {
    background_timer_.start_unless_pending(remaining_pause, [this] { update_background(); });
  } else if (!services_.are_deaths_fatal()) {
    cast_resume_vote();
  }
  const bool is_needed = puller_.needs_table() && fetcher_.has_waiting_readers();
  if (!is_needed && !is_resumed_ && background_state_ == BackgroundState::kStopped) return;
  // A pause does not stop what has been requested, and a block is allocated with its first slice.
  const size_t in_flight_bytes =
      2 * BlockExchange::kWindowBytes + kHolderCount * plan_.get_mean_contribution_bytes();
  const bool has_space = plan_.can_store_table || can_cache_bytes(in_flight_bytes);
  const BackgroundState state = is_needed || (is_resumed_ && has_space && !is_yielding)
                                    ? BackgroundState::kRunning
                                    : BackgroundState::kPaused;
  if (std::exchange(background_state_, state) != state) {
    services_.exchange.set_background_state(plan_.id, plan_.nodes, state);
  }
}

// Half of the space is kept: for later puts if the table is reserved, and otherwise for local gets.
bool FenceStream::can_cache_bytes(size_t byte_count) const {
  const JobStore& store = services_.store;
  const size_t used_bytes =
      plan_.can_store_table ? fetcher_.get_cached_bytes() : store.get_reserved_bytes();
  return used_bytes + 2 * byte_count <= store.get_free_bytes();
}

const std::vector<StoredSlice>* FenceStream::find_rank_contribution(Rank rank) const {
  return services_.exchange.find_contribution(plan_.id, services_.job.map.get_node(rank));
}

bool FenceStream::pull_rank_contribution(Rank rank) {
  puller_.pull_contribution(services_.job.map.get_node(rank));
  return plan_.can_store_table;
}

std::optional<NodeIndex> FenceStream::select_source(Rank rank, bool is_direct,
                                                    const IndexSet& suspects) const {
  return select_owner_source(services_.job.map.get_node(rank), is_direct, suspects);
}

// Only the nearest holder is approached through relays, because they would turn back to it.
std::optional<NodeIndex> FenceStream::select_owner_source(NodeIndex owner, bool is_direct,
                                                          const IndexSet& suspects) const {
  std::optional<NodeIndex>& holder = nearest_holders_[owner];
  if (!holder) holder = find_nearest_holder(owner);
  if (!holder) return std::nullopt;
  const FetchRoutes& routes = layout_->routes;
  // A silent gateway may be a silent machine, unless it is this node's own.
  const auto is_suspected_holder = [&](NodeIndex node) {
    const NodeIndex gateway = routes.find_gateway(node);
    return suspects.contains(node) ||
           (suspects.contains(gateway) && gateway != routes.find_gateway(mesh_.get_self()));
  };
  if (!suspects.empty() && is_suspected_holder(*holder)) {
    return find_nearest_holder(owner, is_suspected_holder);
  }
  if (is_direct) return holder;
  return routes.select_next_hop(*holder, [&](NodeIndex node) {
    return suspects.contains(node) || mesh_.get_view().dead_nodes.contains(node);
  });
}

std::optional<NodeIndex> FenceStream::find_nearest_holder(
    NodeIndex owner, const std::function<bool(NodeIndex)>& is_avoided) const {
  std::vector<NodeIndex> holders = layout_->ring.select_holders(owner);
  if (restored_holders_.contains(owner)) holders.push_back(restored_holders_.at(owner));
  std::erase_if(holders,
                [&](NodeIndex node) { return mesh_.get_view().dead_nodes.contains(node); });
  if (holders.empty()) return std::nullopt;
  return std::ranges::min(holders, {}, [&](NodeIndex node) {
    return std::pair(is_avoided && is_avoided(node), layout_->routes.get_distance(node));
  });
}

void FenceStream::handle_deaths() {
  const uint32_t dead_node_count = (mesh_.get_view().dead_nodes & plan_.nodes).size();
  if (!has_succeeded() || dead_node_count == dead_node_count_) return;
  if (dead_node_count_ > 0) services_.tree.reducer.retire_votes(get_vote_key(dead_node_count_));
  dead_node_count_ = dead_node_count;
  restored_holders_.clear();
  services_.exchange.exclude_dead_nodes(plan_.id);

  wire::StreamVoteT vote;
  for (const NodeIndex owner : (plan_.owners & mesh_.get_view().dead_nodes).to_vector()) {
    if (find_nearest_holder(owner)) continue;
    vote.dead_node_count = dead_node_count;
    if (services_.exchange.holds_contribution(plan_.id, owner)) {
      vote.copies.emplace_back(owner, mesh_.get_self());
    }
  }
  if (vote.dead_node_count > 0) cast_vote(std::move(vote));
  restore_copies();
  reroute_requests();
}

void FenceStream::handle_restored_copies(const wire::StreamVoteT& vote) {
  if (vote.dead_node_count != dead_node_count_) return;
  for (const wire::RestoredCopy& copy : vote.copies) {
    if (plan_.nodes.contains(copy.holder())) restored_holders_[copy.owner()] = copy.holder();
  }
  restore_copies();
  reroute_requests();

  const IndexSet& dead_nodes = mesh_.get_view().dead_nodes;
  if ((plan_.nodes - dead_nodes).find_next(0) != mesh_.get_self()) return;
  for (const NodeIndex owner : (plan_.owners & dead_nodes).to_vector()) {
    if (find_nearest_holder(owner)) continue;
    const std::string reason = fmt::format(
        "every copy of the values of node {} was lost before the streamed table was complete, "
        "which --fence-data collect prevents",
        owner);
    services_.tree.reporter.send_report(make_frame(wire::AbortJobT{
        .job_id = plan_.id.job_id, .exit_status = kLaunchFailureStatus, .reason = reason}));
    return;
  }
}

void FenceStream::restore_copies() {
  for (const NodeIndex owner : plan_.owners.to_vector()) {
    if (services_.exchange.holds_contribution(plan_.id, owner)) continue;
    const auto holders = layout_->ring.replace_dead_holders(layout_->ring.select_holders(owner),
                                                            mesh_.get_view().dead_nodes);
    if (std::ranges::find(holders, mesh_.get_self()) == holders.end()) continue;
    if (const auto source = find_nearest_holder(owner)) {
      services_.exchange.pull_contribution(plan_.id, plan_.nodes, owner, *source);
    }
  }
}

// The shift separates these ballots from those of fences, which end with the decision or a trim.
VoteKey FenceStream::get_vote_key(uint32_t dead_node_count) const {
  return {plan_.id.job_id, (plan_.id.subject >> 2) + dead_node_count, plan_.id.sequence};
}

void FenceStream::cast_resume_vote() {
  if (std::exchange(has_voted_to_resume_, true)) return;
  // Otherwise both ends of each link would connect when the announcement arrives.
  if (!holds_table()) {
    services_.exchange.open_channels(plan_.id.job_id, plan_.nodes, /*expected_bytes=*/SIZE_MAX);
  }
  const wire::StreamResumeVoteT vote{.id = encode_fence_id(plan_.id),
                                     .nodes = plan_.nodes.to_wire()};
  services_.tree.reducer.cast_vote(get_vote_key(0), plan_.nodes, make_frame(vote));
}

void FenceStream::cast_vote(wire::StreamVoteT vote) {
  vote.id = encode_fence_id(plan_.id);
  vote.nodes = plan_.nodes.to_wire();
  services_.tree.reducer.cast_vote(get_vote_key(vote.dead_node_count), plan_.nodes,
                                   make_frame(vote));
}

void FenceStream::retire_votes() {
  services_.tree.reducer.retire_votes(get_vote_key(0));
  services_.tree.reducer.retire_votes(get_vote_key(dead_node_count_));
}

void register_stream_votes(ControlTree& tree,
                           std::function<void(const FenceId&)> on_table_completed) {
  tree.reducer.set_merge_function<wire::StreamVoteT>(
      [](wire::StreamVoteT& total, const wire::StreamVoteT& vote) {
        const auto copies = std::exchange(total.copies, {});
        std::ranges::set_union(copies, vote.copies, std::back_inserter(total.copies), {},
                               &wire::RestoredCopy::owner, &wire::RestoredCopy::owner);
      });
  if (!tree.mesh.is_root()) return;
  auto& ballots = tree.reducer.get_dispatcher();
  ballots.add_handler<wire::StreamVoteT>(
      [&tree, on_table_completed = std::move(on_table_completed)](const VoteKey&,
                                                                  const wire::StreamVoteT& vote) {
        announce_merged_vote(tree, vote);
        if (vote.dead_node_count == 0) on_table_completed(decode_fence_id(vote.id));
      });
  ballots.add_handler<wire::StreamResumeVoteT>(
      [&tree](const VoteKey&, const wire::StreamResumeVoteT& vote) {
        announce_merged_vote(tree, vote);
      });
}

}  // namespace banyan
