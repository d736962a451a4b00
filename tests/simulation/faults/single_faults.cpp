#include "simulation/faults/single_faults.hpp"

namespace banyan::simulation {

using enum FaultKind;

IndexSet select_nothing(Builder& /*builder*/) { return {}; }
IndexSet select_root(Builder& /*builder*/) { return IndexSet::from_indexes({kRootNode}); }
IndexSet select_node_zero(Builder& /*builder*/) { return IndexSet::from_indexes({0}); }
IndexSet select_rank(Builder& builder) { return builder.draw_rank(); }
IndexSet select_node(Builder& builder) { return builder.draw_nodes(1); }
IndexSet select_leaf(Builder& builder) {
  return IndexSet::from_indexes({builder.draw_path().front()});
}
IndexSet select_rack(Builder& builder) { return builder.draw_contiguous_nodes(); }
IndexSet select_link(Builder& builder) { return builder.draw_link(); }
IndexSet select_tenth(Builder& builder) {
  return builder.draw_nodes((builder.scenario.node_count + 9) / 10);
}
IndexSet select_twentieth(Builder& builder) {
  return builder.draw_nodes((builder.scenario.node_count + 19) / 20);
}
IndexSet select_all_but_one(Builder& builder) {
  return builder.get_all_nodes() - select_node(builder);
}
IndexSet select_all(Builder& builder) { return builder.get_all_nodes() | select_root(builder); }

IndexSet select_interior(Builder& builder) {
  const std::vector<NodeIndex> path = builder.draw_path();
  return IndexSet::from_indexes(
      {path[path.size() == 1 ? 0 : 1 + builder.random.draw_integer(path.size() - 1)]});
}

// A parent, its child and its grandchild, as far as the tree is deep.
IndexSet select_chain(Builder& builder) {
  IndexSet nodes;
  for (auto path = builder.draw_path(); !path.empty() && nodes.size() < 3; path.pop_back()) {
    nodes.insert(path.back());
  }
  return nodes;
}

const std::vector<SingleFault>& get_single_faults() {
  static const std::vector<SingleFault> faults{
      {"crash-rank", kCrashRank, select_rank, 1s},
      {"finalize-rank", kFinalizeRank, select_rank},
      {"crash-leaf", kCrash, select_leaf, 1s},
      {"crash-interior", kCrash, select_interior, 1s},
      {"crash-node-0", kCrash, select_node_zero, 1s},
      {"crash-rack", kCrash, select_rack},
      {"crash-root", kCrash, select_root},
      {"kill-launcher", kKillLauncher, select_nothing},
      {"freeze-leaf", kFreeze, select_leaf},
      {"freeze-interior", kFreeze, select_interior},
      {"freeze-node-0", kFreeze, select_node_zero},
      {"freeze-root", kFreeze, select_root},
      {"lose-node", kLoseMachine, select_node},
      {"lose-chain", kLoseMachine, select_chain},
      {"lose-tenth", kLoseMachine, select_tenth},
      {"lose-rack", kLoseMachine, select_rack},
      {"lose-all-but-one", kLoseMachine, select_all_but_one},
      {"lose-root", kLoseMachine, select_root},
      {"partition-node", kPartition, select_node},
      {"partition-rack", kPartition, select_rack},
      {"block-inbound", kBlockInbound, select_tenth},
      {"block-outbound", kBlockOutbound, select_tenth},
      {"blackhole-link", kBlackhole, select_link},
      {"blackhole-one-way", kBlackholeOneWay, select_link},
      {"reset-node", kResetLinks, select_node},
      {"reset-all", kResetLinks, select_all},
      {"delay-packets", kDelayPackets, select_nothing},
      {"pause-node", kPause, select_node},
      {"pause-interior", kPause, select_interior},
      {"pause-twentieth", kPause, select_twentieth},
      {"pause-root", kPause, select_root},
      {"blackout-node", kBlackout, select_node},
      {"blackout-all", kBlackout, select_all},
  };
  return faults;
}

// Faults that nobody may die of are repeated.
void add_single_fault(Builder& builder, const SingleFault& fault) {
  const IndexSet targets = fault.select_targets(builder);
  builder.scenario.detection_timeout = fault.detection_timeout;
  builder.add_fault(fault.kind, targets);
  if (fault.kind != kPause && fault.kind != kBlackout && fault.kind != kResetLinks) return;
  for (int repetition = 0; repetition < 2; ++repetition) {
    builder.add_fault(fault.kind, targets, builder.draw_following_trigger(10ms));
  }
}

void add_random_faults(Builder& builder, uint32_t fault_count, uint32_t following_percent) {
  Random& random = builder.random;
  for (uint32_t index = 0; index < fault_count; ++index) {
    const SingleFault& fault = get_single_faults()[random.draw_integer(get_single_faults().size())];
    std::optional<Trigger> trigger;
    if (!builder.scenario.faults.empty() && random.draw_boolean(following_percent)) {
      trigger = builder.draw_following_trigger(random.draw_boolean(30) ? 100ms : 6000ms);
    }
    builder.add_fault(fault.kind, fault.select_targets(builder), trigger);
  }
}

}  // namespace banyan::simulation
