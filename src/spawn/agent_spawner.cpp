#include "spawn/agent_spawner.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "core/launch/host_name.hpp"
#include "spawn/agent.hpp"
#include "wire/agent_generated.h"

namespace banyan::spawn {

bool AgentSpawner::is_local_spawn(const wire::TicketT& ticket) const {
  return ticket.options->nodes_per_host > 1 && ticket.host == own_host_;
}

void AgentSpawner::prepare_spawn(const wire::TicketT& ticket) {
  if (is_local_spawn(ticket) || !requests_.try_emplace(ticket.slot, scheduler_).second) return;
  if (!network_) create_network(*ticket.options);
  if (!resolver_) resolver_.emplace(context_);
  resolver_->resolve_host(
      std::string(strip_user_name(ticket.host)), port_,
      [this, slot = ticket.slot](const Endpoint& endpoint, const std::string& error) {
        error.empty() ? open_link(slot, endpoint) : finish_request(slot, error);
      });
}

void AgentSpawner::start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) {
  if (is_local_spawn(ticket)) {
    // The launcher's path need not exist on this host.
    local_spawner_.start_daemon(std::filesystem::read_symlink("/proc/self/exe"), ticket,
                                std::move(on_failure));
    return;
  }
  prepare_spawn(ticket);  // also repeats an earlier attempt that has failed
  wire::AgentRequestT message;
  message.ticket = std::make_unique<wire::TicketT>(ticket);
  Request& request = requests_.at(ticket.slot);
  request.frame = make_frame(message);
  request.on_failure = std::move(on_failure);
  send_request_if_ready(request);
}

void AgentSpawner::open_link(SlotIndex slot, const Endpoint& endpoint) {
  Request& request = requests_.at(slot);
  request.link = get_transport().open_link(endpoint, kAgentIncarnation);
  link_slots_.emplace(request.link, slot);
  send_request_if_ready(request);
}

void AgentSpawner::send_request_if_ready(Request& request) {
  if (request.link == 0 || !request.on_failure) return;
  get_transport().send_frame(request.link, std::move(request.frame));
  if (!own_host_ || request.is_connected) return;
  request.connect_timer.start(kSpawnConnectTimeout, [this, link = request.link] {
    on_link_closed(link, CloseReason::kUnreachable, "timed out");
  });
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
  get_transport().set_handler(this);
}

void AgentSpawner::finish_request(SlotIndex slot, const std::string& failure) {
  Request& request = requests_.at(slot);
  const FailureHandler on_failure = std::move(request.on_failure);
  get_transport().close_link(request.link);
  link_slots_.erase(request.link);
  requests_.erase(slot);
  if (on_failure && !failure.empty()) on_failure(failure);
}

void AgentSpawner::on_link_connected(LinkId link) {
  Request& request = requests_.at(link_slots_.at(link));
  request.is_connected = true;
  request.connect_timer.cancel();
}

void AgentSpawner::on_frame(LinkId link, const Frame& frame) {
  const auto reply = unpack_header<wire::AgentReplyT>(frame);
  finish_request(link_slots_.at(link), reply ? reply->failure : "the agent sent a malformed reply");
}

void AgentSpawner::on_link_closed(LinkId link, CloseReason /*reason*/, const std::string& detail) {
  finish_request(link_slots_.at(link),
                 fmt::format("the connection to the agent on port {} failed: {}", port_, detail));
}

}  // namespace banyan::spawn
