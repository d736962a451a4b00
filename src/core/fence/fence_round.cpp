#include "core/fence/fence_round.hpp"

namespace banyan {
namespace {

// A fence that is open for this long is made known to the root.
constexpr Duration kNoticeDelay = std::chrono::milliseconds(100);
// Up to this size a node's blocks go into its vote however many nodes there are, so that a fence
// in which few nodes have put needs no transfer.
constexpr size_t kAlwaysInlineBytes = size_t{4} << 10;
constexpr Duration kRetryInterval = std::chrono::milliseconds(10);

size_t count_bytes(std::span<const StoredSlice> slices) {
  size_t byte_count = 0;
  for (const StoredSlice& stored : slices) byte_count += stored.slice.size();
  return byte_count;
}

size_t count_charged_bytes(std::span<const StoredSlice> slices) {
  size_t byte_count = 0;
  for (const auto& [slice, segment_offset] : slices) {
    if (slice.offset() != 0) continue;
    byte_count += JobStore::get_charged_bytes(slice.block_size(), slice.record_count());
  }
  return byte_count;
}

IndexSet collect_owners(std::span<const wire::BlockRange> block_ranges) {
  std::vector<IndexRange> owners;
  owners.reserve(block_ranges.size());
  for (const wire::BlockRange& range : block_ranges) {
    owners.push_back({range.node(), range.node() + 1});
  }
  return IndexSet::from_ranges(std::move(owners));
}

}  // namespace

FenceRound::FenceRound(Services services, const FenceId& id, const IndexSet& participants,
                       const IndexSet& nodes)
    : services_(services),
      id_(id),
      participants_(participants),
      nodes_(nodes),
      notice_timer_(services.tree.mesh.get_scheduler()),
      retry_timer_(services.tree.mesh.get_scheduler()),
      preallocator_(services.tree.mesh.get_scheduler(), services.store) {
  notice_timer_.start(kNoticeDelay, [this] { send_notice(); });
}

void FenceRound::cast_enter_vote(const EntryQueue& queue, bool can_stream, bool is_job_preparing) {
  JobStore& store = services_.store;
  if (!faults_.empty() || std::exchange(has_entered_, true)) return;
  own_slices_ = store.collect_own_slices(nodes_);
  const size_t byte_count = count_bytes(own_slices_);

  wire::FenceEnterVoteT vote;
  vote.participants = participants_.to_wire();
  const CollectiveState& contribution = queue.get_contribution();
  if (contribution.is_mismatched || contribution.call.kind() != wire::CollectiveKind::Fence) {
    vote.collective = std::make_unique<CollectiveState>(contribution);
  }
  vote.table_size = {store.get_own_bytes(), count_charged_bytes(own_slices_)};
  vote.has_lost_puts =
      std::ranges::any_of(queue.get_entries(), [&](const EntryQueue::Entry& entry) {
        return queue.has_lost_puts(entry) ||
               store.get_lost_puts().has_put(entry.rank, entry.put_count, nodes_);
      });
  vote.needs_transfer = byte_count > std::max(kAlwaysInlineBytes, kMaxInlineBytes / nodes_.size());
  vote.can_stream = can_stream;
  const bool is_stream_likely =
      vote.can_stream && should_stream(services_.job, vote.table_size.new_bytes() * nodes_.size(),
                                       nodes_, participants_);
  // Offers may overtake the root's request for a stream.
  if (is_stream_likely) {
    services_.exchange.set_background_state(id_, nodes_, BackgroundState::kStopped);
  }
  vote.block_ranges = store.get_block_ranges(own_slices_);
  if (vote.needs_transfer) {
    // Blocks are never freed, so a fence that is likely to fail must not fill the store.
    const bool is_space_likely = estimate_unallocated_bytes() < store.get_free_bytes();
    if (!is_job_preparing) {
      start_transfer(is_stream_likely && is_space_likely ? nodes_ : IndexSet());
    }
    if (!is_stream_likely) {
      preallocator_.start_allocation(store.reserve_speculative_bytes(estimate_unallocated_bytes()));
    }
  } else {
    for (const auto& [slice, segment_offset] : own_slices_) {
      const Bytes bytes = store.get_bytes(segment_offset, slice.size());
      vote.slices.push_back(slice);
      vote.data.insert(vote.data.end(), bytes.data(), bytes.data() + bytes.size());
    }
  }
  services_.tree.reducer.cast_vote(id_, nodes_, make_frame(vote));
}

void FenceRound::report_faults(const FenceFaults& faults) {
  if (faults.empty()) return;
  const bool is_first_fault = faults_.empty();
  faults_ |= faults;
  if (is_first_fault) send_notice();
}

void FenceRound::send_notice() {
  if (has_confirmed_ || (is_known_to_root_ && faults_.empty())) return;
  notice_timer_.cancel();
  services_.notice_relay.send_notice(id_, participants_, faults_);
}

void FenceRound::mark_known_to_root() {
  is_known_to_root_ = true;
  notice_timer_.cancel();
}

void FenceRound::start_transfer(const IndexSet& streamed_owners) {
  if (!std::exchange(has_contributed_, true)) {
    services_.exchange.contribute_slices(id_, nodes_, own_slices_);
  }
  if (streamed_owners.empty() || std::exchange(has_pulled_copies_, true)) return;
  services_.store.expect_bytes(kHolderCount * count_bytes(own_slices_));
  services_.streams.pull_copies(id_, nodes_, streamed_owners);
}

size_t FenceRound::estimate_unallocated_bytes() const {
  const JobStore& store = services_.store;
  const size_t remote_bytes = count_bytes(own_slices_) * (nodes_.size() - 1);
  const size_t started_bytes = services_.exchange.get_started_block_bytes(id_);
  return std::min(remote_bytes - std::min(remote_bytes, started_bytes), store.get_free_bytes());
}

// This node may hold some of the new blocks from another fence.
size_t FenceRound::count_max_missing_bytes(const wire::TableSize& table_size) const {
  const size_t held_bytes =
      count_charged_bytes(own_slices_) + services_.exchange.get_started_block_bytes(id_);
  return table_size.new_bytes() - std::min(table_size.new_bytes(), held_bytes);
}

// Blocks that were stored after their owner's vote make the result too low.
size_t FenceRound::estimate_missing_bytes(const wire::TableSize& table_size) const {
  const size_t stored_bytes = services_.store.count_stored_bytes(nodes_);
  return std::min(table_size.total_bytes() - std::min(table_size.total_bytes(), stored_bytes),
                  count_max_missing_bytes(table_size));
}

void FenceRound::handle_transfer_request(const wire::FenceTransferRequestT& request) {
  mark_known_to_root();
  services_.transfer_queue.push_back(id_);
  begin_transfer_when_ready(request);
}

bool FenceRound::prepare_space(const wire::TableSize& table_size) {
  if (count_max_missing_bytes(table_size) <= services_.store.get_free_bytes()) return true;
  if (services_.job.spec.fence_data == wire::FenceData::Stream) {
    // This fence's copies take precedence over the rest of earlier tables.
    services_.streams.release_tables(id_.job_id);
    return true;
  }
  // Near the limit, unfinished streams complete before another table is reserved.
  return services_.streams.pull_tables(id_.job_id);
}

// Every node begins transfers in the root's order, so no two fences wait for each other's tables.
void FenceRound::begin_transfer_when_ready(const wire::FenceTransferRequestT& request) {
  if (services_.transfer_queue.front() != id_ || !prepare_space(request.table_size)) {
    schedule_retry([this, request] { begin_transfer_when_ready(request); });
    return;
  }
  std::erase(services_.transfer_queue, id_);
  begin_requested_transfer(request);
}

void FenceRound::begin_requested_transfer(const wire::FenceTransferRequestT& request) {
  is_transfer_requested_ = true;
  const IndexSet owners = collect_owners(request.block_ranges) & nodes_;
  const bool is_streamed =
      request.can_stream && !owners.empty() && nodes_.size() > kHolderCount &&
      should_stream(services_.job, request.table_size.new_bytes(), nodes_, participants_);
  const size_t missing_bytes = estimate_missing_bytes(request.table_size);
  const size_t estimated_bytes = estimate_unallocated_bytes();
  const bool is_table_reserved =
      services_.exchange.reserve_blocks(id_, nodes_, request.block_ranges);
  const bool needs_whole_table =
      !is_streamed || services_.job.spec.fence_data != wire::FenceData::Stream;
  if (needs_whole_table && !is_table_reserved) {
    report_faults({.is_limit_exceeded = true});
    return;
  }
  services_.exchange.set_background_state(
      id_, nodes_, is_streamed ? BackgroundState::kStopped : BackgroundState::kRunning);
  if (is_streamed) {
    services_.streams.add_stream(
        services_.job, services_.store,
        {id_, nodes_, owners, request.table_size.new_bytes(), is_table_reserved});
  } else {
    preallocator_.start_allocation(std::min(estimated_bytes, missing_bytes));
  }
  start_transfer(is_streamed ? owners : IndexSet());
  check_transfer();
}

void FenceRound::check_transfer() {
  if (!is_transfer_requested_) return;
  const TransferState state = services_.exchange.get_state(id_);
  const FenceStream* stream = services_.streams.find_stream(id_);
  const bool is_complete =
      stream != nullptr ? stream->holds_copies() : state == TransferState::kComplete;
  if (state == TransferState::kLimitExceeded) {
    report_faults({.is_limit_exceeded = true});
  } else if (is_complete) {
    services_.tree.reducer.cast_vote(id_, nodes_, make_frame(wire::FenceTransferVoteT{}));
  }
}

void FenceRound::schedule_retry(std::function<void()> task) {
  retry_timer_.start(kRetryInterval, std::move(task));
}

void FenceRound::handle_confirm_request(const wire::FenceConfirmRequestT& request) {
  mark_known_to_root();
  retry_timer_.cancel();
  std::erase(services_.transfer_queue, id_);
  has_entered_ = true;  // the root takes no further enter vote
  inline_slices_ = request.slices;
  if (!services_.store.store_slices(request.slices, request.data)) faults_.is_limit_exceeded = true;
}

void FenceRound::cast_confirm_vote(uint32_t pending_fence_count) {
  has_confirmed_ = true;
  faults_.pending_fence_count = pending_fence_count;
  services_.tree.reducer.cast_vote(id_, nodes_, make_frame(faults_.to_wire()));
}

void FenceRound::publish_blocks() {
  services_.exchange.publish_blocks(id_);
  for (const wire::BlockSlice& slice : inline_slices_) services_.store.publish_block(slice);
  if (FenceStream* stream = services_.streams.find_stream(id_)) stream->handle_success();
  if (!own_slices_.empty()) {
    services_.store.mark_replicated(nodes_, own_slices_.back().slice.version());
  }
}

}  // namespace banyan
