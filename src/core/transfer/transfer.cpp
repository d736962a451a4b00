#include "core/transfer/transfer.hpp"

#include <algorithm>

#include "core/base/compression.hpp"

namespace banyan {
namespace {

// A larger urgent contribution needs the flow control of requests.
constexpr size_t kMaxUnrequestedBytes = size_t{256} << 10;
// Offers that travel alone are collected for a time that grows with the table.
constexpr Duration kMaxIdleOfferDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxOfferDelay = std::chrono::milliseconds(100);
constexpr uint64_t kHeldBytesPerOfferDelayUs = 2048;
constexpr uint64_t kMaxOfferBatchBytes = size_t{8} << 20;
constexpr Duration kMaxDeferral = std::chrono::milliseconds(250);
constexpr uint64_t kTableBytesPerDeferralUs = 128;
constexpr int kDeferralFactorBeforeEntry = 4;

}  // namespace

Transfer::Transfer(Mesh& mesh, JobStore& store, const FenceId& id, IndexSet nodes)
    : mesh_(mesh),
      store_(store),
      nodes_(std::move(nodes)),
      incomplete_count_(nodes_.size()),
      sender_(mesh, store, id, nodes_, contributions_),
      push_queue_(mesh, nodes_, sender_),
      planner_(mesh.get_node_table(), mesh.get_self()),
      deferral_timer_(mesh.get_scheduler()),
      send_timer_(mesh.get_scheduler()),
      offer_timer_(mesh.get_scheduler()),
      idle_timer_(mesh.get_scheduler()),
      stall_timer_(mesh.get_scheduler()) {}

void Transfer::contribute_slices(std::span<const StoredSlice> slices) {
  const NodeIndex self = mesh_.get_self();
  const auto count = static_cast<uint32_t>(slices.size());
  size_t byte_count = 0;
  for (const StoredSlice& stored : slices) byte_count += stored.slice.size();
  Events events;
  if (count == 0) extend_contribution({self, 0, 0, 0}, nullptr, events);
  for (uint32_t index = 0; index < count; ++index) {
    extend_contribution({self, index + 1, count, static_cast<uint32_t>(byte_count / count)},
                        &slices[index], events);
  }
  if (!is_background_stopped_ && is_pushed_contribution(byte_count, nodes_.size()) &&
      (reservation_.is_held() || can_store_early(byte_count * (nodes_.size() - 1)))) {
    push_slices(contributions_[self].get_prefix(self, count), 0, self);
  } else {
    offer_to_receivers(self);
  }
  start_deferral_timer();
  schedule_sending();
}

void Transfer::pull_contribution(NodeIndex owner, NodeIndex holder) {
  if (holds_contribution(owner)) return;
  planner_.mark_urgent(owner);
  peers_[holder].urgent_owners.push_back(owner);
  schedule_sending();
}

void Transfer::set_background_state(BackgroundState state) {
  if (state == BackgroundState::kRunning) is_deferred_ = false;
  planner_.set_paused(state != BackgroundState::kRunning);
  is_background_stopped_ = state == BackgroundState::kStopped;
  for (const NodeIndex owner : std::exchange(unoffered_owners_, {}).to_vector()) {
    offer_to_receivers(owner);
  }
  schedule_sending();
}

void Transfer::exclude_dead_nodes() {
  has_lost_nodes_ = true;
  graph_.reset();
  for (const NodeIndex node : (nodes_ & mesh_.get_view().dead_nodes).to_vector()) {
    planner_.mark_stalled(node);
  }
  contributions_.visit_entries([this](NodeIndex owner, const Contribution& contribution) {
    if (contribution.can_be_offered()) offer_to_receivers(owner);
  });
  schedule_sending();
}

Transfer::Events Transfer::handle_chunk(NodeIndex sender, const wire::TransferChunkT& chunk,
                                        ByteSpan data) {
  Events events;
  Bytes decompressed;
  if (chunk.decompressed_size > 0) {
    decompressed = decompress_bytes(data, chunk.decompressed_size).value_or(Bytes());
    data = decompressed.get_span();
  }
  if (!chunk.prefixes.empty() && !planner_.is_paused()) {
    const wire::ContributionPrefix& sample = chunk.prefixes.front();
    store_.expect_bytes(size_t{incomplete_count_} * sample.slice_count() *
                        sample.mean_slice_size());
  }
  // A gateway's copies of a stream stand for its whole group, and so may exceed its own share.
  const auto slices =
      store_.store_slices(chunk.slices, data, /*may_overflow=*/is_background_stopped_);
  if (!slices) {
    is_limit_exceeded_ = true;
    return events;
  }
  auto next_slice = slices->begin();
  for (const wire::ContributionPrefix& prefix : chunk.prefixes) {
    const uint32_t end = prefix.held_count();
    if (!nodes_.contains(prefix.owner()) || (end > 0 && next_slice == slices->end())) break;
    const bool is_new = extend_contribution(prefix, end > 0 ? &*next_slice++ : nullptr, events);
    if (chunk.is_pushed) {
      push_slices(prefix, end > 0 ? end - 1 : 0, sender);
    } else {
      if (sender != kBackupNode) planner_.record_delivery(sender, prefix);
      if (is_new) offer_to_receivers(prefix.owner());
    }
  }
  schedule_sending();
  return events;
}

Transfer::Events Transfer::handle_update(NodeIndex sender, const wire::TransferUpdateT& update) {
  Events events;
  Peer& peer = peers_[sender];
  peer.requested_slices.insert(peer.requested_slices.end(), update.requests.begin(),
                               update.requests.end());
  planner_.set_holder_progress(sender, update.held_bytes);
  for (const wire::ContributionPrefix& offer : update.offers) {
    if (!nodes_.contains(offer.owner())) continue;
    const bool is_first_offer = !estimated_table_bytes_;
    estimated_table_bytes_ =
        std::max(estimated_table_bytes_.value_or(0),
                 uint64_t{nodes_.size()} * offer.slice_count() * offer.mean_slice_size());
    if (is_first_offer) start_deferral_timer();
    planner_.add_offer(sender, offer, contributions_[offer.owner()].slices.size());
    if (offer.slice_count() == 0 && extend_contribution(offer, nullptr, events)) {
      offer_to_receivers(offer.owner());
    }
  }
  for (const NodeIndex owner : update.urgent_owners) {
    if (!nodes_.contains(owner)) continue;
    const UrgentReceiver receiver{sender, update.is_background_stopped};
    if (contributions_[owner].can_be_offered()) serve_urgent_receiver(receiver, owner, 0);
    if (holds_contribution(owner)) continue;
    urgent_receivers_[owner].insert(receiver);
    if (owner != mesh_.get_self()) events.missing_owners.push_back(owner);
  }
  schedule_sending();
  return events;
}

bool Transfer::extend_contribution(const wire::ContributionPrefix& prefix,
                                   const StoredSlice* stored, Events& events) {
  const NodeIndex owner = prefix.owner();
  Contribution& contribution = contributions_[owner];
  if (contribution.is_complete()) return false;
  if (stored != nullptr) {
    if (prefix.held_count() != contribution.slices.size() + 1) return false;
    contribution.slices.push_back(*stored);
    held_bytes_ += stored->slice.size();
    if (owner != mesh_.get_self() && stored->slice.offset() == 0) {
      started_block_bytes_ +=
          JobStore::get_charged_bytes(stored->slice.block_size(), stored->slice.record_count());
    }
    planner_.record_progress(prefix);
  }
  contribution.slice_count = prefix.slice_count();
  contribution.mean_slice_size = prefix.mean_slice_size();
  if (const auto entry = urgent_receivers_.find(owner); entry != urgent_receivers_.end()) {
    for (const UrgentReceiver& receiver : entry->second) {
      serve_urgent_receiver(receiver, owner, stored != nullptr ? prefix.held_count() - 1 : 0);
    }
  }
  if (contribution.is_complete()) {
    --incomplete_count_;
    urgent_receivers_.erase(owner);
    events.completed_owners.push_back(owner);
  }
  return true;
}

void Transfer::push_slices(const wire::ContributionPrefix& prefix, uint32_t first_index,
                           NodeIndex sender) {
  if (has_lost_nodes_) {
    offer_to_receivers(prefix.owner());
    return;
  }
  push_queue_.add_slices(prefix, first_index, sender);
}

void Transfer::serve_urgent_receiver(const UrgentReceiver& receiver, NodeIndex owner,
                                     uint32_t first_index) {
  const Contribution& contribution = contributions_[owner];
  if (receiver.accepts_slices &&
      size_t{contribution.slice_count} * contribution.mean_slice_size <= kMaxUnrequestedBytes) {
    peers_[receiver.node].requested_slices.emplace_back(owner, first_index,
                                                        contribution.slices.size());
  } else {
    queue_offer(receiver.node, owner, /*is_urgent=*/true);
  }
}

void Transfer::offer_to_receivers(NodeIndex owner) {
  if (is_background_stopped_) {
    unoffered_owners_.insert(owner);
    return;
  }
  if (!graph_) {
    graph_.emplace(mesh_.get_node_table(), nodes_ - mesh_.get_view().dead_nodes, mesh_.get_self());
  }
  for (const NodeIndex node : graph_->get_receivers(owner, /*starts_at_owner=*/!has_lost_nodes_)) {
    queue_offer(node, owner, /*is_urgent=*/false);
  }
}

void Transfer::queue_offer(NodeIndex receiver, NodeIndex owner, bool is_urgent) {
  Peer& peer = peers_[receiver];
  peer.has_urgent_offer |= is_urgent;
  if (peer.offered_owners.empty() || peer.offered_owners.back() != owner) {
    peer.offered_owners.push_back(owner);
  }
}

TransferState Transfer::get_state() const {
  if (is_limit_exceeded_) return TransferState::kLimitExceeded;
  return incomplete_count_ == 0 ? TransferState::kComplete : TransferState::kIncomplete;
}

const std::vector<StoredSlice>* Transfer::find_contribution(NodeIndex owner) const {
  const Contribution* contribution = contributions_.find_value(owner);
  return contribution != nullptr && contribution->is_complete() ? &contribution->slices : nullptr;
}

void Transfer::publish_contribution(NodeIndex owner) {
  const Contribution* contribution = contributions_.find_value(owner);
  if (contribution == nullptr) return;
  for (const StoredSlice& stored : contribution->slices) store_.publish_block(stored.slice);
}

void Transfer::publish_contributions() {
  contributions_.visit_entries(
      [this](NodeIndex owner, const Contribution&) { publish_contribution(owner); });
}

void Transfer::discard_contributions() {
  reservation_.release_bytes();
  contributions_.visit_entries([this](NodeIndex, const Contribution& contribution) {
    for (const StoredSlice& stored : contribution.slices) store_.discard_block(stored.slice);
  });
}

// Pulls take the CPU from ranks that are still starting, and contributions that arrive one by one
// cost far more frames. So pulls wait until all nodes have entered, or for a timeout.
void Transfer::start_deferral_timer() {
  if (!is_deferred_ || !estimated_table_bytes_) return;
  // Inside one machine a transfer waits only for CPUs, so an early start overlaps nothing.
  if (mesh_.get_node_table().are_all_nodes_on_machine_of(mesh_.get_self())) return;
  Duration timeout =
      std::min(kMaxDeferral, Duration(*estimated_table_bytes_ / kTableBytesPerDeferralUs));
  if (!holds_contribution(mesh_.get_self())) timeout *= kDeferralFactorBeforeEntry;
  deferral_timer_.start(timeout, [this] {
    has_deferral_expired_ = true;
    schedule_sending();
  });
}

// Any node that has yet to enter can make the fence exceed the limit.
bool Transfer::can_store_early(uint64_t table_bytes) const {
  return table_bytes <=
         std::min(store_.get_free_bytes() + started_block_bytes_, store_.get_free_headroom_bytes());
}

bool Transfer::can_pull_early() const {
  return has_deferral_expired_ && can_store_early(estimated_table_bytes_.value_or(0));
}

// The zero delay lets the answers to frames that arrive together leave together.
void Transfer::schedule_sending() {
  send_timer_.start_unless_pending(Duration::zero(),
                                   [this] { send_frames(/*are_offers_due=*/false); });
}

// Batches grow with the held part of the table, and shrink with the estimated rest.
bool Transfer::has_offer_batch(const Peer& peer) const {
  const uint64_t missing_bytes =
      held_bytes_ * incomplete_count_ / std::max(1U, nodes_.size() - incomplete_count_);
  return held_bytes_ - peer.offered_bytes >=
         std::min({peer.offered_bytes, missing_bytes, kMaxOfferBatchBytes});
}

// While requests are pending the batches still grow, so only the longer timeout applies.
void Transfer::update_offer_timers(bool has_unsent_offers) {
  const auto send_offers = [this] { send_frames(/*are_offers_due=*/true); };
  if (has_unsent_offers) {
    offer_timer_.start_unless_pending(kMaxOfferDelay, send_offers);
  } else {
    offer_timer_.cancel();
  }
  if (has_unsent_offers && !planner_.has_pending_requests()) {
    idle_timer_.start_unless_pending(
        std::min(kMaxIdleOfferDelay, Duration(held_bytes_ / kHeldBytesPerOfferDelayUs)),
        send_offers);
  } else {
    idle_timer_.cancel();
  }
}

void Transfer::send_frames(bool are_offers_due) {
  PullPlanner::Updates updates;
  if (get_state() == TransferState::kIncomplete) {
    planner_.plan_urgent_requests(updates);
    if (!is_deferred_ || can_pull_early()) planner_.plan_background_requests(updates);
  }
  bool has_unsent_offers = false;
  for (auto& [node, peer] : peers_) {
    if (!peer.urgent_owners.empty()) {
      updates[node].urgent_owners = std::exchange(peer.urgent_owners, {});
    }
    if (peer.offered_owners.empty()) continue;
    if (peer.has_urgent_offer || are_offers_due || has_offer_batch(peer) ||
        updates.contains(node) || !peer.requested_slices.empty()) {
      auto& offers = updates[node].offers;
      for (const NodeIndex owner : std::exchange(peer.offered_owners, {})) {
        const Contribution& contribution = contributions_[owner];
        offers.push_back(contribution.get_prefix(owner, contribution.slices.size()));
      }
      peer.offered_bytes = held_bytes_;
      peer.has_urgent_offer = false;
    } else {
      has_unsent_offers = true;
    }
  }
  update_offer_timers(has_unsent_offers);
  for (auto& [node, update] : updates) {
    update.held_bytes = held_bytes_;
    update.is_background_stopped = is_background_stopped_;
    sender_.send_update(node, update);
  }
  // Contributions that are pulled never count as queued.
  push_queue_.send_batches(/*are_all_due=*/graph_.has_value() || planner_.is_paused());
  for (auto& [node, peer] : peers_) {
    sender_.send_chunks(node, std::exchange(peer.requested_slices, {}), /*is_pushed=*/false);
  }
  if (!planner_.has_pending_requests()) return;
  stall_timer_.start_unless_pending(PullPlanner::kStallCheckInterval, [this] {
    planner_.check_stalls();
    schedule_sending();
  });
}

}  // namespace banyan
