#include "os/io/tcp_peer.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "os/io/file_descriptor.hpp"
#include "os/io/system_error.hpp"

namespace banyan::os {
namespace {

std::optional<inet_diag_msg> find_tcp_socket(const sockaddr_in& source,
                                             const sockaddr_in& destination) {
  constexpr const char* kOperation = "cannot query NETLINK_SOCK_DIAG for a connection's user";
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = AF_INET;
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.id = {.idiag_sport = source.sin_port,
                     .idiag_dport = destination.sin_port,
                     .idiag_src = {source.sin_addr.s_addr},
                     .idiag_dst = {destination.sin_addr.s_addr},
                     .idiag_if = 0,
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  const FileDescriptor kernel(
      check_result(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), kOperation));
  check_result(::send(kernel.get(), &request, sizeof(request), 0), kOperation);
  // The kernel queues the response during the send. Its attributes are truncated.
  struct {
    nlmsghdr header;
    union {
      inet_diag_msg socket;
      nlmsgerr failure;
    };
  } response{};
  check_result(::recv(kernel.get(), &response, sizeof(response), MSG_DONTWAIT), kOperation);
  if (response.header.nlmsg_type == SOCK_DIAG_BY_FAMILY) return response.socket;
  if (response.failure.error == -ENOENT) return std::nullopt;
  throw std::system_error(-response.failure.error, std::generic_category(), kOperation);
}

}  // namespace

std::optional<TcpPeer> find_tcp_peer(int socket) {
  sockaddr_in local{};
  sockaddr_in peer{};
  socklen_t size = sizeof(local);
  check_result(::getsockname(socket, reinterpret_cast<sockaddr*>(&local), &size), "getsockname");
  const auto read_peer_address = [&] {
    return ::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0;
  };
  if (!read_peer_address()) return std::nullopt;
  const auto peer_socket = find_tcp_socket(peer, local);
  // A kernel without tcp_diag reports ENOENT for every socket, including our connected one.
  if (!peer_socket && !find_tcp_socket(local, peer) && read_peer_address()) {
    throw std::system_error(ENOTSUP, std::generic_category(),
                            "cannot find a connection's user without the kernel's tcp_diag");
  }
  // A closed socket has no inode and may report user 0. If the connection is gone, the lookup can
  // match a listener on the peer's port, which has no destination port.
  if (!peer_socket || peer_socket->idiag_inode == 0 ||
      peer_socket->id.idiag_dport != local.sin_port) {
    return std::nullopt;
  }
  return TcpPeer{peer_socket->idiag_uid, peer_socket->idiag_inode};
}

}  // namespace banyan::os
