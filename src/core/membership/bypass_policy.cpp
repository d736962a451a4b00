#include "core/membership/bypass_policy.hpp"

#include <algorithm>

#include "core/heartbeat/overload_detector.hpp"

namespace banyan::membership {
namespace {

// Each may take 3 H, so further ones cannot keep the 10 s, and would only delay the delivery.
constexpr uint32_t kMaxUrgentBypassCount = 8;
// The next view waits one more round for each that many silent nodes.
constexpr uint32_t kSilentNodesPerRound = 32;

}  // namespace

bool BypassPolicy::should_flatten_tree() {
  // About as many handshakes as the root completes in the time that a bypass takes.
  constexpr uint32_t kNodesPerBypass = 512;
  // More handshakes would keep the root from renewing the leases.
  constexpr uint32_t kMaxFlatNodeCount = 4 * kNodesPerBypass;
  if (!is_death_overdue() || std::min(++overdue_bypass_count_ * kNodesPerBypass,
                                      kMaxFlatNodeCount) < context_.get_live_nodes().size()) {
    return false;
  }
  flat_end_round_ = get_round(state_.sequence) + to_rounds(kRestoreDelay);
  return true;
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
  urgent_bypass_count_ = 0;
  record_view();
}

void BypassPolicy::record_rank_failure(Sequence sequence) {
  if (sequence <= 0 || sequence > state_.sequence) return;
  delivery_end_round_ =
      std::max(delivery_end_round_, get_round(sequence) + to_rounds(kDeliveryDeadline));
}

// The deaths are delivered once the control tree has worked for longer than a failed fence takes.
void BypassPolicy::update_delivery(const IndexSet& suspects) {
  if (!state_.undelivered_round) return;
  const Tree tree = context_.view.make_control_tree(*context_.table);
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

// The first responsive node of the subtree becomes its head, even if it has been bypassed before.
// That leaves the other groups of the old head to nodes that may be silent too.
bool BypassPolicy::replace_silent_heads(IndexSet& bypassed_nodes, const IndexSet& silent_nodes,
                                        const IndexSet& responsive_nodes) const {
  const NodeTable& table = *context_.table;
  const IndexSet& dead_nodes = context_.view.dead_nodes;
  const IndexSet joining_nodes({context_.joins.get_voter_end(table), table.get_node_count()});
  const std::vector<NodeIndex> heads = silent_nodes.to_vector();
  for (bool has_replaced = false;; has_replaced = true) {
    const Tree tree(table, dead_nodes, bypassed_nodes, joining_nodes);
    IndexSet skipped_nodes;
    IndexSet new_heads;
    for (const NodeIndex head : heads) {
      const IndexRange subtree = tree.get_subtree(head);
      const NodeIndex node = responsive_nodes.find_next(subtree.first).value_or(subtree.end);
      if (node >= subtree.end) continue;
      skipped_nodes.insert({subtree.first, node});
      new_heads.insert(node);
    }
    IndexSet nodes = (bypassed_nodes | skipped_nodes) - new_heads - dead_nodes;
    if (nodes == bypassed_nodes) return has_replaced;
    bypassed_nodes = std::move(nodes);
  }
}

Bypasses BypassPolicy::choose_bypasses(const IndexSet& starting_nodes, bool is_overloaded) {
  const Round round = get_round(state_.sequence);
  const IndexSet nodes = context_.get_live_nodes() - starting_nodes;
  const auto find_silent_nodes = [&](Duration timeout) {
    return nodes - state_.answers.find_nodes_since(state_.get_cutoff(timeout));
  };
  const IndexSet suspects = find_silent_nodes(kSuspicionTimeout);
  update_delivery(suspects);
  const bool is_urgent = is_death_overdue() && urgent_bypass_count_ < kMaxUrgentBypassCount;
  IndexSet silent_nodes = find_silent_nodes(kBypassTimeout);
  const bool is_delivering =
      round < delivery_end_round_ && is_overloaded && silent_nodes.size() > kMaxSilentNodeCount;
  if (is_urgent || is_delivering) {
    silent_nodes = find_silent_nodes(kSuspicionTimeout + kHeartbeatInterval);
  }
  const IndexSet& old_nodes = context_.view.bypassed_nodes;
  bypass_sequences_.raise_nodes(old_nodes & silent_nodes, state_.sequence);
  const bool is_change_due =
      round >= next_change_round_ &&
      (!is_overloaded || silent_nodes.size() <= kMaxSilentNodeCount || is_delivering);
  if (round < flat_end_round_ || !(is_urgent || is_change_due)) return get_bypasses();

  Bypasses bypasses = get_bypasses();
  if (is_change_due) {
    bypass_sequences_.erase_before(state_.get_cutoff(kRestoreDelay));
    bypasses = {old_nodes & bypass_sequences_.find_nodes_since(0)};
  }
  if (!bypasses.is_flat && replace_silent_heads(bypasses.nodes, silent_nodes, nodes - suspects) &&
      is_urgent) {
    ++urgent_bypass_count_;
    bypasses.is_flat = should_flatten_tree();
  }
  bypass_sequences_.raise_nodes(bypasses.nodes - old_nodes, state_.sequence);
  if (bypasses != get_bypasses()) {
    next_change_round_ = round + std::min<Round>(1 + silent_nodes.size() / kSilentNodesPerRound,
                                                 to_rounds(kBypassTimeout));
  }
  return bypasses;
}

Bypasses BypassPolicy::inherit_bypasses() {
  bypass_sequences_.raise_nodes(context_.view.bypassed_nodes, state_.sequence);
  if (context_.view.is_flat) {
    flat_end_round_ = get_round(state_.sequence) + to_rounds(kRestoreDelay);
  }
  return {context_.view.bypassed_nodes, should_flatten_tree() || context_.view.is_flat};
}

}  // namespace banyan::membership
