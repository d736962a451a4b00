// Header-only: libbanyan includes it.
#pragma once

#include <sys/socket.h>

namespace banyan::os {

// A Unix socket's buffer does not grow by itself, and a full one costs a wake-up. The kernel limits
// the size to net.core.wmem_max, then doubles it.
inline void enlarge_send_buffer(int socket) {
  const int size_bytes = 512 << 10;
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &size_bytes, sizeof size_bytes);
}

}  // namespace banyan::os
