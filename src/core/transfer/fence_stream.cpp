#include "core/transfer/fence_stream.hpp"

#include <fmt/format.h>

#include "wire/launcher_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// The background transfer pauses after the success, each miss and the end of each local rank, but
// no miss later than kMaxYieldTime after the success pauses it.
constexpr Duration kPause = 1s;
constexpr Duration kMaxYieldTime = 10s;
// The misses of dense readers wait for the background transfer until no block has started to arrive
// for a stall timeout, which grows with the table and with a node's contribution.
constexpr size_t kTableBytesPerStallUs = 256;
constexpr size_t kContributionBytesPerStallUs = 1;
constexpr Duration kMinStallTimeout = 100ms;
constexpr Duration kMaxStallTimeout = 2s;

constexpr size_t kMaxReadAheadBytes = size_t{1} << 20;

size_t get_mean_contribution_bytes(const StreamPlan& plan) {
  return 1 + plan.required_store_bytes / plan.owners.size();
}

Duration compute_stall_timeout(const StreamPlan& plan) {
  const Duration timeout(plan.required_store_bytes / kTableBytesPerStallUs +
                         get_mean_contribution_bytes(plan) / kContributionBytesPerStallUs);
  return std::clamp(timeout, kMinStallTimeout, kMaxStallTimeout);
}

template <typename Vote>
void announce_merged_votes(ControlTree& tree) {
  tree.reducer.get_dispatcher().add_handler<Vote>([&tree](const VoteKey&, const Vote& vote) {
    tree.announcer.announce_frame(IndexSet::from_wire(vote.nodes), make_frame(vote));
  });
}

}  // namespace

FenceStream::FenceStream(Services services, StreamPlan plan,
                         std::shared_ptr<const StreamLayout> layout)
    : services_(std::move(services)),
      mesh_(services_.tree.mesh),
      plan_(std::move(plan)),
      layout_(std::move(layout)),
      fetcher_(mesh_, services_.store, plan_.id,
               services_.exchange.select_channel(plan_.id.job_id, plan_.nodes), *this),
      miss_history_(services_.job),
      background_timer_(mesh_.get_scheduler()) {
  for (const auto& [owner, source] : layout_->copies) {
    if (plan_.owners.contains(owner) && !services_.exchange.holds_contribution(plan_.id, owner)) {
      pending_copies_.insert(owner);
    }
  }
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
  stored_block_bytes_ = services_.store.get_stored_block_bytes();
  IndexSet missing_owners;
  for (const NodeIndex owner : plan_.owners.to_vector()) {
    if (!services_.exchange.holds_contribution(plan_.id, owner)) missing_owners.insert(owner);
  }
  const IndexSet missing_ranks =
      services_.job.map.get_ranks(missing_owners) - fetcher_.get_cached_ranks();
  for (const IndexRange ranks : missing_ranks.get_ranges()) services_.store.set_stale(ranks, true);
  pause_background();
  handle_transfer_state();
  handle_deaths();
}

void FenceStream::fetch_rank(Rank reader, Rank rank, FetchCompletion completion) {
  const bool is_new_fetch = !fetcher_.is_fetching(rank);
  if (!miss_history_.has_dense_readers()) last_progress_time_ = mesh_.get_scheduler().get_time();
  if (is_new_fetch) miss_history_.count_fetch();
  const uint32_t read_ahead_count = miss_history_.record_miss(reader, rank, !is_missing(rank - 1));
  const Duration deferral = compute_deferral();
  fetcher_.fetch_records(rank, std::move(completion), deferral);
  if (deferral == Duration::zero()) read_ahead(rank, read_ahead_count);
  yield_to_miss();
}

// Until every node has resumed, blocks arrive only as read-ahead or from a few dense neighbours, so
// they do not extend the deferral.
Duration FenceStream::compute_deferral() {
  if (!miss_history_.has_dense_readers()) return Duration::zero();
  const TimePoint time = mesh_.get_scheduler().get_time();
  const size_t byte_count = services_.store.get_stored_block_bytes();
  if (std::exchange(stored_block_bytes_, byte_count) != byte_count && is_resumed_) {
    last_progress_time_ = time;
  }
  return std::max(last_progress_time_ + compute_stall_timeout(plan_) - time, Duration::zero());
}

// Pulls the contributions of the ranks from `rank` on. Unlike single records, a contribution does
// not arrive again with the background transfer.
void FenceStream::read_ahead(Rank rank, uint32_t contribution_count) {
  const JobMap& map = services_.job.map;
  size_t remaining_count = std::min<size_t>(
      contribution_count, 1 + kMaxReadAheadBytes / get_mean_contribution_bytes(plan_));
  for (; remaining_count > 0 && rank < map.get_rank_count(); --remaining_count) {
    const NodeIndex owner = map.get_node(rank);
    pull_along_route(owner);
    rank = map.get_ranks(owner).find_next_absent(rank);
  }
}

// No get depends on this pull, so it is not repeated after a death.
void FenceStream::pull_along_route(NodeIndex owner) {
  if (!plan_.owners.contains(owner) || pulled_owners_.contains(owner) || !can_store_table() ||
      services_.exchange.holds_contribution(plan_.id, owner)) {
    return;
  }
  const std::optional<NodeIndex> holder = find_nearest_holder(owner);
  if (!holder) return;
  pulled_owners_.insert(owner);
  services_.exchange.pull_contribution(
      plan_.id, plan_.nodes, owner,
      layout_->routes.select_next_hop(*holder, mesh_.get_view().dead_nodes));
}

void FenceStream::handle_missing_contribution(NodeIndex owner) {
  if (!pending_copies_.contains(owner)) pull_along_route(owner);
}

void FenceStream::handle_batch(NodeIndex sender, const wire::RecordBatchT& batch,
                               ByteSpan payload) {
  if (!std::ranges::all_of(batch.requested_ranks,
                           [&](Rank rank) { return is_streamed_rank(rank); })) {
    return;
  }
  if (!batch.requested_ranks.empty()) yield_to_miss();
  fetcher_.handle_batch(sender, batch, payload);
}

void FenceStream::handle_contribution(NodeIndex owner) {
  if (!holds_copies()) pending_copies_.erase(owner);
  if (!plan_.owners.contains(owner)) return;
  const IndexSet ranks = services_.job.map.get_ranks(owner);
  if (has_succeeded()) {
    services_.exchange.publish_contribution(plan_.id, owner);
    services_.on_ranks_published(ranks);
    update_background();
  }
  for (const IndexRange range : ranks.get_ranges()) fetcher_.complete_fetches(range);
}

void FenceStream::handle_transfer_state() {
  if (!has_succeeded()) return;
  if (services_.exchange.get_state(plan_.id) == TransferState::kComplete) {
    cast_resume_vote();  // later it could arrive after the stream's ballots have been retired
    cast_vote({});
  }
  fetcher_.reroute_fetches();
}

void FenceStream::handle_resume() {
  is_resumed_ = true;
  last_progress_time_ = mesh_.get_scheduler().get_time();
  if (has_succeeded()) update_background();
}

// The job is probably ending, which the transfer would only delay.
void FenceStream::handle_rank_end() {
  if (has_succeeded()) pause_background();
}

void FenceStream::yield_to_miss() {
  if (!success_time_) return;
  if (mesh_.get_scheduler().get_time() <= *success_time_ + kMaxYieldTime) pause_background();
}

void FenceStream::pause_background() {
  pause_end_time_ = mesh_.get_scheduler().get_time() + kPause;
  update_background();
}

void FenceStream::update_background() {
  const Job& job = services_.job;
  const bool needs_table =
      miss_history_.has_dense_readers() && job.ended_local_ranks != job.local_ranks;
  const Duration remaining_pause = pause_end_time_ - mesh_.get_scheduler().get_time();
  const bool is_yielding = remaining_pause > Duration::zero() && !needs_table;
  if (is_yielding) {
    background_timer_.start_unless_pending(remaining_pause, [this] { update_background(); });
  } else {
    cast_resume_vote();
  }
  // A pause does not stop what has been requested, and a block is allocated with its first slice.
  const size_t in_flight_bytes =
      2 * BlockExchange::kWindowBytes + kHolderCount * get_mean_contribution_bytes(plan_);
  const bool has_space = can_store_table() || can_cache_bytes(in_flight_bytes);
  BackgroundState state = BackgroundState::kStopped;
  if (is_resumed_ || needs_table) {
    state = has_space && !is_yielding ? BackgroundState::kRunning : BackgroundState::kPaused;
  }
  if (std::exchange(background_state_, state) != state) {
    services_.exchange.set_background_state(plan_.id, plan_.nodes, state);
  }
}

bool FenceStream::can_store_table() const {
  const JobStore& store = services_.store;
  return plan_.required_store_bytes + store.get_overhead_bytes() <= store.get_limit_bytes() &&
         services_.exchange.get_state(plan_.id) != TransferState::kLimitExceeded;
}

// A table that fits must continue to fit. Otherwise half of the store is kept for local gets.
bool FenceStream::can_cache_bytes(size_t byte_count) const {
  const JobStore& store = services_.store;
  if (!can_store_table()) {
    return store.get_reserved_bytes() + byte_count <= store.get_limit_bytes() / 2;
  }
  return plan_.required_store_bytes + store.get_overhead_bytes() + byte_count <=
         store.get_limit_bytes();
}

const std::vector<StoredSlice>* FenceStream::find_rank_contribution(Rank rank) const {
  return services_.exchange.find_contribution(plan_.id, services_.job.map.get_node(rank));
}

bool FenceStream::pull_rank_contribution(Rank rank, NodeIndex holder) {
  if (!can_store_table()) return false;
  services_.exchange.pull_contribution(plan_.id, plan_.nodes, services_.job.map.get_node(rank),
                                       holder);
  return true;
}

std::optional<NodeIndex> FenceStream::select_source(Rank rank, bool is_direct) const {
  const std::optional<NodeIndex> holder = find_nearest_holder(services_.job.map.get_node(rank));
  if (!holder || is_direct) return holder;
  return layout_->routes.select_next_hop(*holder, mesh_.get_view().dead_nodes);
}

std::optional<NodeIndex> FenceStream::find_nearest_holder(NodeIndex owner) const {
  std::vector<NodeIndex> holders = layout_->ring.select_holders(owner);
  if (restored_holders_.contains(owner)) holders.push_back(restored_holders_.at(owner));
  std::erase_if(holders,
                [&](NodeIndex node) { return mesh_.get_view().dead_nodes.contains(node); });
  if (holders.empty()) return std::nullopt;
  return std::ranges::min(holders, {},
                          [&](NodeIndex node) { return layout_->routes.get_distance(node); });
}

void FenceStream::handle_deaths() {
  const uint32_t dead_node_count = (mesh_.get_view().dead_nodes & plan_.nodes).size();
  if (!has_succeeded() || dead_node_count == dead_node_count_) return;
  if (dead_node_count_ > 0) services_.tree.reducer.retire_votes(get_vote_key(dead_node_count_));
  dead_node_count_ = dead_node_count;
  restored_holders_.clear();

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
  fetcher_.reroute_fetches();
}

void FenceStream::handle_restored_copies(const wire::StreamVoteT& vote) {
  if (vote.dead_node_count != dead_node_count_) return;
  for (const wire::RestoredCopy& copy : vote.copies) {
    if (plan_.nodes.contains(copy.holder())) restored_holders_[copy.owner()] = copy.holder();
  }
  restore_copies();
  fetcher_.reroute_fetches();

  const IndexSet& dead_nodes = mesh_.get_view().dead_nodes;
  if ((plan_.nodes - dead_nodes).find_next(0) != mesh_.get_self()) return;
  for (const NodeIndex owner : (plan_.owners & dead_nodes).to_vector()) {
    if (find_nearest_holder(owner)) continue;
    services_.tree.reporter.send_report(make_frame(wire::AbortJobT{
        .job_id = plan_.id.job_id,
        .exit_status = kLaunchFailureStatus,
        .reason = fmt::format("every copy of the values of node {} was lost (--fence-data stream)",
                              owner)}));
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
  if (services_.exchange.get_state(plan_.id) == TransferState::kIncomplete) {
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

void register_stream_votes(ControlTree& tree) {
  tree.reducer.set_merge_function<wire::StreamVoteT>(
      [](wire::StreamVoteT& total, const wire::StreamVoteT& vote) {
        const auto copies = std::exchange(total.copies, {});
        std::ranges::set_union(copies, vote.copies, std::back_inserter(total.copies), {},
                               &wire::RestoredCopy::owner, &wire::RestoredCopy::owner);
      });
  if (!tree.mesh.is_root()) return;
  announce_merged_votes<wire::StreamVoteT>(tree);
  announce_merged_votes<wire::StreamResumeVoteT>(tree);
}

}  // namespace banyan
