// A node's side of the fence protocol. A fence is named by job, participant set, RankInterface and
// sequence number. Fences of one set, interface and tag run in order, and all others concurrently.
//
//   up    FenceEnterVote        the local participants have entered; carries small blocks
//   down  FenceTransferRequest  only if the blocks do not fit in the votes (BlockExchange)
//   up    FenceReserveVote      only near a store limit: the blocks fit, and a second request
//                               moves them. A refused fence then leaves none in other stores
//   up    FenceTransferVote     the node holds every block
//      or FenceStreamVote       it holds its copies, and the backup has its blocks. If an upload
//                               has failed, a second request makes the fence collect
//   down  FenceCollectRequest   only if an upload is late: the nodes also collect the table
//   up    FenceBackupVote       the uploads have ended. FenceTransferVote may come first
//   down  FenceConfirmRequest   carries the small blocks
//   up    FenceConfirmVote      after a poll of the local ranks; names those that are lost
//   down  FenceDecision         success makes the blocks visible
//
// FenceStreamVote and FenceBackupVote follow a poll too. If such a ballot is quick and finds no
// fault, the decision follows it at once.
//
// A fence that is slow or has a fault may never complete a ballot, so a node sends a FenceNotice.
// The root answers with FenceOpened, from which nodes where no rank has entered learn of the fence.
// Any fault takes the fence straight to the confirm round. Lost ranks fail all of the set's entered
// fences with one decision.
#pragma once

#include <unordered_map>

#include "core/fence/entry_queue.hpp"
#include "core/fence/fence_proposals.hpp"
#include "core/fence/fence_round.hpp"

namespace banyan {

inline constexpr uint32_t kMaxPendingFencesPerRank = 1024;

class FenceParticipant : private JobObserver {
 public:
  // Reports each local rank in `ranks` that has terminated to the JobTable. Returns false if
  // another one is terminating, so that a later call will report it.
  using RankPoller = std::function<bool(JobId job_id, const IndexSet& ranks)>;

  // Without backup_transport no job has a backup.
  FenceParticipant(ControlTree& tree, JobTable& job_table, Store& store, RankPoller poll_ranks,
                   Transport* backup_transport);

  // `completion` runs once, possibly inline and also if `rank` has ended meanwhile, unless the job
  // is removed first. Its status is kInvalidArgument if `participants` lacks `rank` or has a rank
  // outside the job.
  void enter_fence(JobId job_id, Rank rank, const IndexSet& participants,
                   FenceCompletion completion, RankInterface interface = RankInterface::kLibbanyan,
                   uint64_t tag = 0);
  // Like enter_fence. If the participants' `call` differs, all complete with kInvalidArgument.
  void enter_collective(JobId job_id, Rank rank, const IndexSet& participants,
                        const wire::CollectiveCall& call, ByteSpan input,
                        CollectiveCompletion completion,
                        RankInterface interface = RankInterface::kLibbanyan, uint64_t tag = 0);
  // The fences of this set that local ranks have entered get kRanksLost on all nodes, unless they
  // are already confirmed. No completion runs inline.
  void fail_pending_fences(JobId job_id, const IndexSet& participants, RankInterface interface,
                           uint64_t tag);
  // Whether `rank` has kMaxPendingFencesPerRank, so that another would get kLimitExceeded.
  bool has_max_pending_fences(JobId job_id, Rank rank) {
    JobState* state = find_job_state(job_id);
    return state != nullptr && state->pending_counts[rank] == kMaxPendingFencesPerRank;
  }
  // Brings the records of a stale rank (StoreReader::is_stale) up to date. `completion` runs once,
  // never inline, unless the job is removed first. It gets the records that bypass the store.
  // For kLibbanyan, the rank may stay stale for the records of other interfaces.
  void fetch_rank(JobId job_id, Rank reader, Rank owner, FetchCompletion completion,
                  RankInterface interface = RankInterface::kPmi) {
    streams_.fetch_rank(job_id, reader, owner, std::move(completion), interface);
  }
  // A hint that local ranks will get the records of `ranks`.
  void prefetch_ranks(JobId job_id, const IndexSet& ranks) {
    streams_.prefetch_ranks(job_id, ranks);
  }
  // A local rank has initialized MPI, so any death ends the job, and its streams need no
  // backup. Has no effect after require_tables.
  void skip_background(JobId job_id) { streams_.skip_background(job_id); }
  // A local rank has initialized libbanyan, and so may outlive a death after MPI_Finalize. Undoes
  // skip_background, and pulls the tables of the job's streams that have no backup.
  void require_tables(JobId job_id) {
    if (const JobState* state = find_job_state(job_id)) streams_.require_tables(state->job);
  }
  // Every fence that this node enters from now on collects its data, whatever --fence-data says.
  void disable_streaming(JobId job_id);
  // While a job is being prepared, some of its nodes may not have added it, and drop its frames. So
  // its fences collect, and send blocks only once the root requests them.
  void set_preparing(JobId job_id, bool is_preparing) {
    if (JobState* state = find_job_state(job_id)) state->is_preparing = is_preparing;
  }
  // Only for `banyan status`: these local ranks count as having entered the next fence of all
  // ranks, because they wait for the other local ranks before they enter it.
  void set_waiting_ranks(JobId job_id, const IndexSet& ranks);
  // The local ranks that wait in a fence.
  IndexSet get_entered_ranks(JobId job_id) const override;

  // The number of participant sets and transfers for which this node holds state.
  size_t get_record_count() const;

 private:
  struct SetState {
    SetState(const Job& job, const IndexSet& participants, RankInterface interface,
             const FenceId& id);

    IndexSet participants;
    RankInterface interface;
    IndexSet nodes;
    FenceId id;  // of the current fence
    EntryQueue queue;
    bool has_lost_ranks = false;        // so every later fence fails too
    bool is_abandoned = false;          // by fail_pending_fences
    std::unique_ptr<FenceRound> round;  // null until this node learns of the current fence
  };
  struct JobState {
    const Job& job;
    JobStore& store;
    uint64_t first_sequence = 0;  // of a set that has no state
    bool allows_streaming = may_stream(job);
    bool is_preparing = false;
    bool has_opened_channels = false;
    std::map<uint64_t, SetState> sets;  // by subject
    std::unordered_map<Rank, uint32_t> pending_counts;
    IndexSet waiting_ranks;
    uint64_t entry_count = 0;
  };

  void on_job_added(const Job& job) override;
  void on_local_rank_ended(const Job& job, Rank rank) override;
  void on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) override;
  void on_store_released(const Job& job) override { on_job_removed(job); }
  void on_job_removed(const Job& job) override;

  void add_announcement_handlers();
  void add_status_handler();
  void report_status(uint64_t query_id);
  void handle_opened(const wire::FenceOpenedT& opened);
  void handle_confirm_request(const wire::FenceConfirmRequestT& request);
  // As find_open_set, after a poll of the local participants.
  SetState* poll_open_set(const FenceId& id);
  void confirm_fence(const FenceId& id);
  void handle_decision(const wire::FenceDecisionT& decision);
  // The fence of `reported_entries` has returned kLimitExceeded. That excuses the lost puts only in
  // the fences that their ranks entered later.
  static void mark_reported_puts(JobState& state,
                                 const std::vector<EntryQueue::Entry>& reported_entries);
  void handle_trim(const wire::FenceTrimT& trim);
  void handle_transfer_state(const FenceId& id);
  void check_transfer(const FenceId& id);
  void handle_backup_state(JobId job_id);
  void handle_contribution(const FenceId& id, NodeIndex owner);
  void resend_notices();

  JobState* find_job_state(JobId job_id);
  // Returns nullptr unless `id` is the current fence of its set and has a round.
  SetState* find_open_set(const FenceId& id);
  bool is_retired(const FenceId& id);
  static SetState& find_or_create_set(JobState& state, const IndexSet& participants,
                                      uint64_t subject);
  bool can_stream(const JobState& state, const SetState& set);
  static FenceFaults find_faults(const Job& job, const SetState& set);
  void open_round(JobState& state, SetState& set);
  void advance_set(JobState& state, SetState& set);
  void report_faults(const Job& job);

  ControlTree& tree_;
  Store& store_;
  RankPoller poll_ranks_;
  NoticeRelay notice_relay_;
  FenceProposalStore proposals_;
  BlockExchange exchange_;
  BackupClient backup_;
  StreamTable streams_;
  std::map<JobId, JobState> jobs_;
};

}  // namespace banyan
