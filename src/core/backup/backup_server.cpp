#include "core/backup/backup_server.hpp"

#include "core/backup/slice_frame.hpp"
#include "core/store/record_batch_buffer.hpp"

namespace banyan {
namespace {

// A node that falls silent takes at most this much of the window for each of its uploads.
constexpr size_t kMaxGrantBytes = size_t{512} << 10;
// The uploads of one link are granted together up to this, so that they share packets.
constexpr size_t kMaxLinkBatchBytes = size_t{1} << 20;
// After so many intervals without a slice, another link may take over a contribution.
constexpr uint32_t kMaxStalledIntervalCount = 10;
constexpr uint32_t kIntervalsPerEmptyGrant = 40;
constexpr uint32_t kIntervalsPerEarlyReceipt = 20;
// A job that has not fenced by then gains little from the preallocation, or needs no backup.
constexpr Duration kSpareStoreTimeout = std::chrono::seconds(30);
// The size of the table is only a guess.
constexpr size_t kLimitsPerSpareStore = 4;

}  // namespace

BackupServer::BackupServer(Scheduler& scheduler, Transport& transport,
                           SegmentFactory create_segment, size_t limit_bytes)
    : transport_(transport),
      create_segment_(std::move(create_segment)),
      budget_(std::make_shared<StoreBudget>(limit_bytes)),
      reply_queue_(scheduler, transport, std::bind_front(&BackupServer::build_replies, this)),
      window_timer_(scheduler),
      spare_timer_(scheduler) {
  dispatcher_.add_handler<wire::BackupOfferT>(std::bind_front(&BackupServer::handle_offer, this));
  dispatcher_.add_handler<wire::TransferChunkT>(std::bind_front(&BackupServer::handle_chunk, this));
  dispatcher_.add_handler<wire::BackupRequestT>(
      std::bind_front(&ReplyQueue::add_request, &reply_queue_));
  dispatcher_.add_handler<wire::BackupAcknowledgement>(
      [this](LinkId link, const wire::BackupAcknowledgement& acknowledgement) {
        reply_queue_.handle_acknowledgement(link, acknowledgement.byte_count());
      });
  dispatcher_.add_handler<wire::BackupProbe>([this](LinkId link, const wire::BackupProbe&) {
    transport_.send_frame(link, make_frame(wire::BackupProbeT{}));
  });
  dispatcher_.add_handler<wire::BackupRelease>(
      [this](LinkId, const wire::BackupRelease& release) { handle_release(release.job_id()); });
  transport.set_handler(this);
}

std::unique_ptr<JobStore> BackupServer::create_store(uint32_t rank_count) {
  auto segment =
      create_segment_(JobStore::get_fixed_bytes(rank_count), budget_->limit_bytes, rank_count);
  if (!segment) return nullptr;
  return std::make_unique<JobStore>(std::move(segment), rank_count, kRootNode, budget_);
}

void BackupServer::preallocate_store(uint32_t rank_count, size_t byte_count) {
  spare_.store = create_store(rank_count);
  if (!spare_.store) return;
  spare_rank_count_ = rank_count;
  charge_job(spare_, std::min(byte_count, budget_->limit_bytes / kLimitsPerSpareStore));
  spare_timer_.start(kSpareStoreTimeout, [this] { drop_spare_store(); });
}

void BackupServer::drop_spare_store() { charged_bytes_ -= std::exchange(spare_, {}).charged_bytes; }

// A store allocates whole extents, and frees none.
bool BackupServer::charge_job(JobBackup& job, size_t expected_bytes) {
  const size_t extent_count =
      (job.store->get_reserved_bytes() + expected_bytes + kSegmentExtentSize - 1) /
      kSegmentExtentSize;
  const size_t added_bytes =
      std::max(extent_count * kSegmentExtentSize, job.charged_bytes) - job.charged_bytes;
  if (added_bytes > budget_->limit_bytes - charged_bytes_ && &job != &spare_) drop_spare_store();
  if (added_bytes > budget_->limit_bytes - charged_bytes_) return false;
  charged_bytes_ += added_bytes;
  job.charged_bytes += added_bytes;
  job.store->expect_bytes(expected_bytes);
  return true;
}

void BackupServer::on_frame(LinkId link, const Frame& frame) {
  dispatcher_.dispatch_frame(link, frame);
  grant_slices();
}

void BackupServer::on_link_closed(LinkId link, CloseReason /*reason*/,
                                  const std::string& /*detail*/) {
  uploads_.erase(uploads_.lower_bound({link, {}}), uploads_.lower_bound({link + 1, {}}));
  unsent_receipts_.erase(link);
  queued_uploads_.erase(link);
  reply_queue_.remove_link(link);
}

void BackupServer::handle_offer(LinkId link, const wire::BackupOfferT& offer) {
  const FenceId id = decode_fence_id(offer.id);
  const NodeIndex owner = offer.contribution.owner();
  const UploadKey key{link, id, owner};
  if (released_jobs_.contains(id.job_id) || owner >= kNodeIndexLimit) return;
  JobBackup& job = jobs_[id.job_id];
  if (!job.store && offer.rank_count == spare_rank_count_) job = std::exchange(spare_, {});
  if (!job.store) job.store = create_store(offer.rank_count);
  if (!job.store) {
    end_upload(key, /*is_stored=*/false);
    return;
  }
  Contribution& contribution = job.contributions[id][owner];
  if (contribution.slice_count == UINT32_MAX) {
    const size_t byte_count =
        size_t{offer.contribution.slice_count()} * offer.contribution.mean_slice_size();
    if (!charge_job(job, job.expected_bytes + byte_count)) {
      end_upload(key, /*is_stored=*/false);
      return;
    }
    contribution.slice_count = offer.contribution.slice_count();
    contribution.mean_slice_size = offer.contribution.mean_slice_size();
    job.expected_bytes += byte_count;
  }
  if (contribution.is_complete()) {
    end_upload(key, /*is_stored=*/true);
    return;
  }
  uploads_[key] = {};
  queue_upload(key);
  window_timer_.start_unless_pending(UploadWindow::kInterval, [this] { update_window(); });
}

void BackupServer::queue_upload(const UploadKey& key) {
  if (!queued_uploads_.contains(key.link)) queued_links_.push_back(key.link);
  queued_uploads_[key.link].push_back(key);
}

void BackupServer::handle_chunk(LinkId link, const wire::TransferChunkT& chunk,
                                const Frame& frame) {
  if (chunk.slices.size() != 1 || chunk.prefixes.size() != 1) return;
  const UploadKey key{link, decode_fence_id(chunk.id), chunk.prefixes.front().owner()};
  const auto upload = uploads_.find(key);
  if (upload == uploads_.end()) return;
  JobBackup& job = jobs_.at(key.id.job_id);
  Contribution& contribution = job.contributions[key.id][key.owner];
  window_.add_slice(upload->second.grant_interval, contribution.mean_slice_size);
  const uint32_t held_count = chunk.prefixes.front().held_count();
  // An earlier link may have delivered the slice meanwhile.
  if (held_count == contribution.slices.size() + 1) {
    const auto slices =
        job.store ? job.store->store_slices(chunk.slices, frame.payload.get_span()) : std::nullopt;
    if (!slices) {
      end_upload(key, /*is_stored=*/false);
      return;
    }
    contribution.slices.push_back(slices->front());
    sources_[{key.id, key.owner}] = {link, window_.get_interval_count()};
    job.expected_bytes -= std::min<size_t>(job.expected_bytes, contribution.mean_slice_size);
  }
  if (contribution.is_complete()) {
    end_upload(key, /*is_stored=*/true);
  } else if (held_count == upload->second.granted_count) {
    if (!queued_uploads_.contains(link)) queued_links_.push_front(link);
    queued_uploads_[link].push_front(key);
  }
}

// A node's vote needs all of its receipts for a fence, so earlier ones only show progress.
void BackupServer::end_upload(const UploadKey& key, bool is_stored) {
  uploads_.erase(key);
  unsent_receipts_[key.link].push_back(
      {.id = encode_fence_id(key.id), .owner = key.owner, .is_stored = is_stored});
  const auto next = uploads_.lower_bound({key.link, key.id});
  const bool is_last =
      next == uploads_.end() || next->first.link != key.link || next->first.id != key.id;
  if (is_last || !is_stored) send_receipts(key.link);
}

void BackupServer::send_receipts(LinkId link) {
  const auto entry = unsent_receipts_.extract(link);
  for (const wire::BackupReceiptT& receipt : entry.mapped()) {
    transport_.send_frame(link, make_frame(receipt));
  }
}

void BackupServer::grant_slices() {
  while (!queued_links_.empty() && !window_.is_full()) {
    const LinkId link = queued_links_.front();
    queued_links_.pop_front();
    std::list<UploadKey>& keys = queued_uploads_[link];
    for (size_t batch_bytes = 0; batch_bytes < kMaxLinkBatchBytes && !keys.empty();
         keys.pop_front()) {
      batch_bytes += send_grant(keys.front());
    }
    if (keys.empty()) {
      queued_uploads_.erase(link);
    } else {
      queued_links_.push_back(link);
    }
  }
}

bool BackupServer::claim_contribution(const UploadKey& key) {
  Source& source = sources_[{key.id, key.owner}];
  if (source.link != key.link && uploads_.contains({source.link, key.id, key.owner}) &&
      window_.get_interval_count() - source.progress_interval < kMaxStalledIntervalCount) {
    return false;
  }
  source = {key.link, window_.get_interval_count()};
  return true;
}

size_t BackupServer::send_grant(const UploadKey& key) {
  const auto entry = uploads_.find(key);
  if (entry == uploads_.end()) return 0;
  auto& [granted_count, grant_interval] = entry->second;
  const Contribution& contribution = jobs_.at(key.id.job_id).contributions[key.id][key.owner];
  if (contribution.is_complete()) {
    end_upload(key, /*is_stored=*/true);
    return 0;
  }
  if (!claim_contribution(key)) {
    deferred_uploads_.push_back(key);
    return 0;
  }
  granted_count = std::max<uint32_t>(granted_count, contribution.slices.size());
  const uint32_t count =
      std::min<size_t>(contribution.slice_count - granted_count,
                       1 + kMaxGrantBytes / (size_t{contribution.mean_slice_size} + 1));
  transport_.send_frame(
      key.link,
      make_frame(wire::BackupGrantT{.id = encode_fence_id(key.id),
                                    .slices = {key.owner, granted_count, granted_count + count}}));
  granted_count += count;
  grant_interval = window_.get_interval_count();
  const size_t byte_count = size_t{count} * contribution.mean_slice_size;
  window_.add_grant(byte_count);
  return byte_count;
}

void BackupServer::send_empty_grants() {
  for (const auto& [link, keys] : queued_uploads_) {
    transport_.send_frame(link, make_frame(wire::BackupGrantT{}));
  }
}

void BackupServer::update_window() {
  window_.end_interval(!uploads_.empty());
  if (window_.get_interval_count() % kIntervalsPerEarlyReceipt == 0) {
    while (!unsent_receipts_.empty()) send_receipts(unsent_receipts_.begin()->first);
  }
  if (uploads_.empty()) sources_.clear();
  for (const UploadKey& key : std::exchange(deferred_uploads_, {})) {
    if (uploads_.contains(key)) queue_upload(key);
  }
  if (window_.get_interval_count() % kIntervalsPerEmptyGrant == 0) send_empty_grants();
  grant_slices();
  if (!uploads_.empty()) window_timer_.start(UploadWindow::kInterval, [this] { update_window(); });
}

void BackupServer::build_replies(LinkId link, const wire::BackupRequestT& request,
                                 std::deque<Frame>& frames) {
  const FenceId id = decode_fence_id(request.id);
  if (released_jobs_.contains(id.job_id)) return;
  JobBackup& job = jobs_[id.job_id];
  const auto find_contribution = [&](NodeIndex owner) {
    const Contribution* contribution = job.contributions[id].find_value(owner);
    return contribution != nullptr && contribution->is_complete() ? contribution : nullptr;
  };

  wire::BackupMissT miss{.id = request.id};
  RecordBatchBuffer batch;
  const auto add_batch = [&](wire::RecordBatchT header, Bytes payload) {
    header.id = request.id;
    frames.push_back(make_frame(header, std::move(payload)));
  };
  for (const wire::OwnedRank& entry : request.ranks) {
    if (const Contribution* contribution = find_contribution(entry.owner())) {
      batch.add_records(*job.store, entry.rank(),
                        job.store->find_rank_records(contribution->slices, entry.rank()),
                        add_batch);
    } else {
      miss.ranks.push_back(entry);
    }
  }
  batch.flush_frame(add_batch);
  for (const NodeIndex owner : request.owners) {
    const Contribution* contribution = find_contribution(owner);
    if (contribution == nullptr) miss.owners.push_back(owner);
    for (uint32_t index = 0; contribution != nullptr && index < contribution->slice_count;
         ++index) {
      frames.push_back(make_slice_frame(*job.store, id, owner, *contribution, index));
    }
  }
  if (!miss.ranks.empty() || !miss.owners.empty()) transport_.send_frame(link, make_frame(miss));
}

void BackupServer::handle_release(JobId job_id) {
  if (!released_jobs_.insert(job_id).second) return;
  std::erase_if(uploads_, [&](const auto& entry) { return entry.first.id.job_id == job_id; });
  if (const auto entry = jobs_.extract(job_id)) charged_bytes_ -= entry.mapped().charged_bytes;
}

}  // namespace banyan
