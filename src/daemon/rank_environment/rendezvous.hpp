// Where the ranks of a job with a framework meet: rank 0 listens on a port that its node reserves.
#pragma once

#include <asio/ip/address.hpp>

#include "os/io/file_descriptor.hpp"

namespace banyan {

struct Rendezvous {
  asio::ip::address address;  // of rank 0's node, as this node reaches it
  uint16_t port = 0;
};

// While `socket` is open the kernel assigns the port to no other socket, but a server with
// SO_REUSEADDR can listen on it.
struct PortReservation {
  os::FileDescriptor socket;
  uint16_t port = 0;
};

// Throws std::system_error.
PortReservation reserve_port();

}  // namespace banyan
