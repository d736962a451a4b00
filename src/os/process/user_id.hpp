// The PMIx client includes this file, and links no other code of `os`.
#pragma once

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

// Whether the kernel reports other users with the id of this process's user. In a user namespace,
// every unmapped user appears with the overflow id.
inline bool has_ambiguous_user_id() {
  constexpr uid_t kOverflowUserId = 65534;
  constexpr const char* kAllUsersCount = "4294967295";
  if (::geteuid() != kOverflowUserId) return false;
  // A map of all users has one line.
  std::array<char, 64> map{};
  const FileDescriptor file(::open("/proc/self/uid_map", O_RDONLY | O_CLOEXEC));
  return ::read(file.get(), map.data(), map.size() - 1) < 0 ||
         std::strstr(map.data(), kAllUsersCount) == nullptr;
}

// `peer` is a socket's SO_PEERCRED. The permission check of kill compares the ids outside all
// namespaces, and signal 0 is not sent.
inline bool is_own_user(const ucred& peer) {
  return peer.uid == ::geteuid() &&
         (!has_ambiguous_user_id() || (peer.pid > 0 && ::kill(peer.pid, 0) == 0));
}

}  // namespace banyan::os
