// The root's side of the ballots of a resident tree (ballot.hpp), and the root's own lease.
//
// An election needs more than half of the live nodes. A view and the lease need at least half of
// the previous view's: such a quorum still meets every electing majority, and a tie goes to the
// side that has the root.
#pragma once

#include "core/membership/lease.hpp"
#include "core/membership/watcher.hpp"

namespace banyan::membership {

class Proposer {
 public:
  struct Callbacks {
    // A quorum has accepted these deaths. A candidate's first call, which may name none, elects it.
    std::function<void(const IndexSet& dead_nodes)> on_accepted;
    // May destroy the Proposer.
    std::function<void()> on_lease_expired;
  };

  // Starts the election, except in term 0.
  Proposer(const Context& context, Watcher& watcher, Callbacks callbacks);

  bool is_elected() const { return is_elected_; }
  // Whether the pre-vote is open and has a voter.
  bool has_pre_vote() const;
  // Whether this root is elected and `nodes` are a quorum of the current view.
  bool is_quorum(const IndexSet& nodes) const;
  // Extends the root's lease, and returns true, if is_quorum(reached_nodes).
  bool renew_lease(const IndexSet& reached_nodes, TimePoint deadline);
  // Returns false, and proposes nothing, while a ballot is open.
  bool propose_deaths(const IndexSet& nodes);
  const IndexSet& get_proposed_dead_nodes() const { return proposal_.proposed_dead_nodes; }
  // The Watcher's tally may have changed.
  void schedule_count();

 private:
  void count_votes();
  void open_next_ballot(IndexSet committed_dead_nodes, IndexSet proposed_dead_nodes);
  // Compares the live voters with the other live nodes.
  std::strong_ordering compare_sides(const IndexSet& voters, const IndexSet& dead_nodes) const;

  const Context& context_;
  Watcher& watcher_;
  std::function<void(const IndexSet&)> on_accepted_;
  bool is_elected_;
  bool is_ballot_open_;
  Proposal proposal_;
  Lease lease_;
  Timer count_timer_;
};

}  // namespace banyan::membership
