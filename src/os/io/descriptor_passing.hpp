// One descriptor, with one byte or a short text, over a Unix socket. Header-only: libbanyan
// includes it.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <span>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

struct DescriptorMessage {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  // CMSG_LEN leaves no room for a second descriptor.
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

// Without a text, it sends one byte. It blocks only if `flags` allow it.
inline bool send_descriptor(int socket, int descriptor, std::span<char> text = {},
                            int flags = MSG_DONTWAIT) {
  DescriptorMessage message;
  if (!text.empty()) message.vector = {text.data(), text.size()};
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  return TEMP_FAILURE_RETRY(sendmsg(socket, &message.header, flags | MSG_NOSIGNAL)) > 0;
}

// Likewise. The result is empty if no descriptor has arrived.
inline FileDescriptor receive_descriptor(int socket, std::span<char> text = {},
                                         int flags = MSG_DONTWAIT) {
  DescriptorMessage message;
  if (!text.empty()) message.vector = {text.data(), text.size()};
  if (TEMP_FAILURE_RETRY(recvmsg(socket, &message.header, flags | MSG_CMSG_CLOEXEC)) < 0) return {};
  const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) return {};
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
  return FileDescriptor(descriptor);
}

}  // namespace banyan::os
