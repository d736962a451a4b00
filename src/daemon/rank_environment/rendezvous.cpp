#include "daemon/rank_environment/rendezvous.hpp"

#include <netinet/in.h>

#include "os/io/system_error.hpp"

namespace banyan {

PortReservation reserve_port() {
  constexpr const char* kOperation = "cannot reserve a port for --framework";
  os::FileDescriptor socket(
      os::check_result(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), kOperation));
  sockaddr_in address{.sin_family = AF_INET};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  os::check_result(::bind(socket.get(), generic_address, size), kOperation);
  os::check_result(::getsockname(socket.get(), generic_address, &size), kOperation);
  // Only now, since with this option the kernel may choose the port of another reservation.
  constexpr int kIsEnabled = 1;
  os::check_result(
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &kIsEnabled, sizeof(kIsEnabled)),
      kOperation);
  return {std::move(socket), ntohs(address.sin_port)};
}

}  // namespace banyan
