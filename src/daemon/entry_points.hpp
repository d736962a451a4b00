#pragma once

#include <string_view>

#include "os/io/file_descriptor.hpp"
#include "spawn/fork_spawner.hpp"

namespace banyan {

// `banyan daemon`: reads a ticket from stdin and forks the node's watchdog and daemon.
// Returns an exit status only if that fails.
int run_daemon();

// With SpawnMethod::Fork: the caller becomes the watchdog of the only node of `tree`.
[[noreturn]] int run_forked_node(const wire::TreeSpecT& tree, spawn::ForkSockets& root_sockets);

// The root of `tree`, which belongs to the launcher at the other end of `launcher_socket`
// (launcher.fbs). `node_sockets` are open only with SpawnMethod::Fork.
[[noreturn]] int run_root(os::FileDescriptor launcher_socket, const wire::TreeSpecT& tree,
                          spawn::ForkSockets& node_sockets);

inline constexpr std::string_view kSuccessorSubcommand = "root";

// `banyan root`: reads a wire::SuccessorTicket from stdin and stands for election.
// Returns an exit status only if that fails.
int run_successor_root();

// `banyan backup`: reads a wire::BackupTicket from stdin, and serves the nodes until it is killed.
// Returns an exit status only if it cannot.
int run_backup();

}  // namespace banyan
