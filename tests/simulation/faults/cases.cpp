#include "simulation/faults/cases.hpp"

#include "core/store/holder_ring.hpp"
#include "simulation/faults/scenario_builder.hpp"

namespace banyan::simulation {
namespace {

using enum FaultKind;
using Builder = ScenarioBuilder;
using Case = std::function<void(Builder&)>;
using Selector = IndexSet (*)(Builder&);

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

struct SingleFault {
  const char* name;
  FaultKind kind;
  Selector select_targets;
  Duration detection_timeout = 7s;  // if it is the only fault
};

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

void add_faulty_spawn(Builder& builder) {
  const std::array<test::SpawnBehavior, 4> behaviors{{{.latency = 12s},
                                                      {.process_count = 2},
                                                      {.process_count = 0},
                                                      {.process_count = 0, .failure = "refused"}}};
  const SlotIndex slot = builder.random.draw_integer(builder.scenario.node_count);
  builder.scenario.faulty_spawns[slot] =
      behaviors.at(builder.random.draw_integer(behaviors.size()));
  add_random_faults(builder, builder.random.draw_integer(2), 0);
}

// The other ranks wait in a fence for the late one while a node goes silent.
void add_death_after_entry(Builder& builder) {
  builder.scenario.workload.round_count = 1;
  builder.scenario.workload.max_compute_time = 1ms;
  builder.scenario.workload.late_rank_delay = 500ms;
  builder.add_fault(kLoseMachine, select_node(builder), Trigger{.delay = 490ms});
}

// Its target may or may not be declared dead.
void add_long_outage(Builder& builder) {
  const FaultKind kind = builder.random.draw_boolean(50) ? kPause : kBlackout;
  builder.add_fault(kind, select_node(builder));
  builder.scenario.faults.back().duration += 1ms + builder.random.draw_duration(4s);
}

// A job may end once kHolderCount nodes are lost, so these faults destroy fewer.
void add_stream_faults(Builder& builder) {
  Scenario& scenario = builder.scenario;
  Random& random = builder.random;
  scenario.is_streamed = true;
  if (scenario.node_count <= kHolderCount) {
    scenario.node_count = kHolderCount + 2 * scenario.node_count;
  }
  add_random_faults(builder, 1 + random.draw_integer(4), 60);
  if (random.draw_boolean(50)) {
    scenario.faults.front().trigger = {.event = Trigger::Event::kFrameSent,
                                       .frame_name = "RecordBatch",
                                       .frame_index = random.draw_integer(scenario.node_count)};
  }
  IndexSet lost_nodes;
  for (Fault& fault : scenario.faults) {
    if (fault.kind < kCrash || fault.kind > kBlockOutbound) continue;
    for (const NodeIndex node : fault.targets.to_vector()) {
      if (lost_nodes.size() < kHolderCount - 1) lost_nodes.insert(node);
    }
    fault.targets = fault.targets & lost_nodes;
    if (fault.targets.empty()) fault.kind = kDelayPackets;
  }
  scenario.workload.has_collectives = random.draw_boolean(50);
  scenario.workload.max_value_size = random.draw_boolean(5) ? 1 << 20 : 100'000;
}

// The fault model covers a blackholed link only while a third process reaches both of its ends.
void remove_unsupported_blackholes(Builder& builder) {
  const auto is_blackhole = [](const Fault& fault) {
    return fault.kind == kBlackhole || fault.kind == kBlackholeOneWay;
  };
  IndexSet relays = builder.get_all_nodes();
  for (const Fault& fault : builder.scenario.faults) {
    if (is_blackhole(fault) || (fault.kind >= kCrash && fault.kind <= kBlockOutbound)) {
      relays = relays - fault.targets;
    }
  }
  if (relays.empty()) std::erase_if(builder.scenario.faults, is_blackhole);
}

std::map<std::string, Case> make_cases() {
  std::map<std::string, Case> cases{{"faulty-spawn", add_faulty_spawn},
                                    {"death-after-entry", add_death_after_entry},
                                    {"long-outage", add_long_outage}};
  cases["stream"] = add_stream_faults;
  cases["collectives"] = [](Builder& builder) {
    builder.scenario.workload.has_collectives = true;
    add_random_faults(builder, 1 + builder.random.draw_integer(3), 60);
  };
  cases["late-rank"] = [](Builder& builder) { builder.scenario.workload.late_rank_delay = 60s; };
  cases["fault-during-detection"] = [](Builder& builder) {
    builder.add_fault(kLoseMachine, select_node(builder));
    add_random_faults(builder, 1, 100);
  };
  cases["random"] = [](Builder& builder) {
    add_random_faults(builder, 1 + builder.random.draw_integer(5), 60);
  };
  for (const SingleFault& fault : get_single_faults()) {
    cases[fault.name] = [&fault](Builder& builder) { add_single_fault(builder, fault); };
  }
  return cases;
}

}  // namespace

std::vector<std::string> get_case_names() {
  std::vector<std::string> names;
  for (const auto& entry : make_cases()) names.push_back(entry.first);
  return names;
}

Scenario make_scenario(const std::string& case_name, uint64_t seed, uint32_t node_count) {
  Builder builder(seed, node_count, hash_type_name(case_name));
  make_cases().at(case_name)(builder);
  remove_unsupported_blackholes(builder);
  return builder.scenario;
}

}  // namespace banyan::simulation
