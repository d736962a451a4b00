#pragma once

#include <sys/types.h>

#include <optional>

namespace banyan::os {

// Returns the user who created the other end of `socket`, an IPv4 TCP connection within this
// network namespace, or nullopt if that end is closed. Throws std::system_error.
std::optional<uid_t> find_tcp_peer_user(int socket);

}  // namespace banyan::os
