// Abstract Unix sockets between processes of one user. Such a socket is no file and disappears with
// its process. It has no permissions, so both sides check the other's user id.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <string>

#include "os/io/file_descriptor.hpp"

namespace banyan::net {

class UserSocketListener {
 public:
  // Throws std::system_error.
  UserSocketListener(asio::io_context& context, const std::string& name,
                     std::function<void(os::FileDescriptor)> on_accepted);

 private:
  void wait_for_client();
  void accept_client();

  asio::posix::stream_descriptor socket_;
  asio::steady_timer retry_timer_;
  std::function<void(os::FileDescriptor)> on_accepted_;
};

// Does not block. The result is non-blocking, or empty unless a process of this user listens on
// `name`.
os::FileDescriptor connect_user_socket(const std::string& name);

// Whether the check of the user id may have admitted another user of a user namespace's host.
bool may_peer_be_unmapped_user(int socket);

}  // namespace banyan::net
