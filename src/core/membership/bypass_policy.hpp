// Keeps silent nodes from delaying the control tree, through which ranks learn of deaths.
//
// A silent node with a responsive descendant is bypassed, and is restored later. Its replacement
// can fail too, any number of times. So while a death is overdue, that is older than the failure
// timeout and possibly undelivered, a bypass makes every node a child of the root. A large tree
// first tries ordinary bypasses, until they have cost as much time as that many connections would.
#pragma once

#include "core/heartbeat/context.hpp"
#include "core/heartbeat/heartbeat.hpp"

namespace banyan::membership {

class BypassPolicy {
 public:
  BypassPolicy(const Context& context, Heartbeat& state) : context_(context), state_(state) {}

  bool is_death_overdue() const;
  // The root proposes these deaths.
  void record_deaths(const IndexSet& nodes);
  // A view restarts whatever the control tree carries.
  void record_view() { disturbance_round_ = get_round(state_.sequence); }
  // Once per round. Returns the set for the next view. `starting_nodes` are never bypassed.
  IndexSet choose_bypassed_nodes(const IndexSet& starting_nodes);
  // Returns the set for a successor's first view.
  IndexSet inherit_bypassed_nodes();

 private:
  IndexSet find_blocking_nodes(const Tree& tree, const IndexSet& silent_nodes,
                               const IndexSet& responsive_nodes) const;
  // Counts one delay of an overdue death.
  bool should_flatten_tree();
  void update_delivery(const Tree& tree, const IndexSet& suspects);

  const Context& context_;
  Heartbeat& state_;
  Round disturbance_round_ = 0;
  uint32_t overdue_bypass_count_ = 0;
  SequenceTable bypass_sequences_;  // when each bypassed node last needed it
};

}  // namespace banyan::membership
