// Emulates TreeOptions.spawn_faults, for benchmarks. A fault applies to every spawn of its slot.
#pragma once

#include <list>

#include "core/launch/launch_ports.hpp"

namespace banyan {

class FaultySpawner final : public Spawner {
 public:
  FaultySpawner(Scheduler& scheduler, std::unique_ptr<Spawner> spawner)
      : scheduler_(scheduler), spawner_(std::move(spawner)) {}

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  void cancel_spawns() override;
  void commit_spawns() override;

 private:
  Scheduler& scheduler_;
  std::unique_ptr<Spawner> spawner_;
  std::list<Timer> timers_;
};

}  // namespace banyan
