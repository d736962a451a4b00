#pragma once

#include "core/control/control_tree.hpp"
#include "core/fence/entry_queue.hpp"
#include "core/fence/notice_relay.hpp"
#include "core/store/preallocator.hpp"
#include "core/stream/stream_table.hpp"

namespace banyan {

// One node's votes, notices and data for one undecided fence.
class FenceRound {
 public:
  struct Services {
    ControlTree& tree;
    NoticeRelay& notice_relay;
    BlockExchange& exchange;
    StreamTable& streams;
    BackupClient& backup;
    JobStore& store;
    const Job& job;
  };

  // `participants`, `nodes` and `queue` must outlive the round.
  FenceRound(Services services, const FenceId& id, const IndexSet& participants,
             const IndexSet& nodes, const EntryQueue& queue);
  ~FenceRound() {
    if (!keeps_uploads_) services_.backup.erase_uploads(id_);
  }

  // Every local participant has entered. Repeated calls are ignored.
  void cast_enter_vote(bool can_stream, bool is_job_preparing);
  // Tells the root, unless `faults` is empty or the root needs no further notice.
  void report_faults(const FenceFaults& faults);
  // Does nothing if the root needs no notice.
  void send_notice();
  void mark_known_to_root();
  void handle_transfer_request(const wire::FenceTransferRequestT& request);
  void handle_collect_request(const wire::FenceCollectRequestT& request);
  // Does nothing unless this node holds the contribution, and is to upload it to the backup.
  void upload_contribution(NodeIndex owner);
  void check_transfer();
  void handle_confirm_request(const wire::FenceConfirmRequestT& request);
  bool has_faults() const { return !faults_.empty(); }
  // Runs `task` after a short interval, unless the round ends first.
  void schedule_retry(std::function<void()> task);
  // `are_exits_reported` is the result of a FenceParticipant::RankPoller.
  void record_poll(bool are_exits_reported) { are_exits_reported_ = are_exits_reported; }
  // Whether a confirmation has nothing to wait for. Starts the pulls that it needs.
  bool can_confirm() const;
  void cast_confirm_vote();
  // The fence has succeeded.
  void publish_blocks();
  // The fence has exceeded a store limit. Its blocks would make every later one fail too.
  void abandon_blocks() { services_.store.abandon_blocks(own_slices_); }
  // The fence has failed, for any reason. The other nodes' blocks no longer count against the
  // limit.
  void discard_blocks();

 private:
  // Reports the fault if it returns false. May be repeated.
  bool reserve_table(const wire::FenceTransferRequestT& request);
  void start_stream(const wire::FenceTransferRequestT& request);
  void start_uploads(const IndexSet& owners);
  void cast_stream_votes(const FenceStream& stream);
  bool has_lost_puts() const;
  void start_race();
  size_t get_max_unreserved_bytes() const;
  void start_collection(const wire::FenceTransferRequestT& request);
  // The versions of the blocks in own_slices_.
  IndexSet get_own_versions() const;
  // streamed_owners includes every owner of a stream, and is empty if the fence cannot stream.
  void start_transfer(const IndexSet& streamed_owners);
  // Skips those that it has requested before.
  void pull_copies(const IndexSet& owners);
  // The blocks that have not begun to arrive, up to the store's limit. Assumes that every node
  // contributes as much as this one.
  size_t estimate_unallocated_bytes() const;
  size_t count_max_missing_bytes(const wire::TableSize& table_size) const;
  size_t estimate_missing_bytes(const wire::TableSize& table_size) const;

  Services services_;
  FenceId id_;
  const IndexSet& participants_;
  const IndexSet& nodes_;
  const EntryQueue& queue_;
  std::vector<StoredSlice> own_slices_;
  std::vector<wire::BlockSlice> inline_slices_;
  IndexSet uploaded_owners_;  // whose contributions this node uploads
  IndexSet started_owners_;   // whose uploads have started
  IndexSet pulled_owners_;
  FenceFaults faults_;
  Duration min_backup_timeout_{};  // zero if no collection may race with the uploads
  bool has_entered_ = false;
  bool has_contributed_ = false;
  bool has_pulled_copies_ = false;
  bool is_transfer_requested_ = false;
  bool is_awaiting_backup_ = false;  // the root has all copies' votes, and lacks some uploads
  bool is_racing_backup_ = false;    // the table is collected beside the uploads
  bool keeps_uploads_ = false;       // the stream has succeeded, and may have to repeat them
  bool are_exits_reported_ = false;  // at the last poll
  bool has_confirmed_ = false;
  bool is_known_to_root_ = false;
  Timer notice_timer_;
  Timer retry_timer_;
  Timer backup_timer_;
  Preallocator preallocator_;
};

}  // namespace banyan
