#include "core/store/fence_stream.hpp"

#include <fmt/format.h>

#include "wire/launcher_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// The background transfer pauses after the success and after each miss, but no miss later than
// kMaxPause after the success pauses it. The pause grows with the table, as does the cost of
// resuming while other nodes still have misses.
constexpr size_t kTableBytesPerPauseUs = 64;
constexpr Duration kMinPause = 1s;
constexpr Duration kMaxPause = 10s;
// The misses of dense readers wait for the background transfer until no block has started to arrive
// for a stall timeout, which grows with the table and with a node's contribution.
constexpr size_t kTableBytesPerStallUs = 256;
constexpr size_t kContributionBytesPerStallUs = 1;
constexpr Duration kMinStallTimeout = 100ms;
constexpr Duration kMaxStallTimeout = 2s;

constexpr uint32_t kMinSequentialRankCount = 2;
constexpr uint32_t kMaxReadAheadRankCount = 32;
constexpr size_t kMaxReadAheadBytes = size_t{64} << 10;

// Readers are dense, and better served by the whole transfer, once their misses or the ranks read
// ahead exceed both a share of the job's ranks and a number per local rank. Neighbours in a grid
// cause up to 4 read-aheads per local rank.
constexpr uint32_t kJobRanksPerDenseMiss = 32;
constexpr uint32_t kDenseMissesPerLocalRank = 48;
constexpr uint32_t kJobRanksPerDenseReadAhead = 128;
constexpr uint32_t kDenseReadAheadsPerLocalRank = 4;
// They are also dense once they have read sequentially in this many contributions. The neighbours
// in a three-dimensional grid are in at most 18.
constexpr uint32_t kDenseSequentialOwnerCount = 24;

Duration compute_stall_timeout(const StreamPlan& plan) {
  const size_t contribution_bytes = plan.required_store_bytes / plan.owners.size();
  const Duration timeout(plan.required_store_bytes / kTableBytesPerStallUs +
                         contribution_bytes / kContributionBytesPerStallUs);
  return std::clamp(timeout, kMinStallTimeout, kMaxStallTimeout);
}

}  // namespace

FenceStream::FenceStream(Services services, StreamPlan plan)
    : services_(std::move(services)),
      mesh_(services_.tree.mesh),
      plan_(std::move(plan)),
      ring_(mesh_.get_node_table(), plan_.nodes),
      fetcher_(mesh_, services_.store, plan_.id, *this),
      mean_rank_bytes_(1 + plan_.required_store_bytes /
                               services_.job.map.get_ranks(plan_.owners).size()),
      background_timer_(mesh_.get_scheduler()) {
  BlockExchange& exchange = services_.exchange;
  for (const NodeIndex owner : plan_.owners.to_vector()) {
    const std::vector<NodeIndex> holders = ring_.select_holders(owner);
    const size_t index = std::ranges::find(holders, mesh_.get_self()) - holders.begin();
    if (index == 0 || index == holders.size() || exchange.holds_contribution(plan_.id, owner)) {
      continue;
    }
    pending_copies_.insert(owner);
    exchange.pull_contribution(plan_.id, plan_.nodes, owner, holders[index & (index - 1)]);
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

void FenceStream::handle_success() {
  success_time_ = mesh_.get_scheduler().get_time();
  stored_block_bytes_ = services_.store.get_stored_block_bytes();
  IndexSet missing_owners;
  for (const NodeIndex owner : plan_.owners.to_vector()) {
    if (!services_.exchange.holds_contribution(plan_.id, owner)) missing_owners.insert(owner);
  }
  for (const Rank rank : services_.job.map.get_ranks(missing_owners).to_vector()) {
    if (!fetcher_.has_records(rank)) services_.store.set_stale(rank, true);
  }
  record_miss();
  handle_transfer_state();
  handle_deaths();
}

void FenceStream::fetch_rank(Rank rank, FetchCompletion completion) {
  const bool is_new_miss = !fetcher_.is_fetching(rank);
  const Duration deferral = compute_deferral();
  fetcher_.fetch_records(rank, std::move(completion), deferral);
  if (!is_new_miss || deferral > Duration::zero()) return;
  const bool had_dense_readers = has_dense_readers();
  ++miss_count_;
  read_ahead(rank);
  if (!had_dense_readers) last_progress_time_ = mesh_.get_scheduler().get_time();
  record_miss();
}

Duration FenceStream::compute_deferral() {
  const TimePoint time = mesh_.get_scheduler().get_time();
  const size_t byte_count = services_.store.get_stored_block_bytes();
  if (std::exchange(stored_block_bytes_, byte_count) != byte_count) last_progress_time_ = time;
  const Duration remaining_time = last_progress_time_ + compute_stall_timeout(plan_) - time;
  return has_dense_readers() ? std::max(remaining_time, Duration::zero()) : Duration::zero();
}

// Fetches as many ranks after `rank` as were fetched directly before it.
void FenceStream::read_ahead(Rank rank) {
  uint32_t count = 0;
  while (count < std::min(rank, kMaxReadAheadRankCount) && fetcher_.has_records(rank - count - 1)) {
    ++count;
  }
  if (count < kMinSequentialRankCount) return;
  sequential_owners_.insert(services_.job.map.get_node(rank));
  count = std::min<uint32_t>(count, 1 + kMaxReadAheadBytes / mean_rank_bytes_);
  for (Rank next_rank = rank + 1; next_rank <= rank + count; ++next_rank) {
    if (!is_missing(next_rank) || fetcher_.is_fetching(next_rank)) continue;
    fetcher_.fetch_records(next_rank, nullptr, Duration::zero());
    ++read_ahead_count_;
  }
}

void FenceStream::handle_batch(NodeIndex sender, const wire::RecordBatchT& batch,
                               ByteSpan payload) {
  if (!std::ranges::all_of(batch.requested_ranks,
                           [&](Rank rank) { return is_streamed_rank(rank); })) {
    return;
  }
  if (!batch.requested_ranks.empty()) record_miss();
  fetcher_.handle_batch(sender, batch, payload);
}

void FenceStream::handle_contribution(NodeIndex owner) {
  if (!holds_copies()) pending_copies_.erase(owner);
  if (!plan_.owners.contains(owner)) return;
  const std::vector<Rank> ranks = services_.job.map.get_ranks(owner).to_vector();
  if (has_succeeded()) {
    services_.exchange.publish_contribution(plan_.id, owner);
    for (const Rank rank : ranks) on_rank_published(rank);
    update_background();
  }
  for (const Rank rank : ranks) fetcher_.complete_fetch(rank, Status::kOk);
}

void FenceStream::handle_transfer_state() {
  if (!has_succeeded()) return;
  if (services_.exchange.get_state(plan_.id) == TransferState::kComplete) cast_vote({});
  fetcher_.reroute_fetches();
}

bool FenceStream::has_dense_readers() const {
  const uint32_t job_rank_count = services_.job.map.get_rank_count();
  const uint32_t local_rank_count = services_.job.local_ranks.size();
  return sequential_owners_.size() >= kDenseSequentialOwnerCount ||
         miss_count_ > std::max(job_rank_count / kJobRanksPerDenseMiss,
                                local_rank_count * kDenseMissesPerLocalRank) ||
         read_ahead_count_ > job_rank_count / kJobRanksPerDenseReadAhead +
                                 local_rank_count * kDenseReadAheadsPerLocalRank;
}

void FenceStream::record_miss() {
  const TimePoint time = mesh_.get_scheduler().get_time();
  if (!success_time_ || time > *success_time_ + kMaxPause) return;
  pause_end_time_ = time + std::clamp(Duration(plan_.required_store_bytes / kTableBytesPerPauseUs),
                                      kMinPause, kMaxPause);
  update_background();
}

void FenceStream::update_background() {
  const Duration remaining_pause = pause_end_time_ - mesh_.get_scheduler().get_time();
  const bool is_yielding = remaining_pause > Duration::zero() && !has_dense_readers();
  if (is_yielding) {
    background_timer_.start_unless_pending(remaining_pause, [this] { update_background(); });
  }
  // A pause does not stop what has been requested, and a block is allocated with its first slice.
  const size_t in_flight_bytes = 2 * BlockExchange::kWindowBytes +
                                 kHolderCount * plan_.required_store_bytes / plan_.owners.size();
  const bool is_paused = is_yielding || !(can_store_table() || can_cache_bytes(in_flight_bytes));
  if (std::exchange(is_background_paused_, is_paused) != is_paused) {
    services_.exchange.set_background_paused(plan_.id, plan_.nodes, is_paused);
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
  return ring_.select_next_hop(mesh_.get_self(), *holder, mesh_.get_view().dead_nodes);
}

std::optional<NodeIndex> FenceStream::find_nearest_holder(NodeIndex owner) const {
  std::vector<NodeIndex> holders = ring_.select_holders(owner);
  if (restored_holders_.contains(owner)) holders.push_back(restored_holders_.at(owner));
  std::erase_if(holders,
                [&](NodeIndex node) { return mesh_.get_view().dead_nodes.contains(node); });
  if (holders.empty()) return std::nullopt;
  return std::ranges::min(
      holders, {}, [&](NodeIndex node) { return ring_.get_distance(mesh_.get_self(), node); });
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
    const auto holders =
        ring_.replace_dead_holders(ring_.select_holders(owner), mesh_.get_view().dead_nodes);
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
  tree.reducer.get_dispatcher().add_handler<wire::StreamVoteT>(
      [&tree](const VoteKey&, const wire::StreamVoteT& vote) {
        tree.announcer.announce_frame(IndexSet::from_wire(vote.nodes), make_frame(vote));
      });
}

}  // namespace banyan
