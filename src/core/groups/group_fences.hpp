// A node's side of the fences of groups with ranks of several jobs.
//
//   1. The members of each job pass a fence of that job, which publishes their values within it.
//   2. The group's nodes form a tree. The members' values for other jobs travel to its top, and
//   down
//      to the subtrees with members of another job. So their arrival shows that all have entered.
//   3. Each node confirms that its members are alive, and votes. The root announces the success.
//
// The fence fails once the root announces that a member has ended (remote_jobs.hpp). All nodes see
// that and the success in the same order, so they agree without a further decision. The loss of any
// node of the tree thus fails the fence, and step 2 needs no repair.
#pragma once

#include "core/fence/fence_participant.hpp"
#include "core/groups/remote_jobs.hpp"

namespace banyan {

class GroupFences : private JobObserver {
 public:
  // With kRanksLost it gets the members that are known to have ended.
  using Completion = std::function<void(Status, const GroupMembers& lost_members)>;

  GroupFences(ControlTree& tree, JobTable& job_table, Store& store, FenceParticipant& job_fences,
              RemoteJobs& remote_jobs, FenceParticipant::RankPoller poll_ranks);

  // A rank's nth call with the same `members` and `tag` is part of the nth such fence. `members`
  // contains the caller. After a success, the members of other jobs find `values` in RemoteJobs.
  // `completion` runs once, possibly inline, unless the job is removed first.
  void enter_fence(JobId job_id, Rank rank, const GroupMembers& members, uint64_t tag,
                   std::vector<GroupValue> values, Completion completion);
  size_t get_record_count() const { return rounds_.size() + call_counts_.size(); }

 private:
  enum class Step : uint8_t { kEntering, kAwaitingParent, kConfirming, kVoted, kFailed };
  struct Round {
    explicit Round(Scheduler& scheduler) : retry_timer(scheduler) {}

    GroupMembers members;
    uint64_t tag = 0;
    Step step = Step::kEntering;
    std::map<JobId, std::map<Rank, Completion>> calls;
    std::map<JobId, IndexSet> passed_ranks;  // that have passed their own job's fence
    uint32_t finished_child_count = 0;
    bool has_parent_values = false;
    std::vector<GroupValue> subtree_values;
    std::vector<GroupValue> parent_values;
    std::map<JobId, size_t> added_bytes;  // by both, to the values that each job has of other jobs
    std::map<JobId, IndexSet> nodes;      // of the members; empty until this node's have passed
    Timer retry_timer;
  };
  struct CallCounts {
    GroupMembers members;
    std::map<Rank, uint64_t> by_rank;
  };
  struct TreePosition {
    IndexSet nodes;
    std::optional<NodeIndex> parent;
    std::vector<IndexRange> subtrees;  // each begins with a child
  };

  void on_job_removed(const Job& job) override;
  IndexSet get_entered_ranks(JobId job_id) const override;

  Round* find_round(const VoteKey& key);
  Round& find_or_create_round(const VoteKey& key, const GroupMembers& members, uint64_t tag);
  GroupMembers find_lost_members(JobId job_id, const GroupMembers& members) const;
  void handle_remote_state(JobId job_id, const RemoteJob& remote_job);
  void fail_calls(const VoteKey& key, JobId job_id, Status status,
                  const GroupMembers& lost_members);
  void add_value(Round& round, std::vector<GroupValue>& values, GroupValue value) const;
  void receive_values(const wire::GroupValuesT& message);
  bool have_local_members_passed(Round& round) const;
  TreePosition find_position(const Round& round) const;
  std::optional<JobId> find_full_job(const Round& round);
  void advance_round(const VoteKey& key);
  void send_values(const VoteKey& key, const Round& round, NodeIndex node, bool is_from_parent,
                   const std::vector<const GroupValue*>& values);
  void confirm_round(const VoteKey& key);
  void complete_round(const VoteKey& key);

  ControlTree& tree_;
  JobTable& job_table_;
  Store& store_;
  FenceParticipant& job_fences_;
  RemoteJobs& remote_jobs_;
  FenceParticipant::RankPoller poll_ranks_;
  std::map<VoteKey, Round> rounds_;
  std::map<std::pair<JobId, uint64_t>, CallCounts> call_counts_;  // by job and subject
};

}  // namespace banyan
