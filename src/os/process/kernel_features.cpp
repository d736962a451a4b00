#include "os/process/kernel_features.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <stdexcept>
#include <system_error>

#include "os/process/process.hpp"

namespace banyan::os {
namespace {

void require_call(const char* call_name, bool is_available) {
  if (is_available) return;
  const std::string cause = std::generic_category().message(errno);
  utsname system{};
  ::uname(&system);
  throw std::runtime_error(
      fmt::format("Linux 5.9 or later is required, but {} is unavailable on {} (Linux {}): {}",
                  call_name, system.nodename, system.release, cause));
}

}  // namespace

// The arguments name no descriptor or process, so that no call has an effect.
void check_kernel_features() {
  require_call("close_range", ::close_range(UINT_MAX, UINT_MAX, 0) == 0);
  require_call("pidfd_open", ::syscall(SYS_pidfd_open, 0, 0) < 0 && errno == EINVAL);
  siginfo_t child{};
  require_call("waitid with a pidfd",
               ::waitid(kPidfdIdType, INT_MAX, &child, WEXITED | WNOHANG) != 0 && errno == EBADF);
}

}  // namespace banyan::os
