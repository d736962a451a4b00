#include "daemon/ranks/rank_front_end.hpp"

#include <fmt/format.h>

#include "os/io/io.hpp"

namespace banyan {

os::FileDescriptor RankInheritance::add_socket(const char* variable_name,
                                               const char* inode_variable_name) {
  Socket socket;
  if (const size_t index = standby_socket_variables.size(); index < standby_sockets.size()) {
    socket = std::move(standby_sockets[index]);
    standby_socket_variables.push_back(variable_name);
  } else {
    auto [daemon_end, rank_end] = os::create_socket_pair();
    socket.daemon_end = std::move(daemon_end);
    if (inode_variable_name != nullptr) socket.rank_inode = os::get_inode_number(rank_end.get());
    descriptors.push_back(
        {variable_name, std::make_shared<os::FileDescriptor>(std::move(rank_end))});
  }
  if (inode_variable_name != nullptr) {
    environment.push_back(fmt::format("{}={}", inode_variable_name, socket.rank_inode));
  }
  return std::move(socket.daemon_end);
}

}  // namespace banyan
