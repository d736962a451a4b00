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

  void prepare_spawn(const wire::TicketT& ticket) override;
  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  void cancel_spawns() override;

 private:
  struct Request {
    explicit Request(Scheduler& scheduler) : connect_timer(scheduler) {}

    LinkId link = 0;  // 0 while the host name is resolved
    bool is_connected = false;
    Frame frame;
    FailureHandler on_failure;  // empty, like `frame`, before start_spawn
    Timer connect_timer;        // not on the root, which has no fallback
  };

  bool is_local_spawn(const wire::TicketT& ticket) const;
  Transport& get_transport() { return network_->get_transport(net::Service::kLaunch); }
  void create_network(const wire::TreeOptionsT& options);
  void open_link(SlotIndex slot, const Endpoint& endpoint);
  void send_request_if_ready(Request& request);
  void finish_request(SlotIndex slot, const std::string& failure);

  void on_link_connected(LinkId link) override;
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
  std::map<SlotIndex, Request> requests_;
  std::map<LinkId, SlotIndex> link_slots_;
};

}  // namespace banyan::spawn
