// Identifies the process that writes to a Unix socket, which several may have inherited.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace banyan::os {

// Applies to what the peer writes from now on.
inline void set_sender_reporting(int socket, bool is_enabled) {
  const int value = is_enabled ? 1 : 0;
  ::setsockopt(socket, SOL_SOCKET, SO_PASSCRED, &value, sizeof(value));
}

// As a non-blocking recv. If it returns data, sender_pid becomes its writer's id in the caller's
// PID namespace, or 0 if that is unknown.
inline ssize_t receive_with_sender(int socket, void* buffer, size_t capacity, pid_t& sender_pid) {
  iovec vector{buffer, capacity};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  // The credentials come first and leave no room for a descriptor.
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size <= 0) return size;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  ucred credentials{};
  if (header != nullptr && header->cmsg_type == SCM_CREDENTIALS) {
    std::memcpy(&credentials, CMSG_DATA(header), sizeof(credentials));
  }
  sender_pid = credentials.pid;
  return size;
}

}  // namespace banyan::os
