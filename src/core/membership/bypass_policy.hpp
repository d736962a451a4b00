// Keeps silent nodes from delaying the control tree, through which ranks learn of deaths.
//
// A silent node with a responsive descendant is bypassed, and is restored later. A view restarts
// all votes and resends all unacknowledged frames, so views that follow faster than the tree can
// be crossed stop every job. They are therefore up to kBypassTimeout apart, the further the more
// nodes are silent. An overloaded tree with many of those gets none, except for kDeliveryDeadline
// after a rank's failure, whose report and announcement would wait at each silent head.
//
// The exception is an overdue death, that is one older than the failure timeout and possibly
// undelivered. A bypassed node's replacement can fail too, any number of times, so a bypass then
// makes every node a child of the root. A large tree first tries ordinary bypasses, until they have
// cost as much time as that many connections would, or as the 10 s leave.
#pragma once

#include "core/heartbeat/context.hpp"
#include "core/heartbeat/heartbeat.hpp"

namespace banyan::membership {

// As in View.
struct Bypasses {
  IndexSet nodes;
  bool is_flat = false;

  bool operator==(const Bypasses&) const = default;
};

class BypassPolicy {
 public:
  BypassPolicy(const Context& context, Heartbeat& state) : context_(context), state_(state) {}

  Bypasses get_bypasses() const { return {context_.view.bypassed_nodes, context_.view.is_flat}; }
  bool is_death_overdue() const;
  // The root proposes these deaths.
  void record_deaths(const IndexSet& nodes);
  // From an answer: a rank has failed just before the heartbeat `sequence`. Ignores 0.
  void record_rank_failure(Sequence sequence);
  // A view restarts whatever the control tree carries.
  void record_view() { disturbance_round_ = get_round(state_.sequence); }
  // Once per round, for the next view. `starting_nodes` do not count as silent.
  Bypasses choose_bypasses(const IndexSet& starting_nodes, bool is_overloaded);
  // For a successor's first view.
  Bypasses inherit_bypasses();

 private:
  // Returns whether the tree with `bypassed_nodes` had a silent node with a responsive descendant.
  bool replace_silent_heads(IndexSet& bypassed_nodes, const IndexSet& silent_nodes,
                            const IndexSet& responsive_nodes) const;
  // Counts one delay of an overdue death.
  bool should_flatten_tree();
  void update_delivery(const IndexSet& suspects);

  const Context& context_;
  Heartbeat& state_;
  Round disturbance_round_ = 0;
  Round next_change_round_ = 0;   // unless a death is overdue
  Round delivery_end_round_ = 0;  // the deadline of the newest rank's failure
  Round flat_end_round_ = 0;
  uint32_t overdue_bypass_count_ = 0;
  uint32_t urgent_bypass_count_ = 0;  // since the last declaration
  SequenceTable bypass_sequences_;    // when each bypassed node last needed it
};

}  // namespace banyan::membership
