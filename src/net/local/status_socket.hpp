// How `banyan status` finds the roots of one user on one machine. Each root has a
// UserSocketListener.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "os/io/file_descriptor.hpp"

namespace banyan::net {

// A random name, which no other user can take first.
std::string generate_status_socket_name();

// The names of this user's status sockets in `socket_table`, the contents of /proc/net/unix.
std::vector<std::string> find_status_socket_names(std::string_view socket_table);
// One connection to each root.
std::vector<os::FileDescriptor> connect_status_sockets();

}  // namespace banyan::net
