#include "pmi/pmix/pmix_listener.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "os/io/system_error.hpp"
#include "os/io/tcp_peer.hpp"
#include "os/process/socket_owner.hpp"
#include "os/process/user_id.hpp"

namespace banyan::pmi {
namespace {

// The kernel holds back a connection without data for so long. libpmix 7 sends its handshake only
// after the accept, and earlier releases at once.
constexpr std::chrono::seconds kAcceptDelay{1};

void set_tcp_option(int socket, int option, int value) {
  os::check_result(::setsockopt(socket, IPPROTO_TCP, option, &value, sizeof(value)), "setsockopt");
}

std::string peek_handshake(int socket) {
  std::array<char, 1024> buffer;
  const ssize_t size = ::recv(socket, buffer.data(), buffer.size(), MSG_PEEK | MSG_DONTWAIT);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

// The kernel shows a process's descriptors only to its user, and compares the ids outside all user
// namespaces.
bool is_socket_of_own_user(ino_t inode_number) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    std::istringstream(entry.path().filename().string()) >> pid;
    if (pid > 0 && os::has_open_socket(pid, inode_number)) return true;
  }
  return false;
}

}  // namespace

PmixListener open_pmix_listener() {
  constexpr const char* kOperation = "cannot open a loopback port for PMIx";
  os::FileDescriptor socket(os::check_result(
      ::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), kOperation));
  set_tcp_option(socket.get(), TCP_DEFER_ACCEPT, kAcceptDelay.count());
  set_tcp_option(socket.get(), TCP_NODELAY, 1);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  os::check_result(::bind(socket.get(), generic_address, address_size), kOperation);
  os::check_result(::listen(socket.get(), SOMAXCONN), kOperation);
  os::check_result(::getsockname(socket.get(), generic_address, &address_size), kOperation);
  return {std::move(socket), ntohs(address.sin_port)};
}

os::FileDescriptor accept_own_connection(int listener, std::string_view job_name) {
  os::FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket && (errno == EAGAIN || errno == ECONNABORTED)) return {};
  os::check_result(socket.get(), "cannot accept a PMIx client");
  const auto peer = os::find_tcp_peer(socket.get());
  if (peer && peer->user_id == ::geteuid()) {
    if (!os::has_ambiguous_user_id() || is_socket_of_own_user(peer->inode_number)) return socket;
    // The client may have exited during the search.
    if (!os::find_tcp_peer(socket.get()) || !has_job_handshake(socket.get(), job_name)) return {};
    throw std::system_error(EACCES, std::generic_category(),
                            "a PMIx client's descriptors are unreadable, so it cannot be "
                            "distinguished from a user that this user namespace does not map");
  }
  if (!peer || !has_job_handshake(socket.get(), job_name)) return {};
  // A refused rank would run as a job of size 1.
  throw std::system_error(EACCES, std::generic_category(),
                          fmt::format("a rank connected as user {}, but the job's user is {}",
                                      peer->user_id, ::geteuid()));
}

bool has_job_handshake(int socket, std::string_view job_name) {
  return peek_handshake(socket).find(job_name) != std::string::npos;
}

// The namespace is followed by a 4-byte rank and the library's version. Strings end with a NUL.
ClientHandshake peek_client_handshake(int socket, std::string_view job_name) {
  const std::string text = peek_handshake(socket);
  const size_t name_offset = text.find(job_name);
  if (name_offset == std::string::npos) return {};
  uint32_t rank = 0;
  const size_t rank_offset = name_offset + job_name.size() + 1;
  const size_t version_end = text.find('\0', rank_offset + sizeof(rank));
  if (version_end == std::string::npos) return {};
  std::memcpy(&rank, &text[rank_offset], sizeof(rank));
  std::array<int, 3> release{};
  std::istringstream version(&text[rank_offset + sizeof(rank)]);
  for (int& number : release) (version >> number).ignore();
  return {ntohl(rank), release};
}

}  // namespace banyan::pmi
