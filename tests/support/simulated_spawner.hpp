#pragma once

#include <list>

#include "core/launch/daemon_launch.hpp"
#include "support/simulated_network.hpp"

namespace banyan::test {

// What one spawn does after `latency`, unless it is cancelled or its caller dies first.
struct SpawnBehavior {
  Duration latency{};
  uint32_t process_count = 1;  // 0: the daemon never starts; 2: a doubled spawn
  std::string failure;         // reported to the caller if not empty
};

// What the spawners of one simulation share.
struct SimulatedHosts {
  SimulatedNetwork& network;
  // The main function of a new daemon process.
  std::function<void(SimulatedProcess&, const wire::TicketT&)> run_daemon;
  std::function<SpawnBehavior(ProcessIndex parent, const wire::TicketT&)> choose_behavior =
      [](ProcessIndex, const wire::TicketT&) { return SpawnBehavior{}; };
};

// The Spawner of one simulated process. Like ssh, a spawn proceeds while that process is paused.
class SimulatedSpawner final : public Spawner {
 public:
  SimulatedSpawner(SimulatedHosts& hosts, SimulatedProcess& process)
      : hosts_(hosts), process_(process) {}

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override {
    const SpawnBehavior behavior = hosts_.choose_behavior(process_.get_index(), ticket);
    timers_.emplace_back(hosts_.network.get_scheduler()).start(behavior.latency, [=, this] {
      for (uint32_t index = 0; index < behavior.process_count && process_.is_alive(); ++index) {
        SimulatedProcess& daemon = hosts_.network.add_process();
        daemon.set_incarnation(make_daemon_incarnation(ticket, daemon.get_incarnation()));
        hosts_.run_daemon(daemon, ticket);
      }
    });
    if (behavior.failure.empty()) return;
    timers_.emplace_back(process_).start(behavior.latency, [=] { on_failure(behavior.failure); });
  }

  void cancel_spawns() override { timers_.clear(); }

 private:
  SimulatedHosts& hosts_;
  SimulatedProcess& process_;
  std::list<Timer> timers_;
};

}  // namespace banyan::test
