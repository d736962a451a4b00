#include "core/fence/fence_round.hpp"

namespace banyan {
namespace {

// A fence that is open for this long is made known to the root.
constexpr Duration kNoticeDelay = std::chrono::milliseconds(100);
// Up to this size a node's blocks go into its vote however many nodes there are, so that a fence
// in which few nodes have put needs no transfer.
constexpr size_t kAlwaysInlineBytes = size_t{4} << 10;
// A holder's copies are at most about this fraction of the table (stream_layout.cpp).
constexpr int kTablesPerCopyShare = 4;
// A stream that is open for this long waits for other nodes, so this one has CPU time to spare.
constexpr Duration kPreallocationDelay = std::chrono::milliseconds(50);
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

}  // namespace

FenceRound::FenceRound(Services services, const FenceId& id, const IndexSet& participants,
                       const IndexSet& nodes, const EntryQueue& queue)
    : services_(services),
      id_(id),
      participants_(participants),
      nodes_(nodes),
      queue_(queue),
      notice_timer_(services.tree.mesh.get_scheduler()),
      retry_timer_(services.tree.mesh.get_scheduler()),
      backup_timer_(services.tree.mesh.get_scheduler()),
      preallocator_(services.tree.mesh.get_scheduler(), services.store) {
  notice_timer_.start(kNoticeDelay, [this] { send_notice(); });
}

void FenceRound::cast_enter_vote(bool can_stream, bool is_job_preparing) {
  JobStore& store = services_.store;
  if (!faults_.empty() || std::exchange(has_entered_, true)) return;
  own_slices_ = store.collect_own_slices(nodes_);
  const size_t byte_count = count_bytes(own_slices_);

  wire::FenceEnterVoteT vote;
  vote.participants = participants_.to_wire();
  const CollectiveState& contribution = queue_.get_contribution();
  if (contribution.is_mismatched || contribution.call.kind() != wire::CollectiveKind::Fence) {
    vote.collective = std::make_unique<CollectiveState>(contribution);
  }
  vote.table_size = {store.get_own_bytes(), count_charged_bytes(own_slices_)};
  vote.needs_transfer = byte_count > std::max(kAlwaysInlineBytes, kMaxInlineBytes / nodes_.size());
  vote.free_bytes = store.get_free_bytes();
  vote.limit_bytes = store.get_limit_bytes();
  vote.max_unreserved_bytes = can_stream ? get_max_unreserved_bytes() : 0;
  vote.needs_reservation =
      !store.can_bypass() && services_.job.spec.fence_data != wire::FenceData::Stream;
  vote.can_stream = can_stream;
  vote.needs_backup = !services_.streams.are_deaths_fatal(services_.job);
  vote.is_backup_behind = services_.backup.is_behind(id_.job_id);
  const bool is_stream_likely =
      vote.can_stream && !vote.is_backup_behind &&
      should_stream(services_.job, vote.table_size.new_bytes() * nodes_.size(), nodes_,
                    participants_);
  // Offers may overtake the root's request for a stream.
  if (is_stream_likely) {
    services_.exchange.set_background_state(id_, nodes_, BackgroundState::kStopped);
  }
  vote.block_ranges = store.get_block_ranges(own_slices_);
  if (vote.needs_transfer) {
    // Any node that has yet to enter can make the fence exceed the limit.
    const auto is_space_likely = [&](size_t copy_count) {
      const size_t copy_bytes = copy_count * vote.table_size.new_bytes();
      return (estimate_unallocated_bytes() < store.get_free_bytes() ||
              byte_count * nodes_.size() < vote.max_unreserved_bytes) &&
             copy_bytes < store.get_free_bytes() && store.can_discard_bytes(copy_bytes);
    };
    if (is_stream_likely && vote.needs_backup) start_uploads(nodes_);
    // The holders of a stream pull whatever this node contributes.
    if (!is_job_preparing && (!is_stream_likely || is_space_likely(services_.streams.count_copies(
                                                       services_.job, nodes_)))) {
      start_transfer(is_stream_likely ? nodes_ : IndexSet());
    } else if (!is_job_preparing && uploaded_owners_.size() > 1 &&
               is_space_likely(uploaded_owners_.size())) {
      pull_copies(uploaded_owners_);  // the uploads need not wait for the last node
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

size_t FenceRound::get_max_unreserved_bytes() const {
  if (services_.job.spec.fence_data == wire::FenceData::Stream) return SIZE_MAX;
  return services_.store.can_bypass() ? services_.store.get_free_overflow_bytes() : 0;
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
  const size_t expected_bytes = estimate_received_bytes(
      count_bytes(own_slices_), services_.streams.count_copies(services_.job, nodes_) - 1);
  services_.store.expect_bytes(expected_bytes);
  preallocator_.start_allocation(services_.store.reserve_speculative_bytes(expected_bytes),
                                 kPreallocationDelay);
  pull_copies(streamed_owners);
}

void FenceRound::pull_copies(const IndexSet& owners) {
  services_.streams.pull_copies(services_.job, id_, nodes_, owners - pulled_owners_);
  pulled_owners_ |= owners;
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
  if (services_.job.spec.fence_data == wire::FenceData::Stream &&
      count_max_missing_bytes(request.table_size) > services_.store.get_free_bytes()) {
    // This fence's blocks take precedence over the rest of earlier tables.
    services_.streams.release_tables(id_.job_id);
  }
  if (request.is_reservation_only) {
    if (reserve_table(request)) {
      services_.tree.reducer.cast_vote(id_, nodes_, make_frame(wire::FenceReserveVoteT{}));
    }
    return;
  }
  is_transfer_requested_ = true;
  if (request.is_streamed) {
    start_stream(request);
  } else {
    start_collection(request);
  }
}

bool FenceRound::reserve_table(const wire::FenceTransferRequestT& request) {
  const bool is_reserved = services_.exchange.reserve_blocks(id_, nodes_, request.block_ranges);
  if (!is_reserved) report_faults({.is_limit_exceeded = true});
  return is_reserved;
}

void FenceRound::start_stream(const wire::FenceTransferRequestT& request) {
  const IndexSet owners = IndexSet::from_wire(request.owners) & nodes_;
  if (owners.empty() || nodes_.size() <= kHolderCount) return;  // a malformed request
  if (!request.is_reservation_optional && !reserve_table(request)) return;
  const bool is_table_reserved =
      !request.block_ranges.empty() &&
      services_.exchange.reserve_blocks(id_, nodes_, request.block_ranges);
  services_.exchange.set_background_state(id_, nodes_, BackgroundState::kStopped);
  services_.streams.add_stream(services_.job, services_.store,
                               {.id = id_,
                                .nodes = nodes_,
                                .owners = owners,
                                .table_bytes = request.table_size.new_bytes(),
                                .can_store_table = is_table_reserved,
                                .has_backup = request.needs_backup});
  start_uploads(request.needs_backup ? owners : IndexSet());
  min_backup_timeout_ = Duration(std::min<uint64_t>(request.backup_timeout_us, UINT32_MAX));
  start_transfer(owners);
  check_transfer();
}

void FenceRound::start_uploads(const IndexSet& owners) {
  uploaded_owners_ = owners & services_.streams.get_group(services_.job, nodes_);
  for (const NodeIndex owner : uploaded_owners_.to_vector()) upload_contribution(owner);
}

void FenceRound::upload_contribution(NodeIndex owner) {
  if (!uploaded_owners_.contains(owner)) return;
  const std::vector<StoredSlice>* slices = owner == services_.tree.mesh.get_self()
                                               ? &own_slices_
                                               : services_.exchange.find_contribution(id_, owner);
  if (slices == nullptr) return;
  services_.backup.start_upload(id_, owner, *slices);
  started_owners_.insert(owner);
  // The backup then grants the whole group at once.
  if (started_owners_.contains(uploaded_owners_)) services_.backup.flush_offers(id_.job_id);
}

// All nodes hold their copies by now, and the time of those shows how slow the network and the
// machines are. The race starts once a collection could have ended.
void FenceRound::handle_collect_request(const wire::FenceCollectRequestT& request) {
  is_awaiting_backup_ = true;
  const Duration copy_time(request.copy_time_us);
  const Duration timeout = std::max(min_backup_timeout_, kTablesPerCopyShare * copy_time);
  backup_timer_.start(timeout - copy_time, [this] { start_race(); });
  check_transfer();
}

void FenceRound::start_race() {
  FenceStream* stream = services_.streams.find_stream(id_);
  if (stream == nullptr) return;
  is_racing_backup_ = true;
  stream->start_collection();
  check_transfer();
}

void FenceRound::start_collection(const wire::FenceTransferRequestT& request) {
  services_.streams.erase_stream(id_);
  services_.backup.erase_uploads(id_);
  uploaded_owners_ = {};
  const size_t missing_bytes =
      std::min(estimate_missing_bytes(request.table_size), estimate_unallocated_bytes());
  if (!reserve_table(request)) return;
  services_.exchange.set_background_state(id_, nodes_, BackgroundState::kRunning);
  preallocator_.start_allocation(missing_bytes);
  start_transfer({});
  check_transfer();
}

void FenceRound::check_transfer() {
  if (!is_transfer_requested_) return;
  const TransferState state = services_.exchange.get_state(id_);
  const FenceStream* stream = services_.streams.find_stream(id_);
  if (state == TransferState::kLimitExceeded) {
    report_faults({.is_limit_exceeded = true});
    return;
  }
  if (stream != nullptr) cast_stream_votes(*stream);
  if (state == TransferState::kComplete && (stream == nullptr || is_racing_backup_)) {
    services_.tree.reducer.cast_vote(id_, nodes_, make_frame(wire::FenceTransferVoteT{}));
  }
}

void FenceRound::cast_stream_votes(const FenceStream& stream) {
  const UploadState state = services_.backup.get_upload_state(id_, uploaded_owners_);
  const bool is_pending = state == UploadState::kPending;
  const bool has_failed = state == UploadState::kFailed;
  Reducer& reducer = services_.tree.reducer;
  const auto is_confirmed = [&] { return faults_.empty() && !has_lost_puts() && can_confirm(); };
  if (is_awaiting_backup_) {
    if (is_pending) return;
    const wire::FenceBackupVoteT vote{.lacks_backup = has_failed, .is_confirmed = is_confirmed()};
    reducer.cast_vote(id_, nodes_, make_frame(vote));
  } else if (stream.holds_copies() && (!is_pending || min_backup_timeout_ > Duration::zero())) {
    const wire::FenceStreamVoteT vote{
        .lacks_backup = has_failed,
        .is_backup_late = is_pending,
        .copy_time_us = static_cast<uint32_t>(stream.get_copy_time().count()),
        .is_confirmed = is_confirmed()};
    reducer.cast_vote(id_, nodes_, make_frame(vote));
  }
}

void FenceRound::schedule_retry(std::function<void()> task) {
  retry_timer_.start(kRetryInterval, std::move(task));
}

void FenceRound::handle_confirm_request(const wire::FenceConfirmRequestT& request) {
  mark_known_to_root();
  retry_timer_.cancel();
  backup_timer_.cancel();
  has_entered_ = true;  // the root takes no further enter vote
  inline_slices_ = request.slices;
  if (!services_.store.store_slices(request.slices, request.data)) faults_.is_limit_exceeded = true;
}

IndexSet FenceRound::get_own_versions() const {
  IndexSet versions;
  for (const StoredSlice& stored : own_slices_) versions.insert(stored.slice.version());
  return versions;
}

bool FenceRound::has_lost_puts() const {
  const auto has_lost_put = [&, versions = get_own_versions()](const EntryQueue::Entry& entry) {
    return services_.store.get_lost_puts().has_put(entry, nodes_, versions);
  };
  return services_.store.lacks_tombstones() ||
         (queue_.has_any_entered() && std::ranges::any_of(queue_.get_entries(), has_lost_put));
}

// A fence that streamed while any death ended the job may have carried values of this one.
bool FenceRound::can_confirm() const {
  const bool holds_tables = services_.streams.are_deaths_fatal(services_.job) ||
                            services_.streams.pull_tables(id_.job_id);
  return holds_tables && are_exits_reported_;
}

void FenceRound::cast_confirm_vote() {
  has_confirmed_ = true;
  faults_.pending_fence_count = queue_.get_pending_count();
  faults_.has_lost_puts = has_lost_puts();
  services_.tree.reducer.cast_vote(id_, nodes_, make_frame(faults_.to_wire()));
}

void FenceRound::publish_blocks() {
  services_.exchange.publish_blocks(id_);
  for (const wire::BlockSlice& slice : inline_slices_) services_.store.publish_block(slice);
  FenceStream* stream = services_.streams.find_stream(id_);
  if (stream != nullptr) stream->handle_success();
  keeps_uploads_ = stream != nullptr;
  // The backup has lost the race.
  if (keeps_uploads_ && is_racing_backup_ &&
      services_.backup.get_upload_state(id_, uploaded_owners_) == UploadState::kPending) {
    services_.backup.mark_behind(id_.job_id);
  }
  if (!own_slices_.empty()) {
    services_.store.mark_replicated(nodes_, own_slices_.back().slice.version());
    services_.store.get_lost_puts().mark_delivered(nodes_, get_own_versions());
  }
}

void FenceRound::discard_blocks() {
  services_.exchange.discard_blocks(id_);
  for (const wire::BlockSlice& slice : inline_slices_) services_.store.discard_block(slice);
}

}  // namespace banyan
