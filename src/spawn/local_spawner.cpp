#include "spawn/local_spawner.hpp"

#include "spawn/daemon_command.hpp"

namespace banyan::spawn {

void LocalSpawner::start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) {
  start_daemon(ticket.options->daemon_path, ticket, std::move(on_failure));
}

void LocalSpawner::start_daemon(const std::string& executable, const wire::TicketT& ticket,
                                FailureHandler on_failure) {
  starters_.try_emplace(
      ticket.slot, context_, make_daemon_command(executable), ticket,
      [this, slot = ticket.slot, on_failure = std::move(on_failure)](const std::string& failure) {
        starters_.erase(slot);
        if (!failure.empty()) on_failure(failure);
      });
}

}  // namespace banyan::spawn
