#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>

namespace banyan::os {

// What a watchdog sends on a new TCP connection once its node has ended. Trivially copyable, for
// shared memory.
struct ExitMessage {
  sockaddr_storage address{};
  socklen_t address_size = 0;  // 0: there is no message
  std::array<uint8_t, 56> bytes{};
};

using ExitMessages = std::array<ExitMessage, 2>;

// Sends them in parallel, and gives up on a connection after 0.5 s.
void send_exit_messages(const ExitMessages& messages);

}  // namespace banyan::os
