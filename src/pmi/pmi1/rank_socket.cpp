#include "pmi/pmi1/rank_socket.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "os/process/descendants.hpp"
#include "pmi/pmix/pmix_library.hpp"

namespace banyan::pmi {

void enable_sender_ids(int socket) {
  const int is_enabled = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof(is_enabled));
}

ssize_t receive_from_rank(int socket, std::span<char> buffer, pid_t* sender_pid) {
  if (sender_pid == nullptr) return ::recv(socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  // The credentials come first and leave no room for a descriptor.
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  ucred credentials{};
  if (header != nullptr && header->cmsg_type == SCM_CREDENTIALS) {
    std::memcpy(&credentials, CMSG_DATA(header), sizeof(credentials));
  }
  *sender_pid = credentials.pid;
  return size;
}

void stop_job_process(pid_t pid, std::string_view job_name) {
  if (pid > 0 &&
      (is_job_process(pid, job_name) || std::ranges::count(os::list_descendants(), pid) > 0)) {
    ::kill(pid, SIGSTOP);
  }
}

}  // namespace banyan::pmi
