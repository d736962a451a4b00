// A node's links to the backups of its jobs (backup_server.hpp), one per job. A gateway uploads the
// contributions of its group (stream_layout.hpp), so other nodes connect only to read.
//
// A link that closes is dialed again while anything is unanswered, and the new one repeats those
// offers and requests. A backup that makes no progress for kSilenceTimeout is silent. The job's
// uploads fail from then on, and also once the backup has refused a connection or a contribution.
#pragma once

#include <map>

#include "core/base/transport.hpp"
#include "core/job/job_table.hpp"
#include "core/store/fence_id.hpp"
#include "core/transfer/contribution.hpp"
#include "wire/stream_generated.h"

namespace banyan {

enum class UploadState : uint8_t { kPending, kStored, kFailed };

class BackupClient : private LinkHandler {
 public:
  // Outlasts an outage of 3 s and the dials after it.
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(8);

  // None runs inside a call to the BackupClient, and none may remove a job.
  struct Callbacks {
    std::function<void(const FenceId&)> on_upload_ended;
    // A RecordBatch or TransferChunk that answers a request.
    std::function<void(const Frame&)> on_reply;
    std::function<void(JobId)> on_silent;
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
  bool can_upload(JobId job_id) const;
  void disable_uploads(JobId job_id) { sessions_.at(job_id).can_upload = false; }
  // Whether the job has a backup that is not silent.
  bool can_read(JobId job_id) const;

  // Ignores a repeated call.
  void start_upload(const FenceId& id, NodeIndex owner, std::span<const StoredSlice> slices);
  // Offers the started uploads now, and not at the backup's next answer.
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
    uint32_t granted_count = 0;  // the most on any link
    bool is_offered = false;     // on the current link
  };
  // `rank` is kAllRanks for a whole contribution.
  struct Request {
    FenceId id;
    Rank rank = 0;
    NodeIndex owner = 0;

    auto operator<=>(const Request&) const = default;
  };
  static constexpr Rank kAllRanks = UINT32_MAX;

  struct Session {
    Session(Scheduler& scheduler, const Job& job, const JobStore& store)
        : job(job),
          store(store),
          dial_timer(scheduler),
          send_timer(scheduler),
          silence_timer(scheduler) {}

    bool is_waiting() const { return !pending_uploads.empty() || !reply_counts.empty(); }

    const Job& job;
    const JobStore& store;
    LinkId link = 0;
    uint32_t failure_count = 0;  // of links, since the last progress
    bool can_upload = true;
    Duration dial_offset{};  // spreads the nodes' dials
    Duration silence{};      // counted in runs of silence_timer, so a pause of this node adds one
    std::map<UploadKey, Upload> pending_uploads;
    std::map<FenceId, IndexSet> stored_owners;
    std::map<Request, uint32_t> reply_counts;  // that are outstanding
    std::map<FenceId, wire::BackupRequestT> unsent_requests;
    Timer dial_timer;
    Timer send_timer;
    Timer silence_timer;
  };

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void handle_grant(Session& session, const wire::BackupGrantT& grant);
  void handle_receipt(Session& session, const wire::BackupReceiptT& receipt);
  void handle_batch(Session& session, const wire::RecordBatchT& batch, const Frame& frame) const;
  void handle_chunk(Session& session, const wire::TransferChunkT& chunk, const Frame& frame) const;
  static void record_progress(Session& session);
  static void count_reply(Session& session, const Request& request);

  // Precedes the addition of an upload or request.
  void start_waiting(Session& session);
  void check_silence(Session& session);
  void fail_uploads(Session& session) const;
  void schedule_dial(Session& session, Duration delay);
  void dial_backup(Session& session);
  void send_offers(Session& session);
  void add_request(const Request& request);
  void queue_request(Session& session, const Request& request);

  Scheduler& scheduler_;
  Transport* transport_;
  Callbacks callbacks_;
  Dispatcher<Session&> dispatcher_;
  std::map<JobId, Session> sessions_;
  std::map<LinkId, JobId> job_ids_;
};

}  // namespace banyan
