// Runs the launch protocol (core/launch) over the real network and spawners, from the start of a
// process until the commit of the NodeTable.
#pragma once

#include <asio/io_context.hpp>
#include <memory>
#include <string>
#include <vector>

#include "core/launch/launch_ports.hpp"
#include "net/tcp/network.hpp"
#include "spawn/fork_spawner.hpp"
#include "wire/job_spec_generated.h"
#include "wire/launch_generated.h"

namespace banyan {

class RootLaunch;
class DaemonLaunch;

// Reads a daemon's ticket, blocking. Throws std::runtime_error if the input is not a ticket.
wire::TicketT read_ticket(int descriptor);

// The constructors throw std::exception if the process cannot listen. Callbacks run on
// main_context, never inside a constructor, and must not destroy the Bootstrap. It owns the
// network, so it lives as long as the process. Destroying it ends the spawns that are in flight.
class Bootstrap {
 public:
  // On the root, and in `banyan nodes add`. `sockets` are open only with SpawnMethod::Fork.
  Bootstrap(asio::io_context& main_context, asio::io_context& monitor_context,
            const wire::TreeSpecT& tree_spec, spawn::ForkSockets sockets,
            LaunchCallbacks callbacks);
  // On a compute node.
  Bootstrap(asio::io_context& main_context, asio::io_context& monitor_context,
            const wire::TicketT& ticket, spawn::ForkSockets sockets, LaunchCallbacks callbacks);
  // On a root that succeeds another. It only listens: there is no launch.
  Bootstrap(asio::io_context& main_context, asio::io_context& monitor_context,
            const wire::TreeOptionsT& options, const std::vector<uint8_t>& key);
  ~Bootstrap();

  net::Network& get_network() { return *network_; }
  // Only on a root that succeeds another.
  uint64_t get_incarnation() const { return incarnation_; }
  // Only on the root.
  const std::vector<uint8_t>& get_key() const { return key_; }
  // Only on the root, before the commit or failure.
  std::string describe_progress() const;
  // Only on the root, after the commit.
  const std::string& get_host_name(NodeIndex node) const;
  // As RootLaunch::translate_map.
  std::optional<std::string> translate_map(std::vector<wire::MapBlock>& map) const;
  void commit_joined_table(const NodeTable& table);
  // As SpawnTree::list_child_nodes.
  std::vector<NodeIndex> list_child_nodes(const NodeTable& table) const;

 private:
  LaunchPorts get_ports();

  std::vector<uint8_t> key_;
  uint64_t incarnation_ = 0;
  std::unique_ptr<Scheduler> scheduler_;
  std::unique_ptr<net::Network> network_;
  std::unique_ptr<Spawner> spawner_;
  std::unique_ptr<RootLaunch> root_launch_;
  std::unique_ptr<DaemonLaunch> daemon_launch_;
};

}  // namespace banyan
