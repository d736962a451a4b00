#include "net/local/status_socket.hpp"

#include <fmt/format.h>

#include <set>

#include "net/local/user_socket.hpp"
#include "os/io/io.hpp"
#include "os/io/random.hpp"

namespace banyan::net {
namespace {

constexpr size_t kIdLength = 16;

std::string get_name_prefix() { return fmt::format("banyan/{}/", ::geteuid()); }

}  // namespace

std::string generate_status_socket_name() {
  return fmt::format("{}{:0{}x}", get_name_prefix(), os::generate_random_id(), kIdLength);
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
    auto socket = connect_user_socket(name);
    if (socket && !may_peer_be_unmapped_user(socket.get())) sockets.push_back(std::move(socket));
  }
  return sockets;
}

}  // namespace banyan::net
