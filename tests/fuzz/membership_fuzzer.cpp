// Heartbeats, reports, probe orders and views, while one node pauses and another crashes.
#include "core/membership/membership.hpp"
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
  const auto table =
      std::make_shared<NodeTable>(2, network.add_process().get_node_entry(), entries);
  std::deque<Membership> members;
  for (ProcessIndex index = 0; index <= kNodeCount; ++index) {
    SimulatedProcess& process = network.get_process(index);
    members.emplace_back(
        process, corrupter.wrap_transport(process.get_transport(SimulatedService::kMembership)),
        table, index == kNodeCount ? kRootNode : index, index, 20s,
        MembershipCallbacks{.on_fenced_out = [&process](FencingReason) { process.crash(); }});
  }
  network.run_for(900ms);
  network.get_process(0).pause_for(1200ms);
  network.run_for(1s);
  network.get_process(1).crash();
  network.run_for(1200ms);
}

}  // namespace banyan::test
