#include "cli/root_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "core/base/types.hpp"
#include "os/io.hpp"
#include "os/system_error.hpp"

namespace banyan::cli {
namespace {

[[noreturn]] void run_root_process(const EntryPoints& entry_points, int socket) {
  constexpr int kSocketDescriptor = STDERR_FILENO + 1;
  int exit_status = kLaunchFailureStatus;
  try {
    ::setsid();
    const int null_device = ::open("/dev/null", O_RDWR | O_CLOEXEC);
    ::dup2(null_device, STDIN_FILENO);
    ::dup2(null_device, STDOUT_FILENO);
    ::dup3(socket, kSocketDescriptor, O_CLOEXEC);
    ::closefrom(kSocketDescriptor + 1);
    sigset_t no_signals;
    sigemptyset(&no_signals);
    ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
    exit_status = entry_points.run_root(os::FileDescriptor(kSocketDescriptor));
  } catch (const std::exception& error) {
    fmt::print(stderr, "banyan: root: {}\n", error.what());
  }
  ::_exit(exit_status);
}

}  // namespace

RootProcess fork_root(const EntryPoints& entry_points) {
  auto [launcher_socket, root_socket] = os::create_socket_pair();
  const pid_t pid = os::check_result(::fork(), "cannot fork the root");
  if (pid == 0) run_root_process(entry_points, root_socket.get());
  return {pid, std::move(launcher_socket)};
}

}  // namespace banyan::cli
