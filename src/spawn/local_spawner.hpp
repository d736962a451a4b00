#pragma once

#include <map>

#include "core/launch/launch_ports.hpp"
#include "spawn/starter.hpp"

namespace banyan::spawn {

// Starts daemons on this machine, whatever their host names.
class LocalSpawner final : public Spawner {
 public:
  explicit LocalSpawner(asio::io_context& context) : context_(context) {}

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  void start_daemon(const std::string& executable, const wire::TicketT& ticket,
                    FailureHandler on_failure);
  void cancel_spawns() override { starters_.clear(); }

 private:
  asio::io_context& context_;
  std::map<SlotIndex, Starter> starters_;
};

}  // namespace banyan::spawn
