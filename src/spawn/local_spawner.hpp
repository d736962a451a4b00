#pragma once

#include <map>

#include "core/launch/launch_ports.hpp"
#include "spawn/starter.hpp"

namespace banyan::spawn {

// Starts daemons on this machine, whatever their host names.
class LocalSpawner final : public Spawner {
 public:
  // A daemon passes `shares_session`, as in os::Watchdog::Options.
  explicit LocalSpawner(asio::io_context& context, bool shares_session = false)
      : context_(context), shares_session_(shares_session) {}

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  void start_daemon(const std::string& executable, wire::TicketT ticket, FailureHandler on_failure);
  void cancel_spawns() override { starters_.clear(); }

 private:
  asio::io_context& context_;
  bool shares_session_;
  std::map<SlotIndex, Starter> starters_;
};

}  // namespace banyan::spawn
