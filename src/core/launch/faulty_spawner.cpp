#include "core/launch/faulty_spawner.hpp"

#include <algorithm>

namespace banyan {

void FaultySpawner::start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) {
  const auto& faults = ticket.options->spawn_faults;
  const auto fault = std::ranges::find(faults, ticket.slot, &wire::SpawnFault::slot);
  if (fault == faults.end()) {
    spawner_->start_spawn(ticket, std::move(on_failure));
  } else if (fault->kind() == wire::SpawnFaultKind::Refused) {
    timers_.emplace_back(scheduler_).start({}, [on_failure] {
      on_failure("refused by --spawn-faults");
    });
  } else if (fault->kind() == wire::SpawnFaultKind::Slow) {
    timers_.emplace_back(scheduler_)
        .start(std::chrono::milliseconds(fault->delay_ms()),
               [this, ticket, on_failure] { spawner_->start_spawn(ticket, on_failure); });
  }
}

void FaultySpawner::cancel_spawns() {
  timers_.clear();
  spawner_->cancel_spawns();
}

// Unlike a real slow host, an emulated one never starts once it has been replaced.
void FaultySpawner::commit_spawns() {
  timers_.clear();
  spawner_->commit_spawns();
}

}  // namespace banyan
