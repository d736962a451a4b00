#include "os/io/abstract_name.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <chrono>
#include <thread>

#include "os/io/system_error.hpp"

namespace banyan::os {

FileDescriptor bind_abstract_name(const std::string& name) {
  FileDescriptor socket(check_result(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t name_size = name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  const int result = ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                            offsetof(sockaddr_un, sun_path) + 1 + name_size);
  if (result != 0 && errno == EADDRINUSE) return {};
  check_result(result, "bind");
  return socket;
}

FileDescriptor lock_abstract_name(const std::string& name) {
  constexpr std::chrono::seconds kTimeout{2};
  constexpr std::chrono::milliseconds kRetryInterval{1};
  for (auto elapsed = kRetryInterval; elapsed < kTimeout; elapsed += kRetryInterval) {
    if (auto lock = bind_abstract_name(name)) return lock;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return {};
}

}  // namespace banyan::os
