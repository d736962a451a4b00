// Heartbeats, answers, probes, views and an election, while a node pauses and two processes crash.
#include "core/membership/node_membership.hpp"
#include "core/membership/root_membership.hpp"
#include "fuzz/corrupting_transport.hpp"
#include "support/simulated_network.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  using namespace std::chrono_literals;
  constexpr uint32_t kNodeCount = 5;
  SimulatedNetwork network(1);
  FrameCorrupter corrupter(input);
  std::vector<NodeEntry> entries(kNodeCount);
  for (NodeEntry& entry : entries) entry = network.add_process().get_node_entry();
  SimulatedProcess& root_process = network.add_process();
  const auto table = std::make_shared<NodeTable>(2, root_process.get_node_entry(), entries,
                                                 /*is_resident=*/input.ConsumeBool());
  const auto get_transport = [&](SimulatedProcess& process) -> Transport& {
    return corrupter.wrap_transport(process.get_transport(SimulatedService::kMembership));
  };
  const auto make_callbacks = [](SimulatedProcess& process) {
    return MembershipCallbacks{.on_fenced_out = [&process](FencingReason) { process.crash(); }};
  };
  std::deque<RootMembership> roots;
  std::deque<NodeMembership> nodes;
  roots.emplace_back(root_process, get_transport(root_process), table,
                     make_callbacks(root_process));
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    SimulatedProcess& process = network.get_process(node);
    MembershipCallbacks callbacks = make_callbacks(process);
    callbacks.start_root = [&](const NodeTable&, const wire::CandidacyT& candidacy) {
      SimulatedProcess& candidate = network.add_process();
      roots.emplace_back(candidate, get_transport(candidate),
                         table->replace_root(candidate.get_node_entry()), make_callbacks(candidate),
                         candidacy);
    };
    nodes.emplace_back(process, get_transport(process), table, node, callbacks);
  }
  network.run_for(300ms);
  network.get_process(0).pause_for(700ms);
  network.run_for(600ms);
  network.get_process(1).crash();
  network.run_for(200ms);
  root_process.crash();
  network.run_for(300ms);
}

}  // namespace banyan::test
