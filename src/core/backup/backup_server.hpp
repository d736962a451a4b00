// The one complete copy of the streamed tables of a launcher's jobs. It runs in a process of its
// own on the launcher's host, which those jobs cannot outlive, and decides nothing.
//
//   node -> backup  BackupOffer    a contribution to a fence, which the node holds
//   backup -> node  BackupGrant    the slices that fit the window of all uploads (UploadWindow)
//   node -> backup  TransferChunk  those slices
//   backup -> node  BackupReceipt  the contribution is stored, or exceeds the memory limit
//   node -> backup  BackupRequest  answered by RecordBatch frames for ranks, and by TransferChunk
//                                  frames for whole contributions, within a window (ReplyQueue)
//   backup -> node  BackupMiss     the answer for contributions that it lacks
//
// Every request is idempotent. Several holders may offer a contribution. One link at a time gets
// its grants, and another takes over if that stalls.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "core/backup/reply_queue.hpp"
#include "core/backup/upload_window.hpp"
#include "core/base/transport.hpp"
#include "core/store/fence_id.hpp"
#include "core/transfer/contribution.hpp"
#include "wire/stream_generated.h"

namespace banyan {

class BackupServer : private LinkHandler {
 public:
  // Becomes the handler of `transport`. limit_bytes applies to the sum of the jobs' tables.
  BackupServer(Scheduler& scheduler, Transport& transport, SegmentFactory create_segment,
               size_t limit_bytes);
  BackupServer(const BackupServer&) = delete;
  BackupServer& operator=(const BackupServer&) = delete;
  ~BackupServer() override { transport_.set_handler(nullptr); }

  // Lets a segment allocate byte_count bytes for the next job of rank_count ranks. The first touch
  // of a table's memory can take longer than its upload.
  void preallocate_store(uint32_t rank_count, size_t byte_count);
  size_t get_stored_bytes() const { return budget_->reserved_bytes; }

 private:
  struct JobBackup {
    std::unique_ptr<JobStore> store;  // null if its segment could not be created
    std::map<FenceId, NodeMap<Contribution>> contributions;
    size_t expected_bytes = 0;  // offered, and not yet received
    size_t charged_bytes = 0;   // the most that the store may have allocated
  };
  struct UploadKey {
    LinkId link = 0;
    FenceId id;
    NodeIndex owner = 0;

    auto operator<=>(const UploadKey&) const = default;
  };

  struct Upload {
    uint32_t granted_count = 0;   // of slices
    uint32_t grant_interval = 0;  // of the window, at the last grant
  };

  struct Source {
    LinkId link = 0;
    uint32_t progress_interval = 0;  // of the window, at the last grant or slice
  };

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  // Returns nullptr if the segment cannot be created.
  std::unique_ptr<JobStore> create_store(uint32_t rank_count);
  void drop_spare_store();
  void handle_offer(LinkId link, const wire::BackupOfferT& offer);
  void queue_upload(const UploadKey& key);
  void handle_chunk(LinkId link, const wire::TransferChunkT& chunk, const Frame& frame);
  // Charges the job for expected_bytes beside what it stores. Returns false at the limit.
  bool charge_job(JobBackup& job, size_t expected_bytes);
  void build_replies(LinkId link, const wire::BackupRequestT& request, std::deque<Frame>& frames);
  void handle_release(JobId job_id);
  void end_upload(const UploadKey& key, bool is_stored);
  void send_receipts(LinkId link);
  void grant_slices();
  // Returns false while another link delivers the contribution.
  bool claim_contribution(const UploadKey& key);
  // Returns the number of bytes that it has granted.
  size_t send_grant(const UploadKey& key);
  // Shows the nodes whose uploads are queued that the backup is not silent.
  void send_empty_grants();
  void update_window();

  Transport& transport_;
  SegmentFactory create_segment_;
  std::shared_ptr<StoreBudget> budget_;
  size_t charged_bytes_ = 0;  // of all jobs and the spare store; at most the limit
  Dispatcher<LinkId> dispatcher_;
  ReplyQueue reply_queue_;
  std::map<JobId, JobBackup> jobs_;
  std::set<JobId> released_jobs_;
  std::map<UploadKey, Upload> uploads_;
  std::map<LinkId, std::vector<wire::BackupReceiptT>> unsent_receipts_;
  // The uploads that may have slices that are not granted. A link's later offers join its first.
  std::map<LinkId, std::list<UploadKey>> queued_uploads_;
  std::deque<LinkId> queued_links_;  // in the order of service; may have closed
  std::map<std::pair<FenceId, NodeIndex>, Source> sources_;  // by fence and owner
  std::vector<UploadKey> deferred_uploads_;  // for another source, until the next interval
  UploadWindow window_;
  Timer window_timer_;
  JobBackup spare_;  // of preallocate_store
  uint32_t spare_rank_count_ = 0;
  Timer spare_timer_;
};

}  // namespace banyan
