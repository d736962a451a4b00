#include "simulation/faults/detection_cases.hpp"

#include "core/heartbeat/timing.hpp"
#include "core/stream/holder_ring.hpp"

namespace banyan::simulation {
namespace {

using enum FaultKind;

// With one or two more jobs, on parts of the tree.
void make_resident(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.is_resident = true;
  for (JobId id = 2, last_id = 2 + builder.random.draw_integer(2); id <= last_id; ++id) {
    scenario.other_jobs.push_back(
        {id, builder.draw_contiguous_nodes().get_ranges().front(),
         builder.random.draw_duration(builder.random.draw_boolean(50) ? 0s : 6s)});
  }
}

// The root alone, with the lowest nodes or with scattered ones; at most max_percent of the nodes.
void add_root_loss(Builder& builder, std::optional<Trigger> trigger = {},
                   uint32_t max_percent = 49) {
  constexpr std::array kKinds{kCrash,     kFreeze,       kLoseMachine,
                              kPartition, kBlockInbound, kBlockOutbound};
  Random& random = builder.random;
  IndexSet targets = select_root(builder);
  const uint32_t node_count =
      random.draw_integer(1 + builder.scenario.node_count * max_percent / 100);
  if (node_count > 0 && random.draw_boolean(70)) {
    targets |= random.draw_boolean(70) ? IndexSet({0, node_count}) : builder.draw_nodes(node_count);
  }
  builder.add_fault(kKinds.at(random.draw_integer(kKinds.size())), targets, trigger);
}

// Fires while a frame of one of these types is in flight, or just after.
Trigger draw_step(Builder& builder, const std::vector<std::string_view>& frame_names) {
  Random& random = builder.random;
  return {.event = Trigger::Event::kFrameSent,
          .frame_name = frame_names.at(random.draw_integer(frame_names.size())),
          .frame_index = random.draw_skewed_integer(2 * builder.scenario.node_count),
          .delay = random.draw_duration(random.draw_boolean(50) ? 0ms : 2ms)};
}

void add_root_loss_in_view_change(Builder& builder) {
  Random& random = builder.random;
  builder.add_fault(random.draw_boolean(50) ? kCrash : kLoseMachine, select_node(builder));
  const Duration max_delay = random.draw_boolean(40) ? 150ms : 6500ms;
  add_root_loss(builder,
                random.draw_boolean(40) ? draw_step(builder, {"MeshView", "RanksDied"})
                                        : builder.draw_following_trigger(max_delay),
                30);
}

void add_two_root_losses(Builder& builder) {
  Random& random = builder.random;
  add_root_loss(builder, std::nullopt, 20);
  Trigger trigger = builder.draw_following_trigger(random.draw_boolean(50) ? 150ms : 10'000ms);
  if (random.draw_boolean(50)) {
    trigger = draw_step(builder, {"MembershipPing", "MembershipRejection", "MeshView", "LogProbe",
                                  "LogAcknowledgement", "LogPageRequest", "LogPageEnd",
                                  "FenceProposalAnswer", "FenceTrim"});
  }
  // An election starts this long after the first pings.
  if (trigger.frame_name == "MembershipPing") trigger.delay = 400ms + random.draw_duration(100ms);
  add_root_loss(builder, trigger, 20);
}

Trigger draw_delay(Builder& builder, Duration min_delay, Duration max_delay) {
  Trigger trigger = builder.draw_following_trigger(max_delay - min_delay);
  trigger.delay += min_delay;
  return trigger;
}

// A node goes silent. The root is lost around the verdict, and its successor around the next
// attempt at that verdict, while further nodes go silent.
void add_root_losses_at_verdict(Builder& builder) {
  Random& random = builder.random;
  builder.scenario.node_count = std::max(builder.scenario.node_count, 12U);
  builder.scenario.workload.max_compute_time = 1s;
  builder.add_fault(kLoseMachine, select_node(builder), Trigger{.delay = random.draw_duration(1s)});
  add_root_loss(builder, draw_delay(builder, 4s, 5600ms), 15);
  builder.add_fault(kFreeze, select_node(builder), builder.draw_following_trigger(1500ms));
  add_root_loss(builder, builder.draw_following_trigger(1500ms), 15);
  builder.add_fault(kFreeze, select_leaf(builder), builder.draw_following_trigger(1500ms));
}

// Each of two roots is lost about when it would announce the same death.
void add_two_losses_at_verdict(Builder& builder) {
  builder.scenario.node_count = std::max(builder.scenario.node_count, 20U);
  builder.scenario.workload = {.max_compute_time = 1s};
  builder.add_fault(kLoseMachine, select_leaf(builder),
                    Trigger{.delay = builder.random.draw_duration(1s)});
  add_root_loss(builder, draw_delay(builder, 4400ms, 5600ms), 10);
  add_root_loss(builder, draw_delay(builder, 1300ms, 1900ms), 10);
}

// A node goes silent, and its detection meets a pause of the root and a root loss, in either order.
void add_root_loss_and_pause(Builder& builder) {
  builder.add_fault(kLoseMachine, select_node(builder));
  add_root_loss(builder, builder.draw_following_trigger(6s), 20);
  builder.add_fault(kPause, select_root(builder), builder.draw_following_trigger(6s));
  auto& faults = builder.scenario.faults;
  if (builder.random.draw_boolean(50)) std::swap(faults[1], faults[2]);
}

// The root returns before, during or after the election.
void add_long_root_outage(Builder& builder) {
  Random& random = builder.random;
  const IndexSet nodes = random.draw_boolean(50) ? select_rack(builder) : IndexSet();
  builder.add_fault(random.draw_boolean(50) ? kPause : kBlackout, nodes | select_root(builder));
  builder.scenario.faults.back().duration += 1ms + random.draw_duration(4s);
}

// A pause of the root, or a blackout of its machine or of the whole network.
void add_root_outage(Builder& builder, std::optional<Trigger> trigger) {
  builder.scenario.has_root_outage = true;
  builder.scenario.targets_first_root = true;
  const uint32_t variant = builder.random.draw_integer(3);
  builder.add_fault(variant == 0 ? kPause : kBlackout,
                    variant == 2 ? select_all(builder) : select_root(builder), trigger);
}

// The job runs until well after the verdict.
void add_silent_node(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.node_count = std::max(scenario.node_count, 12U);
  scenario.workload = {.max_compute_time = 1s, .late_rank_delay = 12s};
  builder.add_fault(builder.random.draw_boolean(50) ? kLoseMachine : kFreeze, select_node(builder),
                    Trigger{.delay = 2s + builder.random.draw_duration(1s)});
}

// Every child of the root, or all but one, and at times a run of generations below one of them.
// They are a minority that hides most of the tree. Changes the tree, so it precedes other draws.
IndexSet select_top_of_tree(Builder& builder) {
  Scenario& scenario = builder.scenario;
  Random& random = builder.random;
  scenario.radix = std::min(scenario.radix, 4U);
  scenario.node_count = std::max(scenario.node_count, 20U);
  std::vector<NodeIndex> children =
      Tree(scenario.node_count, scenario.radix).get_children(kRootNode);
  if (random.draw_boolean(30)) {
    children.erase(children.begin() + random.draw_integer(children.size()));
  }
  IndexSet nodes = random.draw_boolean(40) ? select_chain(builder) : IndexSet();
  for (const NodeIndex child : children) nodes.insert(child);
  return nodes;
}

// The root's outage starts before it has bypassed the silent nodes, at times in another detection.
void add_outage_in_hidden_tree(Builder& builder) {
  Random& random = builder.random;
  const IndexSet nodes = select_top_of_tree(builder);
  add_silent_node(builder);
  builder.scenario.faults.back().targets = select_leaf(builder);
  random.draw_boolean(50);  // keeps the schedules of the regression seeds
  builder.add_fault(random.draw_boolean(50) ? kLoseMachine : kFreeze, nodes,
                    builder.draw_following_trigger(8s));
  add_root_outage(builder, builder.draw_following_trigger(2500ms));
}

// The nodes cannot tell the first loss from add_outage_in_hidden_tree's faults.
void add_losses_in_hidden_tree(Builder& builder) {
  const IndexSet nodes = select_top_of_tree(builder);
  add_silent_node(builder);
  builder.scenario.faults.back().targets = select_leaf(builder);
  add_root_loss(builder, draw_delay(builder, builder.random.draw_boolean(50) ? 0s : 4s, 5600ms), 0);
  builder.scenario.faults.back().targets |= nodes;
  add_root_loss(builder, draw_delay(builder, 2500ms, 6s), 0);
}

// Nodes freeze, and are cut off with the root before their verdict. They resume after it.
void add_return_to_replaced_root(Builder& builder) {
  Random& random = builder.random;
  builder.scenario.node_count = std::max(builder.scenario.node_count, 12U);
  builder.scenario.workload = {.max_compute_time = 1s, .late_rank_delay = 12s};
  const IndexSet nodes = builder.draw_nodes(1 + random.draw_integer(3));
  builder.add_fault(kFreeze, nodes, Trigger{.delay = random.draw_duration(1s)});
  builder.add_fault(kPartition, nodes | select_root(builder), draw_delay(builder, 1s, 5600ms));
  builder.scenario.faults.back().duration = 10s;
}

// Each head of a group of the tree fails about when its predecessor is bypassed.
void add_head_losses(Builder& builder, uint32_t& offset, uint32_t count) {
  auto heads = Tree(builder.scenario.node_count, builder.scenario.radix).get_children(kRootNode);
  // The first group hosts the successors, so its losses would be further losses of the root.
  if (builder.scenario.is_resident) heads.erase(heads.begin());
  for (; count > 0; --count, ++offset) {
    IndexSet nodes;
    for (const NodeIndex head : heads) {
      if (head == heads.back() || builder.random.draw_boolean(50)) nodes.insert(head + offset);
    }
    builder.add_fault(
        builder.random.draw_boolean(50) ? kLoseMachine : kFreeze, nodes,
        builder.draw_following_trigger(builder.random.draw_boolean(50) ? 50ms : 650ms));
  }
}

// Likewise, but the first group fails too, so that a lost head may host a root.
void add_successor_losses(Builder& builder, NodeIndex& next_node, uint32_t count) {
  for (; count > 0; --count, ++next_node) {
    IndexSet nodes = IndexSet::from_indexes({next_node});
    if (builder.random.draw_boolean(50)) nodes.insert(builder.scenario.node_count / 2 + next_node);
    builder.add_fault(
        builder.random.draw_boolean(50) ? kLoseMachine : kFreeze, nodes,
        builder.draw_following_trigger(builder.random.draw_boolean(50) ? 50ms : 650ms));
  }
}

// The worst cases of the derived bound, which is their deadline: a node goes silent, and all that
// the bound allows follows in any order, each fault about when the death would have been known.
void add_aimed_faults(Builder& builder, bool fails_successors) {
  Scenario& scenario = builder.scenario;
  Random& random = builder.random;
  scenario.node_count = std::max(scenario.node_count, 32U);
  scenario.radix = std::min(scenario.radix, 3U);
  scenario.ranks_per_node = 1;
  scenario.workload = {.round_count = 2, .max_compute_time = 3ms, .late_rank_delay = 3s};
  scenario.detection_timeout = scenario.fence_timeout = 9500ms;
  scenario.has_outage_in_election = true;
  builder.add_fault(kLoseMachine, IndexSet::from_indexes({scenario.node_count - 1}),
                    Trigger{.delay = 1s + random.draw_duration(1s)});
  const Duration declaration_delay = membership::get_failure_timeout(scenario.is_resident);
  Duration delay =
      random.draw_boolean(80) ? declaration_delay - 500ms : random.draw_duration(declaration_delay);
  const uint32_t step_count = scenario.is_resident ? 2 : 1;
  const uint32_t outage_index = random.draw_integer(2 * step_count - 1);
  // Two losses and then an outage are more than the promise allows, so the formula applies.
  if (outage_index == 2) {
    scenario.detection_timeout = scenario.fence_timeout = membership::get_detection_bound(
        /*is_resident=*/true, /*outage_count=*/1, /*root_loss_count=*/2, /*fence_delay=*/300ms);
  }
  uint32_t head_offset = fails_successors ? random.draw_integer(2) * 3 : 0;
  for (uint32_t index = 0; index <= step_count; ++index) {
    const size_t first_index = scenario.faults.size();
    (fails_successors ? add_successor_losses : add_head_losses)(
        builder, head_offset, random.draw_integer(index == step_count ? 3 : 2));
    const Trigger trigger = builder.draw_following_trigger(600ms);
    const bool is_outage = index == outage_index;
    if (is_outage) {
      const uint32_t variant = random.draw_integer(3);
      builder.add_fault(variant == 0 ? kPause : kBlackout,
                        variant == 2 ? select_all(builder) : select_root(builder), trigger);
    } else if (index < step_count) {
      add_root_loss(builder, trigger, 10);
    }
    if (first_index < scenario.faults.size()) scenario.faults[first_index].trigger.delay += delay;
    delay = is_outage && random.draw_boolean(70) ? 2900ms : 500ms;
  }
}

// From the declaration of a death on, one group's nodes fail in the order in which they would
// become its head. An outage follows.
void add_failing_heads(Builder& builder) {
  Scenario& scenario = builder.scenario;
  scenario.node_count = std::max(scenario.node_count, 48U);
  scenario.radix = 2;
  scenario.ranks_per_node = 1;
  scenario.workload = {.round_count = 2, .max_compute_time = 3ms, .late_rank_delay = 3s};
  scenario.detection_timeout = scenario.fence_timeout = 9500ms;
  builder.add_fault(kLoseMachine, IndexSet::from_indexes({scenario.node_count - 1}),
                    Trigger{.delay = 1s + builder.random.draw_duration(1s)});
  const size_t first_index = scenario.faults.size();
  for (NodeIndex node = 0; node < 20; ++node) {
    builder.add_fault(kLoseMachine, IndexSet::from_indexes({node}),
                      draw_delay(builder, 120ms, 200ms));
  }
  scenario.faults[first_index].trigger.delay += scenario.is_resident ? 3300ms : 3900ms;
  builder.add_fault(kBlackout, select_all(builder), builder.draw_following_trigger(100ms));
}

// Outages of 3 s, so close together that each node just answers in between.
void add_repeated_outages(Builder& builder) {
  builder.scenario.min_outage_gap = 500ms;
  builder.scenario.workload.late_rank_delay = 12s;
  const std::array selectors{select_root, select_all, select_interior, select_tenth};
  const IndexSet targets = selectors.at(builder.random.draw_integer(selectors.size()))(builder);
  const FaultKind kind = builder.random.draw_boolean(50) ? kPause : kBlackout;
  builder.add_fault(kind, targets, Trigger{.delay = builder.random.draw_duration(1s)});
  for (int count = 0; count < 3; ++count) {
    builder.add_fault(kind, targets, draw_delay(builder, 3500ms, 3700ms));
  }
}

// Only a fence separates two pauses of a node, and the root pauses with the second.
void add_pauses_around_fence(Builder& builder) {
  builder.scenario.min_outage_gap = {};
  builder.scenario.node_count = std::max(builder.scenario.node_count, 4U);
  builder.scenario.workload = {.round_count = 40, .max_subset_count = 1, .max_compute_time = 3ms};
  const IndexSet node = select_leaf(builder);
  builder.add_fault(kPause, node, Trigger{.delay = builder.random.draw_duration(100ms)});
  builder.add_fault(kPause, node | select_root(builder),
                    Trigger{.event = Trigger::Event::kFenceAfterOutage});
}

// Nodes pause while the root does, so that together they are silent for up to 6 s.
void add_overlapping_pauses(Builder& builder) {
  builder.scenario.min_outage_gap = -kToleratedOutage;
  builder.scenario.workload.late_rank_delay = 12s;
  builder.add_fault(kPause, select_root(builder),
                    Trigger{.delay = builder.random.draw_duration(1s)});
  builder.add_fault(kPause, select_twentieth(builder), builder.draw_following_trigger(3s));
}

// A node freezes with a fence's outcome unread, and resumes after a declaration that it cannot get.
void add_unread_decision(Builder& builder) {
  builder.scenario.node_count = std::max(builder.scenario.node_count, 4U);
  const IndexSet node = select_leaf(builder);
  builder.add_fault(kFreeze, node, draw_step(builder, {"FenceDecision"}));
  builder.add_fault(kPartition, node, draw_delay(builder, 100ms, 3s));
  builder.scenario.faults.back().duration = 10s;
}

// Outages and losses of the root around a detection.
std::map<std::string, Case> make_attached_cases() {
  std::map<std::string, Case> cases;
  cases["attached-outage-in-round"] = [](Builder& builder) {
    // A heartbeat in flight when the outage starts gives the longest silence.
    add_root_outage(builder, draw_step(builder, {"MembershipHeartbeat", "MembershipAnswer"}));
    Fault& outage = builder.scenario.faults.back();
    outage.trigger.frame_index += 2 * builder.scenario.node_count;
    // TCP retransmits exactly 3 s after a send only in the simulator.
    outage.duration += builder.random.draw_duration(90ms);
    builder.scenario.workload.late_rank_delay = 12s;
  };
  cases["attached-outages"] = [](Builder& builder) {
    add_silent_node(builder);
    for (int count = 0; count < 3; ++count) {
      add_root_outage(builder, builder.draw_following_trigger(7s));
    }
  };
  cases["attached-outage-in-detection"] = [](Builder& builder) {
    add_silent_node(builder);
    add_root_outage(builder, builder.draw_following_trigger(9s));
  };
  cases["attached-outage-in-two-detections"] = [](Builder& builder) {
    add_silent_node(builder);
    builder.add_fault(kFreeze, select_interior(builder), builder.draw_following_trigger(6s));
    add_root_outage(builder, builder.draw_following_trigger(3s));
  };
  cases["attached-outage-in-hidden-tree"] = add_outage_in_hidden_tree;
  cases["attached-failover-in-hidden-tree"] = add_losses_in_hidden_tree;
  cases["attached-failover"] = [](Builder& builder) {
    add_silent_node(builder);
    add_root_loss(builder, draw_delay(builder, 3s, 6s), 15);
    builder.add_fault(kFreeze, select_node(builder), builder.draw_following_trigger(4s));
  };
  // The second fault comes about when the delayed verdict is due.
  cases["attached-failover-twice"] = [](Builder& builder) {
    add_silent_node(builder);
    add_root_loss(builder, draw_delay(builder, 4s, 5600ms), 10);
    add_root_loss(builder, draw_delay(builder, 2500ms, 3700ms), 10);
  };
  cases["attached-pause-and-failover"] = [](Builder& builder) {
    add_silent_node(builder);
    builder.scenario.targets_first_root = true;
    builder.add_fault(kPause, select_root(builder), draw_delay(builder, 2s, 5600ms));
    add_root_loss(builder, draw_delay(builder, 2800ms, 3800ms), 10);
  };
  return cases;
}

std::map<std::string, Case> make_resident_cases() {
  std::map<std::string, Case> cases{{"failover-in-view-change", add_root_loss_in_view_change},
                                    {"failover-twice", add_two_root_losses},
                                    {"failover-twice-at-verdict", add_two_losses_at_verdict},
                                    {"failover-at-verdict", add_root_losses_at_verdict},
                                    {"failover-and-pause", add_root_loss_and_pause},
                                    {"failover-long-outage", add_long_root_outage}};
  cases.merge(make_attached_cases());
  cases["resident-pauses-around-fence"] = add_pauses_around_fence;
  cases["resident-overlapping-pauses"] = add_overlapping_pauses;
  cases["resident-failing-heads"] = add_failing_heads;
  cases["resident-bound"] = [](Builder& builder) { add_aimed_faults(builder, false); };
  // These exceed the faults of the derived bound, and keep the deadline of 9.5 s.
  for (const bool fails_successors : {false, true}) {
    cases[fails_successors ? "resident-bound+successors" : "resident-bound+deadline"] =
        [=](Builder& builder) {
          add_aimed_faults(builder, fails_successors);
          builder.scenario.detection_timeout = builder.scenario.fence_timeout = 9500ms;
        };
  }
  cases["resident-repeated-outages"] = add_repeated_outages;
  cases["failover-dead-node-returns"] = add_return_to_replaced_root;
  cases["failover"] = [](Builder& builder) { add_root_loss(builder); };
  cases["failover-in-launch"] = [](Builder& builder) {
    add_root_loss(builder, draw_step(builder, {"LogSegment", "JobSpec", "JobPrepared", "StartJob",
                                               "JobStarted", "JobDrained", "RemoveJob"}));
  };
  cases["failover-in-fence"] = [](Builder& builder) {
    const Trigger trigger =
        draw_step(builder, {"FenceEnterVote", "FenceNotice", "FenceOpened", "FenceTransferRequest",
                            "FenceTransferVote", "FenceConfirmRequest", "FenceConfirmVote",
                            "FenceProposal", "FenceProposalVote", "FenceDecision"});
    if (trigger.frame_name.starts_with("FenceTransfer")) {
      builder.scenario.workload.max_value_size = 40'000;
    }
    add_root_loss(builder, trigger);
  };
  cases["failover-after-rank-crash"] = [](Builder& builder) {
    builder.add_fault(kCrashRank, select_rank(builder));
    add_root_loss(builder, builder.draw_following_trigger(25ms));
    builder.add_fault(kCrashRank, select_rank(builder), builder.draw_following_trigger(5s));
  };
  cases["failover-without-node-0"] = [](Builder& builder) {
    builder.scenario.node_count = std::max(builder.scenario.node_count, 2U);
    builder.scenario.nodes_failing_root_start = select_node_zero(builder);
    add_root_loss(builder, std::nullopt, 0);
  };
  cases["failover-streamed"] = [](Builder& builder) {
    Scenario& scenario = builder.scenario;
    scenario.is_streamed = true;
    if (scenario.node_count <= kHolderCount) scenario.node_count += kHolderCount;
    scenario.workload.has_collectives = true;
    scenario.workload.max_value_size = 100'000;
    add_root_loss(
        builder,
        draw_step(builder, {"FenceStreamVote", "FenceDecision", "RecordBatch", "BackupOffer"}), 30);
  };
  cases["resident-pause"] = [](Builder& builder) {
    add_single_fault(builder,
                     {"", kPause, builder.random.draw_boolean(70) ? select_root : select_interior});
  };
  cases["resident-blackout"] = [](Builder& builder) {
    add_single_fault(builder, {"", kBlackout, select_all});
  };
  // Either side may be the majority.
  cases["resident-partition"] = [](Builder& builder) {
    builder.add_fault(kPartition, select_rack(builder));
  };
  cases["resident-random"] = [](Builder& builder) {
    add_random_faults(builder, 1 + builder.random.draw_integer(4), 60);
    if (builder.random.draw_boolean(50)) {
      add_root_loss(builder, builder.draw_following_trigger(6s), 20);
    }
    for (Fault& fault : builder.scenario.faults) {
      if (fault.kind == kKillLauncher) fault.kind = kDelayPackets;
    }
  };
  return cases;
}

}  // namespace

std::map<std::string, Case> make_detection_cases() {
  std::map<std::string, Case> cases;
  cases["pauses-around-fence"] = add_pauses_around_fence;
  cases["overlapping-pauses"] = add_overlapping_pauses;
  cases["unread-decision"] = add_unread_decision;
  cases["failing-heads"] = add_failing_heads;
  cases["bound"] = [](Builder& builder) { add_aimed_faults(builder, false); };
  cases["repeated-outages"] = add_repeated_outages;
  cases["outage-in-hidden-tree"] = add_outage_in_hidden_tree;
  for (const auto& [name, add_faults] : make_resident_cases()) {
    cases[name] = [add_faults = add_faults](Builder& builder) {
      make_resident(builder);
      add_faults(builder);
    };
  }
  return cases;
}

}  // namespace banyan::simulation
