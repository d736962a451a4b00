// How `banyan status` finds the roots of one user on one machine. Each root listens on an abstract
// Unix socket, which is no file and disappears with its process. Such a socket has no permissions,
// so both sides check the other's user id.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "os/file_descriptor.hpp"

namespace banyan::net {

// Non-blocking. Throws std::system_error.
os::FileDescriptor create_status_listener();
bool is_peer_same_user(int socket);

// The names of this user's status sockets in `socket_table`, the contents of /proc/net/unix.
std::vector<std::string> find_status_socket_names(std::string_view socket_table);
// One connection to each root.
std::vector<os::FileDescriptor> connect_status_sockets();

}  // namespace banyan::net
