#include "net/local/user_socket.hpp"

#include <asio/local/stream_protocol.hpp>
#include <csignal>

#include "os/io/system_error.hpp"
#include "os/process/user_id.hpp"

namespace banyan::net {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

asio::local::stream_protocol::endpoint make_abstract_endpoint(const std::string& name) {
  return {'\0' + name};
}

int create_socket() { return ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0); }

ucred get_peer_credentials(int socket) {
  ucred credentials{.uid = static_cast<uid_t>(-1)};  // no user, if the call fails
  socklen_t size = sizeof credentials;
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials;
}

bool is_peer_same_user(int socket) { return get_peer_credentials(socket).uid == ::geteuid(); }

}  // namespace

bool may_peer_be_unmapped_user(int socket) {
  return os::has_ambiguous_user_id() && !os::is_own_user(get_peer_credentials(socket));
}

UserSocketListener::UserSocketListener(asio::io_context& context, const std::string& name,
                                       std::function<void(os::FileDescriptor)> on_accepted)
    : socket_(context, os::check_result(create_socket(), "cannot create a socket")),
      retry_timer_(context),
      on_accepted_(std::move(on_accepted)) {
  const auto endpoint = make_abstract_endpoint(name);
  os::check_result(::bind(socket_.native_handle(), endpoint.data(), endpoint.size()), "bind");
  os::check_result(::listen(socket_.native_handle(), SOMAXCONN), "listen");
  wait_for_client();
}

void UserSocketListener::wait_for_client() {
  socket_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
    if (!error) accept_client();
  });
}

void UserSocketListener::accept_client() {
  os::FileDescriptor client(::accept4(socket_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!client) {
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([this](std::error_code error) {
      if (!error) wait_for_client();
    });
    return;
  }
  if (is_peer_same_user(client.get())) on_accepted_(std::move(client));
  wait_for_client();
}

os::FileDescriptor connect_user_socket(const std::string& name) {
  const auto endpoint = make_abstract_endpoint(name);
  os::FileDescriptor socket(create_socket());
  if (!socket || ::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 ||
      !is_peer_same_user(socket.get())) {
    return {};
  }
  return socket;
}

}  // namespace banyan::net
