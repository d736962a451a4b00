// The root's side of the fence protocol (fence_participant.hpp). It decides each fence once.
//
// Its only record of decided fences is the next sequence number of each participant set. After
// kTrimThreshold new sets or failures it announces a FenceTrim, with which all sets that have no
// open fence move to one common sequence number, so that the root and the nodes can forget them.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "core/control/control_tree.hpp"
#include "core/fence/fence_proposals.hpp"
#include "core/fence/fence_votes.hpp"
#include "core/job/job_table.hpp"
#include "core/stream/demand_estimator.hpp"

namespace banyan {

class FenceCoordinator : private JobObserver {
 public:
  static constexpr uint32_t kTrimThreshold = 256;

  // Receives "fence_N_entered" and "fence_N_completed" for a job's first 4 fences.
  using PhaseHandler = std::function<void(JobId, std::string phase_name)>;
  // Learns that `nodes` have run since `request_time`, when they were asked to confirm. The fence
  // succeeds when it calls `proceed`.
  using ConfirmationHandler = std::function<void(const IndexSet& nodes, TimePoint request_time,
                                                 std::function<void()> proceed)>;

  FenceCoordinator(ControlTree& tree, JobTable& job_table, PhaseHandler report_phase);

  void set_confirmation_handler(ConfirmationHandler handler) { on_confirmed_ = std::move(handler); }
  // On a new root, after the jobs are restored: a trim restarts every undecided fence.
  void restart_fences();

  // The number of participant sets for which the root holds state.
  size_t get_record_count() const;

 private:
  enum class Stage : uint8_t { kEntering, kReserving, kTransferring, kConfirming, kConfirmed };

  struct OpenFence {
    OpenFence(Scheduler& scheduler, const Job& job) : job(job), failure_timer(scheduler) {}

    const Job& job;
    FenceId id;
    IndexSet participants;
    IndexSet nodes;
    Stage stage = Stage::kEntering;
    bool is_known_to_nodes = false;
    uint32_t phase_number = 0;  // 0: its phases are not reported
    FenceFaults faults;
    wire::FenceTransferRequestT transfer_request;  // the last one, with all block_ranges
    bool is_near_limit = false;
    bool is_backup_late = false;
    bool exceeds_some_limit = false;
    std::vector<uint8_t> result;  // of the collective
    TimePoint request_time;       // of the last request, after which the nodes poll their ranks
    Timer failure_timer;
  };
  struct JobState {
    JobState(Scheduler& scheduler, const Job& job) : job(job), trim_timer(scheduler) {}

    const Job& job;
    uint64_t first_sequence = 0;                  // of a set that is not in next_sequences
    std::map<uint64_t, uint64_t> next_sequences;  // by subject
    std::map<uint64_t, OpenFence> open_fences;    // by subject
    uint32_t untrimmed_count = 0;
    uint32_t reported_fence_count = 0;
    Timer trim_timer;
  };

  void on_job_added(const Job& job) override;
  void on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) override;
  void on_job_removed(const Job& job) override;

  void handle_notice(const wire::FenceNoticeT& notice);
  void handle_enter_vote(const FenceId& id, const wire::FenceEnterVoteT& vote);
  void handle_reserve_vote(const FenceId& id);
  void handle_stream_vote(const FenceId& id, const wire::FenceStreamVoteT& vote);
  void handle_uploads(const FenceId& id, bool lacks_backup, bool is_confirmed);
  void handle_transfer_vote(const FenceId& id);
  void handle_confirm_vote(const FenceId& id, const wire::FenceConfirmVoteT& vote);

  // Both return nullptr if the fence is decided or was renumbered.
  OpenFence* find_fence(const FenceId& id);
  OpenFence* find_or_open_fence(const FenceId& id, std::span<const wire::IndexRange> participants);
  void plan_transfer(OpenFence& fence, const wire::FenceEnterVoteT& vote) const;
  void announce_request(OpenFence& fence, const Frame& request);
  void request_transfer(OpenFence& fence);
  void request_confirmation(OpenFence& fence, wire::FenceConfirmRequestT request = {});
  // Acts on the fence's faults and stage. It may decide, and so destroy, the fence.
  void advance_fence(OpenFence& fence);
  void end_confirmation(OpenFence& fence);
  void decide_fence(OpenFence& fence);
  void trim_records(JobState& state);

  ControlTree& tree_;
  PhaseHandler report_phase_;
  FenceProposer proposer_;
  DemandEstimator demand_estimator_;
  ConfirmationHandler on_confirmed_;
  std::map<JobId, JobState> jobs_;
  TimePoint failover_end_time_ = TimePoint::min();
};

}  // namespace banyan
