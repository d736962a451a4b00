#include "core/membership/ballot.hpp"

#include <algorithm>

namespace banyan::membership {

BallotKind get_ballot_kind(uint64_t ballot) {
  const uint64_t step = ballot - get_first_epoch(get_epoch_term(ballot));
  return static_cast<BallotKind>(std::min(step, static_cast<uint64_t>(BallotKind::kAccept)));
}

Proposal Proposal::from_wire(const wire::MembershipProposalT& message) {
  return {message.ballot, IndexSet::from_wire(message.committed_dead_nodes),
          IndexSet::from_wire(message.proposed_dead_nodes)};
}

std::unique_ptr<wire::MembershipProposalT> Proposal::to_wire() const {
  auto message = std::make_unique<wire::MembershipProposalT>();
  message->ballot = ballot;
  message->committed_dead_nodes = committed_dead_nodes.to_wire();
  message->proposed_dead_nodes = proposed_dead_nodes.to_wire();
  return message;
}

void Proposal::merge_proposal(const Proposal& other) {
  committed_dead_nodes |= other.committed_dead_nodes;
  if (other.ballot <= ballot) return;
  ballot = other.ballot;
  proposed_dead_nodes = other.proposed_dead_nodes;
}

Tally Tally::from_wire(const wire::MembershipTallyT& message) {
  return {message.ballot, IndexSet::from_wire(message.voters),
          Proposal::from_wire(*message.accepted)};
}

std::unique_ptr<wire::MembershipTallyT> Tally::to_wire() const {
  auto message = std::make_unique<wire::MembershipTallyT>();
  message->ballot = ballot;
  message->voters = voters.to_wire();
  message->accepted = accepted.to_wire();
  return message;
}

bool Tally::merge_tally(const Tally& other) {
  if (other.ballot != ballot || voters.contains(other.voters)) return false;
  voters |= other.voters;
  accepted.merge_proposal(other.accepted);
  return true;
}

}  // namespace banyan::membership
