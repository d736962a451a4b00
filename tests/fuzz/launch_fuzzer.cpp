// The frames of a launch of 6 nodes.
#include "core/launch/daemon_launch.hpp"
#include "core/launch/root_launch.hpp"
#include "fuzz/corrupting_transport.hpp"
#include "support/simulated_spawner.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  SimulatedNetwork network(1);
  FrameCorrupter corrupter(input);
  SimulatedHosts hosts{network};
  std::deque<SimulatedSpawner> spawners;
  std::vector<std::unique_ptr<SpawnTree>> launches;
  const auto make_ports = [&](SimulatedProcess& process) {
    return LaunchPorts{process,
                       corrupter.wrap_transport(process.get_transport(SimulatedService::kLaunch)),
                       spawners.emplace_back(hosts, process)};
  };
  hosts.choose_behavior = [](ProcessIndex, const wire::TicketT&) {
    return SpawnBehavior{std::chrono::milliseconds(50)};
  };
  hosts.run_daemon = [&](SimulatedProcess& process, const wire::TicketT& ticket) {
    launches.push_back(std::make_unique<DaemonLaunch>(
        make_ports(process), process.get_node_entry(), ticket,
        LaunchCallbacks{[] {}, [](const auto&, NodeIndex) {},
                        [&process](const auto&) { process.crash(); }}));
  };

  wire::TreeSpecT spec;
  spec.hosts = {"a", "b", "c", "d", "e", "f"};
  spec.launch_timeout_ms = 2000;
  spec.options = std::make_unique<wire::TreeOptionsT>();
  spec.options->spawn_method = wire::SpawnMethod::Ssh;
  spec.options->spawn_concurrency = 1;
  int outcome_count = 0;
  SimulatedProcess& root = network.add_process();
  launches.push_back(std::make_unique<RootLaunch>(
      make_ports(root), root.get_node_entry(), spec, std::vector<uint8_t>{1},
      LaunchCallbacks{{},
                      [&](const auto&, NodeIndex) { ++outcome_count; },
                      [&](const auto&) { ++outcome_count; }}));
  network.run_for(std::chrono::seconds(5));
  check_invariant(outcome_count == 1, "the root did not report exactly one outcome");
}

}  // namespace banyan::test
