#include "core/failover/election.hpp"

#include "core/base/invariant.hpp"

namespace banyan::failover {

using namespace membership;

Election::Election(const Context& context, Heartbeat& state) : context_(context), state_(state) {
  check_invariant(context.table->is_resident(), "only a resident tree holds elections");
  state.phase = Phase::kPreVote;
  newest_heartbeat_.answers.raise_nodes(context.get_live_nodes(), 0);
}

bool Election::is_majority(const IndexSet& voters, const Joins& joins,
                           const IndexSet& dead_nodes) const {
  return std::is_gt(compare_sides(voters, joins.get_voter_end(*context_.table), dead_nodes));
}

// Its host had every node before any was proposed for promotion, so it was started before that.
bool Election::is_outdated() const {
  const Joins& joins = newest_heartbeat_.proposed_joins ? *newest_heartbeat_.proposed_joins
                                                        : newest_heartbeat_.view.joins;
  return !joins.can_extend_table(*context_.table) ||
         !newest_heartbeat_.view.joins.can_extend_table(*context_.table);
}

bool Election::count_votes(const Bytes& accepted_heartbeat) {
  if (state_.phase == Phase::kPreVote) {
    // An old pre-vote says nothing: the node may have heard the root since.
    const IndexSet voters = state_.answers.find_nodes_since(state_.get_cutoff(kBypassTimeout));
    if (!is_majority(voters, state_.view.joins, state_.view.dead_nodes)) return false;
    state_.phase = Phase::kVote;
    state_.answers = {};
    return true;
  }
  const auto frame = decode_frame(accepted_heartbeat);
  auto heartbeat = frame ? Heartbeat::from_frame(*frame, {0, kNodeIndexLimit}) : std::nullopt;
  if (heartbeat && heartbeat->get_position() > newest_heartbeat_.get_position()) {
    newest_heartbeat_ = std::move(*heartbeat);
  }
  return !is_outdated() && adopt_state(state_.answers.find_nodes_since(0));
}

// The previous root may or may not have published its proposal, and its later commits had the
// quorum of the one membership or of the other. The voters must be a majority of both. Promoted
// nodes may hold only old heartbeats, so the newest one's membership counts even if the view is
// later.
bool Election::adopt_state(const IndexSet& voters) {
  View view = state_.view;
  view.dead_nodes |= newest_heartbeat_.view.dead_nodes;
  view.bypassed_nodes = newest_heartbeat_.view.bypassed_nodes - view.dead_nodes;
  view.is_flat = newest_heartbeat_.view.is_flat;
  view.joins = std::max(view.joins, newest_heartbeat_.view.joins);
  const Joins proposed_joins =
      std::max(view.joins, newest_heartbeat_.proposed_joins.value_or(Joins{}));
  if (!is_majority(voters, newest_heartbeat_.view.joins, view.dead_nodes) ||
      !is_majority(voters, view.joins, view.dead_nodes | newest_heartbeat_.proposed_dead_nodes) ||
      !is_majority(voters, view.joins, view.dead_nodes) ||
      !is_majority(voters, proposed_joins, view.dead_nodes)) {
    return false;
  }
  state_ = std::move(newest_heartbeat_);
  state_.phase = Phase::kElected;
  state_.committed_sequence = 0;
  const IndexSet live_nodes =
      IndexSet({0, view.joins.get_node_count(*context_.table)}) - view.dead_nodes;
  state_.proposed_dead_nodes = state_.proposed_dead_nodes & live_nodes;
  if (proposed_joins == view.joins) state_.proposed_joins.reset();
  // Those that only the host's view has.
  state_.answers.raise_nodes(live_nodes - state_.answers.find_nodes_since(0), state_.sequence);
  state_.view = view;
  state_.deferrals.raise_nodes(voters, state_.sequence);
  const Term term = view.get_term();
  log_event(context_.scheduler, "root_elected", IndexSet::from_indexes({get_host_node(term)}),
            "hosts the root of term {:x}, which continues from round {} with {} votes", term,
            get_round(state_.sequence), voters.size());
  return true;
}

}  // namespace banyan::failover
