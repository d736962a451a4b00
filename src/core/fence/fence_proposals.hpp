// Commits a fence's success among its job's own nodes, so that in a resident tree the fence neither
// waits for the replicated log nor causes work on other nodes.
//
//   FenceProposal (down)  FenceProposalVote (vote)  every live node of the job stores the decision
//   FenceDecision (down)                            it enters the log only if a later commit occurs
//
// If any rank has seen the success, each live node of the job therefore has it. A new root asks any
// one of them, and announces that node's proposal before it restarts the job's undecided fences.
// Nodes ignore it if the log had another decision, or a restart, for that fence.
//
// A failure cannot wait for silent nodes, so the log commits it. The log also commits a fence on
// some of the job's nodes, except on a single one, which has nobody to disagree with.
#pragma once

#include <map>

#include "core/control/control_tree.hpp"
#include "core/job/job_table.hpp"
#include "core/store/fence_id.hpp"
#include "wire/fence_generated.h"

namespace banyan {

// The root's side.
class FenceProposer : private JobObserver {
 public:
  // `on_stored` runs when announce_decision can succeed for a fence for which it has failed.
  FenceProposer(ControlTree& tree, JobTable& job_table,
                std::function<void(const FenceId&)> on_stored);

  // Announces `decision` to `nodes`. Returns false instead while they are storing its proposal;
  // until it returns true, the caller may change the decision to a failure.
  bool announce_decision(const IndexSet& nodes, const wire::FenceDecisionT& decision);
  // On a new root. `on_recovered`, which may run inline, must restart the job's fences.
  void recover_decision(JobId job_id, std::function<void()> on_recovered);
  bool is_recovering(JobId job_id) const { return bool{jobs_.at(job_id).on_recovered}; }

 private:
  enum class Stage : uint8_t { kNone, kProposed, kStored, kAnnounced };

  // A node keeps one proposal per job. The next one may replace it once every node has handled its
  // decision, which the next fence of the same set shows, or once that decision is in the log.
  struct JobState {
    IndexSet nodes;
    Stage stage = Stage::kNone;
    FenceId proposed_id;
    std::function<void()> on_recovered;
  };

  void on_job_added(const Job& job) override { jobs_[job.id].nodes = job.map.get_all_nodes(); }
  void on_job_removed(const Job& job) override { jobs_.erase(job.id); }
  std::optional<Durability> select_durability(const IndexSet& nodes,
                                              const wire::FenceDecisionT& decision);
  void handle_answer(JobId job_id, const Bytes& proposal);

  ControlTree& tree_;
  std::map<JobId, JobState> jobs_;
};

// A node's side.
class FenceProposalStore : private JobObserver {
 public:
  FenceProposalStore(ControlTree& tree, JobTable& job_table);

 private:
  void on_job_removed(const Job& job) override { proposals_.erase(job.id); }
  void send_answer(JobId job_id, Bytes proposal);

  Mesh& mesh_;
  std::map<JobId, Bytes> proposals_;
};

}  // namespace banyan
