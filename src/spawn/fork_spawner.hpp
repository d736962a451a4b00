// SpawnMethod::Fork, for a tree whose only node is on the launch host. The launcher forks that
// node's watchdog at the same time as the root. Nothing is executed, and the root and the daemon
// are connected by inherited sockets (net/local/pair_transport.hpp).
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>

#include "core/launch/launch_ports.hpp"
#include "net/tcp/network.hpp"

namespace banyan::spawn {

// One process's ends of the socket pairs between the root and the forked node.
struct ForkSockets {
  os::FileDescriptor starter;  // the root has the role of the starter in os/watchdog/watchdog.hpp
  net::PairSockets services;
};

std::pair<ForkSockets, ForkSockets> create_fork_sockets();

// The daemon exists already, so this only reports its failure to call back.
class ForkSpawner final : public Spawner {
 public:
  ForkSpawner(asio::io_context& context, os::FileDescriptor starter_socket)
      : context_(context), starter_socket_(std::move(starter_socket)) {}

  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  // The daemon exits when its link to the root closes.
  void cancel_spawns() override { watched_socket_.reset(); }

 private:
  asio::io_context& context_;
  os::FileDescriptor starter_socket_;  // start_spawn moves it to watched_socket_
  std::shared_ptr<asio::posix::stream_descriptor> watched_socket_;
};

}  // namespace banyan::spawn
