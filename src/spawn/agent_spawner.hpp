#pragma once

#include <map>
#include <optional>

#include "core/launch/launch_ports.hpp"
#include "net/host_resolver.hpp"
#include "net/tcp/network.hpp"
#include "spawn/local_spawner.hpp"

namespace banyan::spawn {

// Starts daemons through the agent of each host (agent.hpp). With --nodes-per-host, a daemon starts
// those of its own host itself.
class AgentSpawner final : public Spawner, private LinkHandler {
 public:
  // own_host is the host of the caller's ticket, or nullopt on the root.
  AgentSpawner(asio::io_context& context, Scheduler& scheduler, std::optional<std::string> own_host)
      : context_(context),
        scheduler_(scheduler),
        own_host_(std::move(own_host)),
        local_spawner_(context) {}

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  void cancel_spawns() override;

 private:
  void create_network(const wire::TreeOptionsT& options);
  void finish_request(LinkId link, const std::string& failure);

  void on_link_connected(LinkId link) override { connect_timers_.erase(link); }
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  asio::io_context& context_;
  Scheduler& scheduler_;
  std::optional<std::string> own_host_;
  LocalSpawner local_spawner_;
  uint16_t port_ = 0;
  // Both are created by the first spawn, which most daemons never make.
  std::optional<net::Network> network_;
  std::optional<net::HostResolver> resolver_;
  std::map<LinkId, FailureHandler> requests_;
  std::map<LinkId, Timer> connect_timers_;  // not on the root, which has no fallback
};

}  // namespace banyan::spawn
