#include "core/failover/election.hpp"

#include "core/base/invariant.hpp"

namespace banyan::failover {

using namespace membership;

Election::Election(const Context& context, Heartbeat& state) : context_(context), state_(state) {
  check_invariant(context.table->is_resident(), "only a resident tree holds elections");
  state.phase = Phase::kPreVote;
  newest_heartbeat_.answers.raise_nodes(context.get_live_nodes(), 0);
}

bool Election::is_majority(const IndexSet& voters, const IndexSet& dead_nodes) const {
  return std::is_gt(compare_sides(voters, context_.get_node_count(), dead_nodes));
}

bool Election::count_votes(const Bytes& accepted_heartbeat) {
  if (state_.phase == Phase::kPreVote) {
    // An old pre-vote says nothing: the node may have heard the root since.
    const IndexSet voters = state_.answers.find_nodes_since(state_.get_cutoff(kBypassTimeout));
    if (!is_majority(voters, state_.view.dead_nodes)) return false;
    state_.phase = Phase::kVote;
    state_.answers = {};
    return true;
  }
  const auto frame = decode_frame(accepted_heartbeat);
  auto heartbeat =
      frame ? Heartbeat::from_frame(*frame, {0, context_.get_node_count()}) : std::nullopt;
  if (heartbeat && heartbeat->get_position() > newest_heartbeat_.get_position()) {
    newest_heartbeat_ = std::move(*heartbeat);
  }
  return adopt_state(state_.answers.find_nodes_since(0));
}

// The previous root may or may not have published its proposal, and its later commits had the
// quorum of the one membership or of the other. The voters must be a majority of both.
bool Election::adopt_state(const IndexSet& voters) {
  View view = state_.view;
  view.dead_nodes |= newest_heartbeat_.view.dead_nodes;
  view.bypassed_nodes = newest_heartbeat_.view.bypassed_nodes - view.dead_nodes;
  if (!is_majority(voters, view.dead_nodes) ||
      !is_majority(voters, view.dead_nodes | newest_heartbeat_.proposed_dead_nodes)) {
    return false;
  }
  state_ = std::move(newest_heartbeat_);
  state_.phase = Phase::kElected;
  state_.committed_sequence = 0;
  state_.proposed_dead_nodes =
      (state_.proposed_dead_nodes & context_.get_live_nodes()) - view.dead_nodes;
  state_.view = view;
  state_.deferrals.raise_nodes(voters, state_.sequence);
  const Term term = view.get_term();
  log_event(context_.scheduler, "root_elected", IndexSet::from_indexes({get_host_node(term)}),
            "hosts the root of term {:x}, which continues from round {} with {} votes", term,
            get_round(state_.sequence), voters.size());
  return true;
}

}  // namespace banyan::failover
