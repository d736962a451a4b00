// Votes, aggregated up the control tree.
//
// A ballot is named by a VoteKey and the vote's frame type. A node forwards one merged vote once
// every live voter in its subtree has voted, and the root's handler runs once all live voters have.
// A voter keeps its vote until it retires it. On a view change all partial results are discarded
// and the kept votes are sent again, so the root's handler may run more than once for one ballot,
// and dead voters are left out of it.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "core/mesh/mesh.hpp"

namespace banyan {

struct VoteKey {
  JobId job_id = 0;
  uint64_t subject = 0;
  uint64_t sequence = 0;

  auto operator<=>(const VoteKey&) const = default;
};

enum class VoteLifetime : uint8_t {
  kUntilRetired,
  kCurrentTerm,  // the voter must cast it again for a new root
};

class Reducer {
 public:
  explicit Reducer(Mesh& mesh);

  // Registers merge(Message& total, const Message& vote), on every node and the root. Votes merge
  // in any order. Without a merge function any one vote stands for all.
  template <typename Message, typename Merge>
  void set_merge_function(Merge merge) {
    merge_functions_[kFrameType<typename Message::TableType>] =
        [merge](const std::vector<Frame>& votes) {
          Message total = unpack_header<Message>(votes.front()).value_or(Message{});
          for (size_t index = 1; index < votes.size(); ++index) {
            if (const auto vote = unpack_header<Message>(votes[index])) merge(total, *vote);
          }
          return make_frame(total);
        };
  }

  // `voters` contains this node and is the same on every voter. A repeated vote is ignored.
  void cast_vote(const VoteKey& key, const IndexSet& voters, Frame vote,
                 VoteLifetime lifetime = VoteLifetime::kUntilRetired);
  // Forgets the ballots of every type under `key`. Call it once the root's decision has arrived.
  void retire_votes(const VoteKey& key);
  // The same for one type, if votes of other types may overtake the decision.
  void retire_vote(const VoteKey& key, uint32_t frame_type);
  void retire_votes_if(const std::function<bool(const VoteKey&)>& is_retired);
  void retire_job(JobId job_id);
  size_t get_ballot_count() const { return own_votes_.size() + ballots_.size(); }

  // On the root: handlers of completed ballots.
  Dispatcher<const VoteKey&>& get_dispatcher() { return dispatcher_; }
  // On a new root: completed ballots wait from the first call until the second.
  void hold_ballots() { held_ballots_.emplace(); }
  void release_ballots();

 private:
  using BallotId = std::pair<VoteKey, uint32_t>;
  struct OwnVote {
    IndexSet voters;
    Frame frame;
    VoteLifetime lifetime;
  };
  struct Ballot {
    std::set<NodeIndex> pending_senders;
    std::vector<Frame> votes;
  };

  void add_vote(NodeIndex sender, const VoteKey& key, const IndexSet& voters, Frame vote);
  std::set<NodeIndex> get_expected_senders(const IndexSet& voters) const;
  void resend_votes();

  Mesh& mesh_;
  std::map<BallotId, OwnVote> own_votes_;
  std::map<BallotId, Ballot> ballots_;
  std::optional<std::map<BallotId, Frame>> held_ballots_;
  std::unordered_map<uint32_t, std::function<Frame(const std::vector<Frame>&)>> merge_functions_;
  Dispatcher<const VoteKey&> dispatcher_;
};

}  // namespace banyan
