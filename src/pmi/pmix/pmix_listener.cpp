#include "pmi/pmix/pmix_listener.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

#include "os/io/system_error.hpp"

namespace banyan::pmi {
namespace {

// The kernel holds back a silent connection for this long. A client writes its handshake at once.
constexpr int kHandshakeTimeoutS = 600;

void set_tcp_option(int socket, int option, int value) {
  os::check_result(::setsockopt(socket, IPPROTO_TCP, option, &value, sizeof(value)), "setsockopt");
}

}  // namespace

PmixListener open_pmix_listener() {
  constexpr const char* kOperation = "cannot open a loopback port for PMIx";
  os::FileDescriptor socket(os::check_result(
      ::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kOperation));
  set_tcp_option(socket.get(), TCP_DEFER_ACCEPT, kHandshakeTimeoutS);
  set_tcp_option(socket.get(), TCP_NODELAY, 1);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  os::check_result(::bind(socket.get(), generic_address, address_size), kOperation);
  os::check_result(::listen(socket.get(), SOMAXCONN), kOperation);
  os::check_result(::getsockname(socket.get(), generic_address, &address_size), kOperation);
  return {std::move(socket), ntohs(address.sin_port)};
}

os::FileDescriptor accept_pmix_client(int listener, std::string_view job_name) {
  os::FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket && (errno == EAGAIN || errno == ECONNABORTED)) return {};
  os::check_result(socket.get(), "cannot accept a PMIx client");
  std::array<char, 1024> handshake;
  const ssize_t size =
      ::recv(socket.get(), handshake.data(), handshake.size(), MSG_PEEK | MSG_DONTWAIT);
  if (size <= 0 || std::string_view(handshake.data(), size).find(job_name) == std::string::npos) {
    return {};
  }
  return socket;
}

}  // namespace banyan::pmi
