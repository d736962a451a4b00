// The votes of a resident tree, in which the nodes are the acceptors of Paxos. A ballot number has
// the root's term in its upper half, and in its lower half the step:
//
//   0    pre-vote  the voter has lost its root; binds nobody, so a lone candidate disturbs nothing
//   1    promise   the voter follows no lower term from now on, and tells what it has accepted
//   2... accept    the voter has accepted this dead set; one ballot per view that has deaths
#pragma once

#include "core/topology/view.hpp"
#include "wire/membership_generated.h"

namespace banyan::membership {

enum class BallotKind : uint8_t { kPreVote, kPromise, kAccept };

BallotKind get_ballot_kind(uint64_t ballot);

struct Proposal {
  uint64_t ballot = 0;
  // The dead set of a view that a root has published.
  IndexSet committed_dead_nodes;
  // The further deaths that `ballot` proposes.
  IndexSet proposed_dead_nodes;

  static Proposal from_wire(const wire::MembershipProposalT& message);
  std::unique_ptr<wire::MembershipProposalT> to_wire() const;
  IndexSet get_dead_nodes() const { return committed_dead_nodes | proposed_dead_nodes; }
  // Keeps the newer committed set, and the proposed set of the higher ballot.
  void merge_proposal(const Proposal& other);
};

// The votes for one ballot that a process knows of. It only grows.
struct Tally {
  uint64_t ballot = 0;
  IndexSet voters;
  // Merged over the voters.
  Proposal accepted;

  static Tally from_wire(const wire::MembershipTallyT& message);
  std::unique_ptr<wire::MembershipTallyT> to_wire() const;
  // Ignores another ballot's tally. Returns whether there is a new voter.
  bool merge_tally(const Tally& other);
};

}  // namespace banyan::membership
