#include "spawn/agent_spawner.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "core/launch/host_name.hpp"
#include "spawn/agent.hpp"
#include "wire/agent_generated.h"

namespace banyan::spawn {

void AgentSpawner::start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) {
  if (ticket.options->nodes_per_host > 1 && ticket.host == own_host_) {
    // The launcher's path need not exist on this host.
    local_spawner_.start_daemon(std::filesystem::read_symlink("/proc/self/exe"), ticket,
                                std::move(on_failure));
    return;
  }
  if (!network_) create_network(*ticket.options);
  if (!resolver_) resolver_.emplace(context_);
  wire::AgentRequestT request;
  request.ticket = std::make_unique<wire::TicketT>(ticket);
  auto send_request = [this, frame = make_frame(request), on_failure = std::move(on_failure)](
                          const Endpoint& endpoint, const std::string& error) {
    if (!error.empty()) {
      on_failure(error);
      return;
    }
    Transport& transport = network_->get_transport(net::Service::kLaunch);
    const LinkId link = transport.open_link(endpoint, kAgentIncarnation);
    transport.send_frame(link, frame);
    requests_.emplace(link, on_failure);
    if (!own_host_) return;
    connect_timers_.try_emplace(link, scheduler_)
        .first->second.start(kSpawnConnectTimeout, [this, link] {
          on_link_closed(link, CloseReason::kUnreachable, "timed out");
        });
  };
  resolver_->resolve_host(std::string(strip_user_name(ticket.host)), port_,
                          std::move(send_request));
}

void AgentSpawner::cancel_spawns() {
  resolver_.reset();
  local_spawner_.cancel_spawns();
  while (!requests_.empty()) finish_request(requests_.begin()->first, {});
}

void AgentSpawner::create_network(const wire::TreeOptionsT& options) {
  port_ = options.agent_port;
  network_.emplace(context_, context_,
                   net::NetworkOptions{.key = options.agent_key,
                                       .incarnation = kAgentIncarnation,
                                       .is_listening = false,
                                       .has_forward_secrecy = true});
  network_->get_transport(net::Service::kLaunch).set_handler(this);
}

void AgentSpawner::finish_request(LinkId link, const std::string& failure) {
  network_->get_transport(net::Service::kLaunch).close_link(link);
  connect_timers_.erase(link);
  const auto request = requests_.extract(link);
  if (!failure.empty()) request.mapped()(failure);
}

void AgentSpawner::on_frame(LinkId link, const Frame& frame) {
  const auto reply = unpack_header<wire::AgentReplyT>(frame);
  finish_request(link, reply ? reply->failure : "the agent sent a malformed reply");
}

void AgentSpawner::on_link_closed(LinkId link, CloseReason /*reason*/, const std::string& detail) {
  finish_request(link,
                 fmt::format("the connection to the agent on port {} failed: {}", port_, detail));
}

}  // namespace banyan::spawn
