#pragma once

#include <sys/types.h>

#include <optional>

namespace banyan::os {

struct TcpPeer {
  uid_t user_id = 0;  // of its creator
  ino_t inode_number = 0;
};

// Returns the other end of `socket`, an IPv4 TCP connection within this
// network namespace, or nullopt if that end is closed. Throws std::system_error.
std::optional<TcpPeer> find_tcp_peer(int socket);

}  // namespace banyan::os
