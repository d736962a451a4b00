#include "core/membership/bypass_policy.hpp"

#include <algorithm>

namespace banyan::membership {

bool BypassPolicy::should_flatten_tree() {
  // About as many handshakes as the root completes in the time that a bypass takes.
  constexpr uint32_t kNodesPerBypass = 512;
  // More handshakes would keep the root from renewing the leases.
  constexpr uint32_t kMaxFlatNodeCount = 4 * kNodesPerBypass;
  return is_death_overdue() && std::min(++overdue_bypass_count_ * kNodesPerBypass,
                                        kMaxFlatNodeCount) >= context_.get_live_nodes().size();
}

bool BypassPolicy::is_death_overdue() const {
  const Duration timeout = get_failure_timeout(context_.table->is_resident());
  return state_.undelivered_round &&
         get_round(state_.sequence) - *state_.undelivered_round >= to_rounds(timeout);
}

void BypassPolicy::record_deaths(const IndexSet& nodes) {
  const Round round =
      get_round(state_.answers.find_common_sequence(nodes, nodes.size()).value_or(0));
  state_.undelivered_round = std::min(round, state_.undelivered_round.value_or(round));
  record_view();
}

// The deaths are delivered once the control tree has worked for longer than a failed fence takes.
void BypassPolicy::update_delivery(const Tree& tree, const IndexSet& suspects) {
  if (!state_.undelivered_round) return;
  const auto has_children = [&](NodeIndex node) { return !tree.get_children(node).empty(); };
  if (!state_.proposed_dead_nodes.empty() ||
      state_.committed_sequence < state_.get_cutoff(kSuspicionTimeout) ||
      std::ranges::any_of(suspects.to_vector(), has_children)) {
    record_view();
  }
  if (get_round(state_.sequence) - disturbance_round_ >= to_rounds(kRootTimeout)) {
    state_.undelivered_round.reset();
    overdue_bypass_count_ = 0;
  }
}

// Includes the unresponsive successors of a silent head, so that the new head is responsive.
IndexSet BypassPolicy::find_blocking_nodes(const Tree& tree, const IndexSet& silent_nodes,
                                           const IndexSet& responsive_nodes) const {
  IndexSet nodes;
  for (const NodeIndex node : silent_nodes.to_vector()) {
    const auto next_node = responsive_nodes.find_next(node);
    if (next_node && tree.get_subtree(node).contains(*next_node)) nodes.insert({node, *next_node});
  }
  return nodes - context_.view.dead_nodes;
}

IndexSet BypassPolicy::choose_bypassed_nodes(const IndexSet& starting_nodes) {
  const View& view = context_.view;
  const Tree tree(*context_.table, view.dead_nodes, view.get_leaf_nodes(*context_.table));
  const IndexSet nodes = context_.get_live_nodes() - starting_nodes;
  const auto find_silent_nodes = [&](Duration timeout) {
    return nodes - state_.answers.find_nodes_since(state_.get_cutoff(timeout));
  };
  const IndexSet suspects = find_silent_nodes(kSuspicionTimeout);
  update_delivery(tree, suspects);
  const IndexSet silent_nodes = find_silent_nodes(
      is_death_overdue() ? kSuspicionTimeout + kHeartbeatInterval : kBypassTimeout);
  IndexSet blocking_nodes = find_blocking_nodes(tree, silent_nodes, nodes - suspects);
  if (!blocking_nodes.empty() && should_flatten_tree()) blocking_nodes = context_.get_live_nodes();

  bypass_sequences_.raise_nodes(blocking_nodes | (view.bypassed_nodes & silent_nodes),
                                state_.sequence);
  bypass_sequences_.erase_before(state_.get_cutoff(kRestoreDelay));
  return bypass_sequences_.find_nodes_since(0) - view.dead_nodes;
}

IndexSet BypassPolicy::inherit_bypassed_nodes() {
  IndexSet nodes = should_flatten_tree() ? context_.get_live_nodes() : context_.view.bypassed_nodes;
  bypass_sequences_.raise_nodes(nodes, state_.sequence);
  return nodes;
}

}  // namespace banyan::membership
