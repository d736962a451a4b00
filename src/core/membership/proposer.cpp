#include "core/membership/proposer.hpp"

namespace banyan::membership {

Proposer::Proposer(const Context& context, Watcher& watcher, Callbacks callbacks)
    : context_(context),
      watcher_(watcher),
      on_accepted_(std::move(callbacks.on_accepted)),
      is_elected_(context.view.get_term() == 0),
      is_ballot_open_(!is_elected_),
      proposal_{.ballot =
                    is_elected_ ? static_cast<uint64_t>(BallotKind::kPromise) : context.view.epoch},
      lease_(context.scheduler, kElectionTimeout, std::move(callbacks.on_lease_expired)),
      count_timer_(context.scheduler) {
  if (is_ballot_open_) watcher.open_ballot(proposal_);
}

std::strong_ordering Proposer::compare_sides(const IndexSet& voters,
                                             const IndexSet& dead_nodes) const {
  return banyan::compare_sides(voters, context_.table->get_node_count(), dead_nodes);
}

bool Proposer::has_pre_vote() const {
  return get_ballot_kind(proposal_.ballot) == BallotKind::kPreVote &&
         !watcher_.get_tally().voters.empty();
}

bool Proposer::is_quorum(const IndexSet& nodes) const {
  return is_elected_ && std::is_gteq(compare_sides(nodes, context_.view.dead_nodes));
}

bool Proposer::renew_lease(const IndexSet& reached_nodes, TimePoint deadline) {
  return is_quorum(reached_nodes) && lease_.accept_grant(deadline);
}

bool Proposer::propose_deaths(const IndexSet& nodes) {
  if (is_ballot_open_) return false;
  open_next_ballot(context_.view.dead_nodes, nodes);
  return true;
}

void Proposer::open_next_ballot(IndexSet committed_dead_nodes, IndexSet proposed_dead_nodes) {
  proposal_ = {proposal_.ballot + 1, std::move(committed_dead_nodes),
               std::move(proposed_dead_nodes)};
  is_ballot_open_ = true;
  watcher_.open_ballot(proposal_);
  watcher_.repeat_round();
}

void Proposer::schedule_count() {
  if (is_ballot_open_) count_timer_.start_unless_pending({}, [this] { count_votes(); });
}

void Proposer::count_votes() {
  const Tally& tally = watcher_.get_tally();
  if (get_ballot_kind(proposal_.ballot) == BallotKind::kAccept) {
    if (std::is_lt(compare_sides(tally.voters, proposal_.committed_dead_nodes))) return;
    is_ballot_open_ = false;
    is_elected_ = true;
    on_accepted_(proposal_.get_dead_nodes());
    return;
  }
  // An earlier root may have published the newest accepted proposal, so it is proposed again, and
  // the voters must be a majority with and without it.
  const auto& [ballot, committed_nodes, proposed_nodes] = tally.accepted;
  if (std::is_gt(compare_sides(tally.voters, committed_nodes)) &&
      std::is_gt(compare_sides(tally.voters, committed_nodes | proposed_nodes))) {
    open_next_ballot(committed_nodes, proposed_nodes);
  }
}

}  // namespace banyan::membership
