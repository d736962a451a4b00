#include "net/status_socket.hpp"

#include <fmt/format.h>

#include <asio/local/stream_protocol.hpp>
#include <set>

#include "os/io.hpp"
#include "os/random.hpp"

namespace banyan::net {
namespace {

constexpr size_t kIdLength = 16;

std::string get_name_prefix() { return fmt::format("banyan/{}/", ::geteuid()); }

asio::local::stream_protocol::endpoint make_abstract_endpoint(const std::string& name) {
  return {'\0' + name};
}

os::FileDescriptor create_socket() {
  return os::FileDescriptor(os::check_result(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot create a socket"));
}

}  // namespace

os::FileDescriptor create_status_listener() {
  // A random name, which no other user can take first.
  const auto endpoint = make_abstract_endpoint(
      fmt::format("{}{:0{}x}", get_name_prefix(), os::generate_random_id(), kIdLength));
  os::FileDescriptor socket = create_socket();
  os::check_result(::bind(socket.get(), endpoint.data(), endpoint.size()), "bind");
  os::check_result(::listen(socket.get(), SOMAXCONN), "listen");
  return socket;
}

bool is_peer_same_user(int socket) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

std::vector<std::string> find_status_socket_names(std::string_view socket_table) {
  const std::string prefix = get_name_prefix();
  const std::string marker = " @" + prefix;
  // An accepted socket has the name of its listener.
  std::set<std::string> names;
  for (size_t offset = socket_table.find(marker); offset != std::string_view::npos;
       offset = socket_table.find(marker, offset + 1)) {
    names.insert(prefix + std::string(socket_table.substr(offset + marker.size(), kIdLength)));
  }
  return {names.begin(), names.end()};
}

std::vector<os::FileDescriptor> connect_status_sockets() {
  std::vector<os::FileDescriptor> sockets;
  for (const std::string& name : find_status_socket_names(os::read_proc_file("/proc/net/unix"))) {
    const auto endpoint = make_abstract_endpoint(name);
    os::FileDescriptor socket = create_socket();
    if (::connect(socket.get(), endpoint.data(), endpoint.size()) == 0 &&
        is_peer_same_user(socket.get())) {
      sockets.push_back(std::move(socket));
    }
  }
  return sockets;
}

}  // namespace banyan::net
