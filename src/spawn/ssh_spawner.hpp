#pragma once

#include <optional>

#include "spawn/local_spawner.hpp"

namespace banyan::spawn {

// Starts daemons through ssh, except on the caller's own host. Retries a connection that sshd drops
// before authentication, as it does above MaxStartups.
class SshSpawner final : public Spawner {
 public:
  // own_host is the host of the caller's ticket, or nullopt on the root.
  SshSpawner(asio::io_context& context, Scheduler& scheduler, std::optional<std::string> own_host);

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  void cancel_spawns() override;

 private:
  struct Spawn {
    explicit Spawn(Scheduler& scheduler) : timer(scheduler) {}

    wire::TicketT ticket;
    FailureHandler on_failure;
    uint32_t attempt_count = 0;
    std::optional<Starter> starter;
    Timer timer;
  };

  std::vector<std::string> make_ssh_command(const Spawn& spawn) const;
  void start_attempt(Spawn& spawn);
  void finish_attempt(Spawn& spawn, const std::string& failure);

  asio::io_context& context_;
  Scheduler& scheduler_;
  std::optional<std::string> own_host_;
  LocalSpawner local_spawner_;
  std::map<SlotIndex, Spawn> spawns_;
};

}  // namespace banyan::spawn
