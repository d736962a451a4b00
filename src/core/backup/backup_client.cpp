#include "core/backup/backup_client.hpp"

#include "core/backup/slice_frame.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilenceCheckInterval = 250ms;
// About the CPU time of a handshake at the backup, which drops them if over 256 are in progress.
constexpr Duration kDialIntervalPerNode = 200us;
constexpr Duration kMinRedialDelay = 50ms;
constexpr uint32_t kMaxRedialDoublingCount = 4;

}  // namespace

BackupClient::BackupClient(Scheduler& scheduler, Transport* transport, Callbacks callbacks)
    : scheduler_(scheduler), transport_(transport), callbacks_(std::move(callbacks)) {
  dispatcher_.add_handler<wire::BackupGrantT>(std::bind_front(&BackupClient::handle_grant, this));
  dispatcher_.add_handler<wire::BackupReceiptT>(
      std::bind_front(&BackupClient::handle_receipt, this));
  dispatcher_.add_handler<wire::RecordBatchT>(std::bind_front(&BackupClient::handle_batch, this));
  dispatcher_.add_handler<wire::TransferChunkT>(std::bind_front(&BackupClient::handle_chunk, this));
  if (transport_ != nullptr) transport_->set_handler(this);
}

BackupClient::~BackupClient() {
  for (const auto& [link, job_id] : job_ids_) transport_->close_link(link);
  if (transport_ != nullptr) transport_->set_handler(nullptr);
}

void BackupClient::add_job(const Job& job, const JobStore& store, NodeIndex self) {
  if (!job.spec.backup || transport_ == nullptr) return;
  Session& session = sessions_.try_emplace(job.id, scheduler_, job, store).first->second;
  session.dial_offset = kDialIntervalPerNode * job.map.get_job_node_index(self);
}

void BackupClient::remove_job(JobId job_id) {
  const auto entry = sessions_.extract(job_id);
  const LinkId link = entry ? entry.mapped().link : 0;
  if (link == 0) return;
  transport_->send_frame(link, make_frame(wire::BackupReleaseT{.job_id = job_id}));
  transport_->close_link(link);
  job_ids_.erase(link);
}

void BackupClient::open_link(JobId job_id, uint32_t gateway_index) {
  const auto entry = sessions_.find(job_id);
  if (entry != sessions_.end()) {
    schedule_dial(entry->second, kDialIntervalPerNode * gateway_index);
  }
}

bool BackupClient::can_upload(JobId job_id) const {
  const auto entry = sessions_.find(job_id);
  return entry != sessions_.end() && entry->second.can_upload;
}

bool BackupClient::can_read(JobId job_id) const {
  const auto entry = sessions_.find(job_id);
  return entry != sessions_.end() && entry->second.silence < kSilenceTimeout;
}

void BackupClient::start_upload(const FenceId& id, NodeIndex owner,
                                std::span<const StoredSlice> slices) {
  if (!can_upload(id.job_id) || slices.empty()) return;
  Session& session = sessions_.at(id.job_id);
  const UploadKey key{id, owner};
  if (session.stored_owners[id].contains(owner) || session.pending_uploads.contains(key)) return;
  start_waiting(session);
  size_t byte_count = 0;
  for (const StoredSlice& stored : slices) byte_count += stored.slice.size();
  Contribution& contribution = session.pending_uploads[key].contribution;
  contribution = {{slices.begin(), slices.end()},
                  static_cast<uint32_t>(slices.size()),
                  static_cast<uint32_t>(byte_count / slices.size())};
  // Otherwise the offer shares a packet with others, at the backup's next answer.
  const auto is_offered = [](const auto& entry) { return entry.second.is_offered; };
  if (std::ranges::none_of(session.pending_uploads, is_offered)) send_offers(session);
}

void BackupClient::flush_offers(JobId job_id) {
  const auto entry = sessions_.find(job_id);
  if (entry != sessions_.end()) send_offers(entry->second);
}

UploadState BackupClient::get_upload_state(const FenceId& id, const IndexSet& owners) const {
  if (owners.empty()) return UploadState::kStored;
  const auto session = sessions_.find(id.job_id);
  if (session == sessions_.end()) return UploadState::kFailed;
  const auto entry = session->second.stored_owners.find(id);
  if (entry != session->second.stored_owners.end() && entry->second.contains(owners)) {
    return UploadState::kStored;
  }
  return session->second.can_upload ? UploadState::kPending : UploadState::kFailed;
}

void BackupClient::erase_uploads(const FenceId& id) {
  const auto entry = sessions_.find(id.job_id);
  if (entry == sessions_.end()) return;
  entry->second.stored_owners.erase(id);
  auto& uploads = entry->second.pending_uploads;
  uploads.erase(uploads.lower_bound({id, 0}), uploads.upper_bound({id, kRootNode}));
  send_offers(entry->second);
}

void BackupClient::request_records(const FenceId& id, NodeIndex owner, Rank rank) {
  add_request({id, rank, owner});
}

void BackupClient::request_contribution(const FenceId& id, NodeIndex owner) {
  add_request({id, kAllRanks, owner});
}

// An equal request is sent again, because the caller may have dropped the start of its reply.
void BackupClient::add_request(const Request& request) {
  Session& session = sessions_.at(request.id.job_id);
  start_waiting(session);
  ++session.reply_counts[request];
  if (session.link != 0) queue_request(session, request);
}

void BackupClient::queue_request(Session& session, const Request& request) {
  wire::BackupRequestT& message = session.unsent_requests[request.id];
  if (request.rank == kAllRanks) {
    message.owners.push_back(request.owner);
  } else {
    message.ranks.emplace_back(request.owner, request.rank);
  }
  session.send_timer.start_unless_pending({}, [this, &session] {
    for (auto& [id, unsent_message] : std::exchange(session.unsent_requests, {})) {
      unsent_message.id = encode_fence_id(id);
      transport_->send_frame(session.link, make_frame(unsent_message));
    }
  });
}

void BackupClient::send_offers(Session& session) {
  if (session.link == 0) return;
  for (auto& [key, upload] : session.pending_uploads) {
    if (std::exchange(upload.is_offered, true)) continue;
    const auto& [id, owner] = key;
    const Contribution& contribution = upload.contribution;
    transport_->send_frame(
        session.link, make_frame(wire::BackupOfferT{.id = encode_fence_id(id),
                                                    .rank_count = session.job.map.get_rank_count(),
                                                    .contribution = contribution.get_prefix(
                                                        owner, contribution.slice_count)}));
  }
}

void BackupClient::start_waiting(Session& session) {
  if (!session.is_waiting()) session.silence = {};
  session.silence_timer.start_unless_pending(kSilenceCheckInterval,
                                             [this, &session] { check_silence(session); });
  schedule_dial(session, {});
}

void BackupClient::check_silence(Session& session) {
  if (!session.is_waiting()) return;
  session.silence_timer.start(kSilenceCheckInterval, [this, &session] { check_silence(session); });
  session.silence += kSilenceCheckInterval;
  if (session.silence != kSilenceTimeout) return;
  fail_uploads(session);
  callbacks_.on_silent(session.job.id);
}

void BackupClient::record_progress(Session& session) {
  session.silence = {};
  session.failure_count = 0;
}

void BackupClient::fail_uploads(Session& session) const {
  session.can_upload = false;
  const auto uploads = std::exchange(session.pending_uploads, {});
  for (const auto& [key, upload] : uploads) callbacks_.on_upload_ended(key.first);
}

void BackupClient::schedule_dial(Session& session, Duration delay) {
  if (session.link != 0) return;
  session.dial_timer.start_unless_pending(delay, [this, &session] { dial_backup(session); });
}

void BackupClient::dial_backup(Session& session) {
  const wire::BackupLocationT& location = *session.job.spec.backup;
  session.link = transport_->open_link(*location.endpoint, location.incarnation);
  job_ids_.emplace(session.link, session.job.id);
  for (auto& [key, upload] : session.pending_uploads) upload.is_offered = false;
  send_offers(session);
  for (auto& [request, reply_count] : session.reply_counts) {
    reply_count = 1;
    queue_request(session, request);
  }
}

void BackupClient::on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) {
  const auto entry = job_ids_.extract(link);
  if (!entry) return;
  Session& session = sessions_.at(entry.mapped());
  session.link = 0;
  session.unsent_requests.clear();
  if (reason == CloseReason::kRefused) fail_uploads(session);
  if (!session.is_waiting()) return;
  const Duration delay =
      kMinRedialDelay * (1 << std::min(session.failure_count++, kMaxRedialDoublingCount));
  schedule_dial(session, delay + session.dial_offset % delay);
}

void BackupClient::on_frame(LinkId link, const Frame& frame) {
  const auto entry = job_ids_.find(link);
  if (entry != job_ids_.end()) dispatcher_.dispatch_frame(sessions_.at(entry->second), frame);
}

// A grant that a new link repeats is no progress: that link may again lose all large segments.
void BackupClient::handle_grant(Session& session, const wire::BackupGrantT& grant) {
  const FenceId id = decode_fence_id(grant.id);
  send_offers(session);
  const auto entry = session.pending_uploads.find({id, grant.slices.owner()});
  if (entry == session.pending_uploads.end()) return;
  auto& [contribution, granted_count, is_offered] = entry->second;
  const uint32_t end = std::min(grant.slices.end(), contribution.slice_count);
  if (end == 0 || end > granted_count) record_progress(session);
  granted_count = std::max(granted_count, end);
  for (uint32_t index = grant.slices.first(); index < end; ++index) {
    transport_->send_frame(session.link, make_slice_frame(session.store, id, grant.slices.owner(),
                                                          contribution, index));
  }
}

void BackupClient::handle_receipt(Session& session, const wire::BackupReceiptT& receipt) {
  const FenceId id = decode_fence_id(receipt.id);
  record_progress(session);
  send_offers(session);
  if (!receipt.is_stored) {
    fail_uploads(session);
  } else if (session.pending_uploads.erase({id, receipt.owner}) > 0) {
    session.stored_owners[id].insert(receipt.owner);
    callbacks_.on_upload_ended(id);
  }
}

void BackupClient::handle_batch(Session& session, const wire::RecordBatchT& batch,
                                const Frame& frame) const {
  record_progress(session);
  const JobMap& map = session.job.map;
  for (const wire::RecordPiece& piece : batch.pieces) {
    if (piece.offset() + piece.size() == piece.total_size() &&
        piece.rank() < map.get_rank_count()) {
      count_reply(session, {decode_fence_id(batch.id), piece.rank(), map.get_node(piece.rank())});
    }
  }
  callbacks_.on_reply(frame);
}

void BackupClient::handle_chunk(Session& session, const wire::TransferChunkT& chunk,
                                const Frame& frame) const {
  record_progress(session);
  for (const wire::ContributionPrefix& prefix : chunk.prefixes) {
    if (prefix.held_count() == prefix.slice_count()) {
      count_reply(session, {decode_fence_id(chunk.id), kAllRanks, prefix.owner()});
    }
  }
  callbacks_.on_reply(frame);
}

void BackupClient::count_reply(Session& session, const Request& request) {
  const auto entry = session.reply_counts.find(request);
  if (entry != session.reply_counts.end() && --entry->second == 0) {
    session.reply_counts.erase(entry);
  }
}

}  // namespace banyan
