// A node's uploads to the backups of its jobs (backup_server.hpp), and its requests to them. A
// gateway uploads the contributions of its group (stream_layout.hpp), so other nodes connect only
// to read, or as substitutes (stream_repairer.hpp).
//
// An upload lasts until erase_uploads. Each new link offers it again, whether it was stored or not,
// so a backup that has replaced a dead one receives every contribution.
#pragma once

#include <map>
#include <set>

#include "core/backup/backup_link.hpp"
#include "core/job/job_table.hpp"
#include "core/store/fence_id.hpp"
#include "core/transfer/contribution.hpp"
#include "wire/stream_generated.h"

namespace banyan {

enum class UploadState : uint8_t { kPending, kStored, kFailed };

class BackupClient : private LinkHandler {
 public:
  static constexpr Duration kSilenceTimeout = BackupLink::kSilenceTimeout;

  // None runs inside a call to the BackupClient, and none may remove a job.
  struct Callbacks {
    std::function<void(const FenceId&)> on_upload_stored;
    // A RecordBatch or TransferChunk that answers a request.
    std::function<void(const Frame&)> on_reply;
    // The backup lacks the contributions of these owners, and has dropped the requests for them.
    std::function<void(const FenceId&, const IndexSet& owners)> on_miss;
    // The result of get_state, can_upload or has_lost_link may have changed.
    std::function<void(JobId)> on_state_changed;
  };

  // Becomes the handler of `transport`. If that is null, no job has a backup.
  BackupClient(Scheduler& scheduler, Transport* transport, Callbacks callbacks);
  BackupClient(const BackupClient&) = delete;
  BackupClient& operator=(const BackupClient&) = delete;
  ~BackupClient() override;

  // Ignores a job without a backup. `job` and `store` must stay valid until remove_job.
  void add_job(const Job& job, const JobStore& store, NodeIndex self);
  // Lets the backup free the job's tables.
  void remove_job(JobId job_id);
  // Connects ahead of the first upload, after the gateways with a lower gateway_index.
  void open_link(JobId job_id, uint32_t gateway_index);
  // Probes the backup until remove_job.
  void start_monitoring(JobId job_id);
  // kSilent for a job without a backup.
  BackupState get_state(JobId job_id) const;
  // False while the backup is unreachable, and for good once it has lacked the memory for the job.
  bool can_upload(JobId job_id) const;
  // The job's uploads count as behind until none is pending.
  void mark_behind(JobId job_id) { jobs_.at(job_id).is_behind = true; }
  bool is_behind(JobId job_id) const;
  // Whether the backup has lacked the memory for a contribution to the fence `id`.
  bool has_refused_upload(const FenceId& id) const;
  // Whether a link has closed since an upload to the fence `id` began, as at the backup's death.
  bool has_lost_link(const FenceId& id) const;

  // Ignores a repeated call.
  void start_upload(const FenceId& id, NodeIndex owner, std::span<const StoredSlice> slices);
  // Offers the started uploads now, and not after a wait for further ones.
  void flush_offers(JobId job_id);
  // An upload that has not started is pending.
  UploadState get_upload_state(const FenceId& id, const IndexSet& owners) const;
  void erase_uploads(const FenceId& id);

  // The fence `id` has succeeded with this backup, and `owner` has contributed to it.
  void request_records(const FenceId& id, NodeIndex owner, Rank rank);
  void request_contribution(const FenceId& id, NodeIndex owner);

 private:
  using UploadKey = std::pair<FenceId, NodeIndex>;  // with the owner
  struct Upload {
    Contribution contribution;
    uint32_t granted_count = 0;  // the most on any link, since the last receipt
    bool is_offered = false;     // on the current link
    bool has_receipt = false;    // from an earlier link
  };
  // `rank` is kAllRanks for a whole contribution.
  struct Request {
    FenceId id;
    Rank rank = 0;
    NodeIndex owner = 0;

    auto operator<=>(const Request&) const = default;
  };
  static constexpr Rank kAllRanks = UINT32_MAX;

  // What this node exchanges with one backup.
  struct Session {
    Session(BackupClient& client, const Job& job, NodeIndex self);

    bool is_waiting() const { return !pending_uploads.empty() || !reply_counts.empty(); }

    std::set<JobId> job_ids;
    std::set<JobId> monitored_job_ids;
    std::map<UploadKey, Upload> pending_uploads;
    std::map<UploadKey, Upload> stored_uploads;  // with a receipt on the current link
    std::map<Request, uint32_t> reply_counts;    // that are outstanding
    std::map<FenceId, wire::BackupRequestT> unsent_requests;
    Timer send_timer;
    Timer offer_timer;
    BackupLink link;
  };
  struct JobState {
    const Job& job;
    const JobStore& store;
    Session& session;
    std::map<FenceId, IndexSet> stored_owners;  // as in Session::stored_uploads
    std::set<FenceId> refused_fences;
    std::set<FenceId> interrupted_fences;
    bool is_behind = false;
  };

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  Session* find_session(LinkId link);
  void handle_grant(Session& session, const wire::BackupGrantT& grant);
  void handle_receipt(Session& session, const wire::BackupReceiptT& receipt);
  void handle_batch(Session& session, const wire::RecordBatchT& batch, const Frame& frame) const;
  void handle_chunk(Session& session, const wire::TransferChunkT& chunk, const Frame& frame) const;
  void handle_miss(Session& session, const wire::BackupMissT& miss) const;
  static void count_reply(Session& session, const Request& request);

  void repeat_frames(Session& session);
  void send_offers(Session& session);
  void add_request(const Request& request);
  static void queue_request(Session& session, const Request& request);
  static void update_behind(JobState& state);

  Scheduler& scheduler_;
  Transport* transport_;
  Callbacks callbacks_;
  Dispatcher<Session&> dispatcher_;
  std::map<uint64_t, Session> sessions_;  // by the backup's incarnation
  std::map<JobId, JobState> jobs_;
};

}  // namespace banyan
