#include "simulation/faults/cases.hpp"

#include "core/stream/holder_ring.hpp"
#include "simulation/faults/detection_cases.hpp"
#include "simulation/faults/mass_failure_cases.hpp"

namespace banyan::simulation {
namespace {

using enum FaultKind;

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

void enable_streams(Scenario& scenario) {
  scenario.is_streamed = true;
  if (scenario.node_count <= kHolderCount) {
    scenario.node_count = kHolderCount + 2 * scenario.node_count;
  }
}

void add_stream_faults(Builder& builder) {
  Scenario& scenario = builder.scenario;
  Random& random = builder.random;
  enable_streams(scenario);
  add_random_faults(builder, 1 + random.draw_integer(4), 60);
  if (random.draw_boolean(50)) {
    scenario.faults.front().trigger = {.event = Trigger::Event::kFrameSent,
                                       .frame_name = "RecordBatch",
                                       .frame_index = random.draw_integer(scenario.node_count)};
  }
  scenario.workload.has_collectives = random.draw_boolean(50);
  scenario.workload.max_value_size = random.draw_boolean(5) ? 1 << 20 : 100'000;
  if (random.draw_boolean(20)) scenario.backup_limit_bytes = 1 + random.draw_integer(4 << 20);
}

// At the first get after a streamed fence: a contiguous quarter of the nodes, every fourth, a
// random three quarters, or all but one.
void add_mass_failure_after_stream(Builder& builder) {
  Scenario& scenario = builder.scenario;
  Random& random = builder.random;
  enable_streams(scenario);
  scenario.workload.max_value_size = 100'000;
  // Only then are all holders of some values among every fourth node.
  scenario.node_count = (scenario.node_count + 63) / 64 * 64;
  const uint32_t node_count = scenario.node_count;
  const NodeIndex first_node = random.draw_integer(node_count * 3 / 4);
  IndexSet fourth_nodes;
  for (NodeIndex node = first_node % 4; node < node_count; node += 4) fourth_nodes.insert(node);
  const std::array targets{IndexSet({first_node, first_node + node_count / 4}), fourth_nodes,
                           builder.get_all_nodes() - builder.draw_nodes(node_count / 4),
                           builder.get_all_nodes() - builder.draw_nodes(1)};
  builder.add_fault(std::array{kFreeze, kCrash, kLoseMachine}.at(random.draw_integer(3)),
                    targets.at(random.draw_integer(targets.size())),
                    Trigger{.event = Trigger::Event::kFrameSent, .frame_name = "RecordBatch"});
}

// The backup dies or pauses during or after the first upload. The reads, and with them the mass
// failure, begin once a repair has had time to end.
void add_mass_failure_after_backup_fault(Builder& builder) {
  Random& random = builder.random;
  add_mass_failure_after_stream(builder);
  builder.scenario.workload.read_delay = 15s;
  const Trigger trigger{.event = Trigger::Event::kFrameSent,
                        .frame_name = "BackupOffer",
                        .delay = random.draw_duration(random.draw_boolean(40) ? 5ms : 3000ms)};
  const bool is_pause = random.draw_boolean(50);
  std::vector<Fault>& faults = builder.scenario.faults;
  faults.insert(faults.begin(), {.kind = is_pause ? kPauseBackup : kReplaceBackup,
                                 .trigger = trigger,
                                 .duration = random.draw_duration(20s)});
}

// The job must be large enough for the default to stream.
void select_default_fence(Scenario& scenario) {
  scenario.has_default_fence = true;
  scenario.node_count = std::max(scenario.node_count, 4 * kHolderCount);
  scenario.workload.max_value_size = 1 << 20;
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
  cases["stream-mass-failure"] = add_mass_failure_after_stream;
  cases["stream-backup-fault"] = add_mass_failure_after_backup_fault;
  for (const std::string name : {"stream", "stream-mass-failure"}) {
    cases[name + "+default"] = [add_faults = cases[name]](Builder& builder) {
      add_faults(builder);
      select_default_fence(builder.scenario);
    };
  }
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
  cases.merge(make_detection_cases());
  cases.merge(make_mass_failure_cases());
  for (const std::string name : {"random", "resident-random"}) {
    cases[name + "+tolerate"] = [add_faults = cases.at(name)](Builder& builder) {
      add_faults(builder);
      builder.scenario.tolerates_deaths = true;
    };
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
  // A variant, "CASE+VARIANT", draws the same random numbers as its case.
  Builder builder(seed, node_count, hash_type_name(case_name.substr(0, case_name.find('+'))));
  make_cases().at(case_name)(builder);
  remove_unsupported_blackholes(builder);
  return builder.scenario;
}

}  // namespace banyan::simulation
