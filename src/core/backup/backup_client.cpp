#include "core/backup/backup_client.hpp"

#include "core/backup/slice_frame.hpp"

namespace banyan {
namespace {

// A group's offers wait for each other, because each round costs the backup's host several packets.
constexpr Duration kMaxOfferDelay = std::chrono::milliseconds(100);

}  // namespace

BackupClient::Session::Session(BackupClient& client, const Job& job, NodeIndex self)
    : send_timer(client.scheduler_),
      offer_timer(client.scheduler_),
      link(client.scheduler_, *client.transport_, *job.spec.backup,
           job.map.get_job_node_index(self),
           {.is_waiting = [this] { return is_waiting(); },
            .on_dialed = [this, &client] { client.repeat_frames(*this); },
            .on_state_changed =
                [this, &client] {
                  for (const JobId job_id : job_ids) client.callbacks_.on_state_changed(job_id);
                }}) {}

BackupClient::BackupClient(Scheduler& scheduler, Transport* transport, Callbacks callbacks)
    : scheduler_(scheduler), transport_(transport), callbacks_(std::move(callbacks)) {
  dispatcher_.add_handler<wire::BackupGrantT>(std::bind_front(&BackupClient::handle_grant, this));
  dispatcher_.add_handler<wire::BackupReceiptT>(
      std::bind_front(&BackupClient::handle_receipt, this));
  dispatcher_.add_handler<wire::RecordBatchT>(std::bind_front(&BackupClient::handle_batch, this));
  dispatcher_.add_handler<wire::TransferChunkT>(std::bind_front(&BackupClient::handle_chunk, this));
  dispatcher_.add_handler<wire::BackupMissT>(std::bind_front(&BackupClient::handle_miss, this));
  dispatcher_.add_handler<wire::BackupProbe>(
      [](Session& session, const wire::BackupProbe&) { session.link.handle_probe(); });
  if (transport_ != nullptr) transport_->set_handler(this);
}

BackupClient::~BackupClient() {
  sessions_.clear();
  if (transport_ != nullptr) transport_->set_handler(nullptr);
}

void BackupClient::add_job(const Job& job, const JobStore& store, NodeIndex self) {
  if (!job.spec.backup || transport_ == nullptr) return;
  Session& session =
      sessions_.try_emplace(job.spec.backup->incarnation, *this, job, self).first->second;
  session.job_ids.insert(job.id);
  jobs_.emplace(job.id, JobState{job, store, session});
}

void BackupClient::remove_job(JobId job_id) {
  const auto entry = jobs_.extract(job_id);
  if (!entry) return;
  Session& session = entry.mapped().session;
  session.link.send_frame(make_frame(wire::BackupReleaseT{.job_id = job_id}));
  session.job_ids.erase(job_id);
  if (session.job_ids.empty()) {
    sessions_.erase(entry.mapped().job.spec.backup->incarnation);
    return;
  }
  const auto is_job_upload = [&](const auto& item) { return item.first.first.job_id == job_id; };
  std::erase_if(session.pending_uploads, is_job_upload);
  std::erase_if(session.stored_uploads, is_job_upload);
  std::erase_if(session.reply_counts,
                [&](const auto& item) { return item.first.id.job_id == job_id; });
  session.monitored_job_ids.erase(job_id);
  session.link.set_monitored(!session.monitored_job_ids.empty());
}

void BackupClient::open_link(JobId job_id, uint32_t gateway_index) {
  const auto entry = jobs_.find(job_id);
  if (entry != jobs_.end()) entry->second.session.link.open_link(gateway_index);
}

void BackupClient::start_monitoring(JobId job_id) {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end()) return;
  entry->second.session.monitored_job_ids.insert(job_id);
  entry->second.session.link.set_monitored(true);
}

BackupState BackupClient::get_state(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? BackupState::kSilent : entry->second.session.link.get_state();
}

bool BackupClient::can_upload(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry != jobs_.end() && entry->second.refused_fences.empty() &&
         entry->second.session.link.is_reachable();
}

bool BackupClient::is_behind(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry != jobs_.end() && entry->second.is_behind;
}

bool BackupClient::has_refused_upload(const FenceId& id) const {
  const auto entry = jobs_.find(id.job_id);
  return entry != jobs_.end() && entry->second.refused_fences.contains(id);
}

bool BackupClient::has_lost_link(const FenceId& id) const {
  const auto entry = jobs_.find(id.job_id);
  return entry != jobs_.end() && entry->second.interrupted_fences.contains(id);
}

void BackupClient::update_behind(JobState& state) {
  if (!state.is_behind) return;
  const auto& uploads = state.session.pending_uploads;
  const auto first = uploads.lower_bound({{state.job.id}, 0});
  state.is_behind = first != uploads.end() && first->first.first.job_id == state.job.id;
}

void BackupClient::start_upload(const FenceId& id, NodeIndex owner,
                                std::span<const StoredSlice> slices) {
  if (!jobs_.contains(id.job_id) || has_refused_upload(id) || slices.empty()) return;
  Session& session = jobs_.at(id.job_id).session;
  const UploadKey key{id, owner};
  if (session.stored_uploads.contains(key) || session.pending_uploads.contains(key)) return;
  session.link.start_waiting();
  size_t byte_count = 0;
  for (const StoredSlice& stored : slices) byte_count += stored.slice.size();
  Contribution& contribution = session.pending_uploads[key].contribution;
  contribution = {{slices.begin(), slices.end()},
                  static_cast<uint32_t>(slices.size()),
                  static_cast<uint32_t>(byte_count / slices.size())};
  session.offer_timer.start_unless_pending(kMaxOfferDelay,
                                           [this, &session] { send_offers(session); });
}

void BackupClient::flush_offers(JobId job_id) {
  const auto entry = jobs_.find(job_id);
  if (entry != jobs_.end()) send_offers(entry->second.session);
}

UploadState BackupClient::get_upload_state(const FenceId& id, const IndexSet& owners) const {
  if (owners.empty()) return UploadState::kStored;
  const auto state = jobs_.find(id.job_id);
  if (state == jobs_.end()) return UploadState::kFailed;
  const auto entry = state->second.stored_owners.find(id);
  if (entry != state->second.stored_owners.end() && entry->second.contains(owners)) {
    return UploadState::kStored;
  }
  return can_upload(id.job_id) ? UploadState::kPending : UploadState::kFailed;
}

void BackupClient::erase_uploads(const FenceId& id) {
  const auto entry = jobs_.find(id.job_id);
  if (entry == jobs_.end()) return;
  Session& session = entry->second.session;
  entry->second.stored_owners.erase(id);
  entry->second.interrupted_fences.erase(id);
  for (auto* uploads : {&session.pending_uploads, &session.stored_uploads}) {
    uploads->erase(uploads->lower_bound({id, 0}), uploads->upper_bound({id, kRootNode}));
  }
  update_behind(entry->second);
}

void BackupClient::request_records(const FenceId& id, NodeIndex owner, Rank rank) {
  add_request({id, rank, owner});
}

void BackupClient::request_contribution(const FenceId& id, NodeIndex owner) {
  add_request({id, kAllRanks, owner});
}

// An equal request is sent again, because the caller may have dropped the start of its reply.
void BackupClient::add_request(const Request& request) {
  Session& session = jobs_.at(request.id.job_id).session;
  session.link.start_waiting();
  ++session.reply_counts[request];
  if (session.link.get_id() != 0) queue_request(session, request);
}

void BackupClient::queue_request(Session& session, const Request& request) {
  wire::BackupRequestT& message = session.unsent_requests[request.id];
  if (request.rank == kAllRanks) {
    message.owners.push_back(request.owner);
  } else {
    message.ranks.emplace_back(request.owner, request.rank);
  }
  session.send_timer.start_unless_pending({}, [&session] {
    for (auto& [id, unsent_message] : std::exchange(session.unsent_requests, {})) {
      unsent_message.id = encode_fence_id(id);
      session.link.send_frame(make_frame(unsent_message));
    }
  });
}

void BackupClient::send_offers(Session& session) {
  session.offer_timer.cancel();
  if (session.link.get_id() == 0) return;
  for (auto& [key, upload] : session.pending_uploads) {
    if (std::exchange(upload.is_offered, true)) continue;
    const auto& [id, owner] = key;
    const Contribution& contribution = upload.contribution;
    session.link.send_frame(make_frame(wire::BackupOfferT{
        .id = encode_fence_id(id),
        .rank_count = jobs_.at(id.job_id).job.map.get_rank_count(),
        .contribution = contribution.get_prefix(owner, contribution.slice_count)}));
  }
}

void BackupClient::repeat_frames(Session& session) {
  send_offers(session);
  for (auto& [request, reply_count] : session.reply_counts) {
    reply_count = 1;
    queue_request(session, request);
  }
  for (const JobId job_id : session.job_ids) {
    if (!jobs_.at(job_id).interrupted_fences.empty()) callbacks_.on_state_changed(job_id);
  }
}

BackupClient::Session* BackupClient::find_session(LinkId link) {
  const auto entry = std::ranges::find(
      sessions_, link, [](const auto& session) { return session.second.link.get_id(); });
  return entry == sessions_.end() ? nullptr : &entry->second;
}

void BackupClient::on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) {
  Session* session = find_session(link);
  if (session == nullptr) return;
  const bool was_waiting = session->is_waiting();
  session->unsent_requests.clear();
  session->pending_uploads.merge(session->stored_uploads);
  for (auto& [key, upload] : session->pending_uploads) {
    upload.is_offered = false;
    jobs_.at(key.first.job_id).interrupted_fences.insert(key.first);
  }
  for (const JobId job_id : session->job_ids) jobs_.at(job_id).stored_owners.clear();
  session->link.handle_close(reason, was_waiting);
}

void BackupClient::on_frame(LinkId link, const Frame& frame) {
  if (Session* session = find_session(link)) dispatcher_.dispatch_frame(*session, frame);
}

// A grant that a new link repeats is no progress: that link may again lose all large segments.
void BackupClient::handle_grant(Session& session, const wire::BackupGrantT& grant) {
  if (grant.slices.end() == 0) {
    session.link.record_progress();
    return;
  }
  const FenceId id = decode_fence_id(grant.id);
  const auto entry = session.pending_uploads.find({id, grant.slices.owner()});
  if (entry == session.pending_uploads.end()) return;
  Upload& upload = entry->second;
  const uint32_t end = std::min(grant.slices.end(), upload.contribution.slice_count);
  const bool is_progress = end > upload.granted_count;
  upload.granted_count = std::max(upload.granted_count, end);
  for (uint32_t index = grant.slices.first(); index < end; ++index) {
    session.link.send_frame(make_slice_frame(jobs_.at(id.job_id).store, id, grant.slices.owner(),
                                             upload.contribution, index));
  }
  if (is_progress) session.link.record_progress();
}

// Nor is a receipt that it repeats, unless that leaves nothing unanswered.
void BackupClient::handle_receipt(Session& session, const wire::BackupReceiptT& receipt) {
  const FenceId id = decode_fence_id(receipt.id);
  auto entry = session.pending_uploads.extract({id, receipt.owner});
  if (!entry) {
    session.link.record_progress();
    return;
  }
  JobState& state = jobs_.at(id.job_id);
  Upload& upload = entry.mapped();
  const bool is_repeated = std::exchange(upload.has_receipt, true) && upload.granted_count == 0;
  upload.granted_count = 0;
  if (receipt.is_stored) {
    session.stored_uploads.insert(std::move(entry));
    state.stored_owners[id].insert(receipt.owner);
  } else {
    state.refused_fences.insert(id);
  }
  update_behind(state);
  if (!is_repeated || !session.is_waiting()) session.link.record_progress();
  if (receipt.is_stored) {
    callbacks_.on_upload_stored(id);
  } else {
    callbacks_.on_state_changed(id.job_id);
  }
}

void BackupClient::handle_batch(Session& session, const wire::RecordBatchT& batch,
                                const Frame& frame) const {
  const FenceId id = decode_fence_id(batch.id);
  if (const auto state = jobs_.find(id.job_id); state != jobs_.end()) {
    const JobMap& map = state->second.job.map;
    for (const wire::RecordPiece& piece : batch.pieces) {
      if (piece.offset() + piece.size() == piece.total_size() &&
          piece.rank() < map.get_rank_count()) {
        count_reply(session, {id, piece.rank(), map.get_node(piece.rank())});
      }
    }
  }
  session.link.acknowledge_reply(get_encoded_size(frame));
  callbacks_.on_reply(frame);
  session.link.record_progress();
}

void BackupClient::handle_chunk(Session& session, const wire::TransferChunkT& chunk,
                                const Frame& frame) const {
  for (const wire::ContributionPrefix& prefix : chunk.prefixes) {
    if (prefix.held_count() == prefix.slice_count()) {
      count_reply(session, {decode_fence_id(chunk.id), kAllRanks, prefix.owner()});
    }
  }
  session.link.acknowledge_reply(get_encoded_size(frame));
  callbacks_.on_reply(frame);
  session.link.record_progress();
}

void BackupClient::handle_miss(Session& session, const wire::BackupMissT& miss) const {
  const FenceId id = decode_fence_id(miss.id);
  IndexSet owners;
  for (const wire::OwnedRank& entry : miss.ranks) {
    count_reply(session, {id, entry.rank(), entry.owner()});
    owners.insert(entry.owner());
  }
  for (const NodeIndex owner : miss.owners) {
    count_reply(session, {id, kAllRanks, owner});
    owners.insert(owner);
  }
  callbacks_.on_miss(id, owners);
  session.link.record_progress();
}

void BackupClient::count_reply(Session& session, const Request& request) {
  const auto entry = session.reply_counts.find(request);
  if (entry != session.reply_counts.end() && --entry->second == 0) {
    session.reply_counts.erase(entry);
  }
}

}  // namespace banyan
