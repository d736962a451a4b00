#pragma once

#include <string_view>

#include "os/file_descriptor.hpp"

namespace banyan {

// `banyan daemon`: reads a ticket from stdin and forks the node's watchdog and daemon.
// Returns an exit status only if that fails.
int run_daemon();

// The root of a tree that belongs to the launcher at the other end of `launcher_socket`.
[[noreturn]] int run_root(os::FileDescriptor launcher_socket);

inline constexpr std::string_view kSuccessorSubcommand = "root";

// `banyan root`: reads a wire::SuccessorTicket from stdin and stands for election.
// Returns an exit status only if that fails.
int run_successor_root();

}  // namespace banyan
