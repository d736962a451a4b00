#include "cli/launch/root_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "cli/text/diagnostic.hpp"
#include "core/base/types.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/describe_exception.hpp"
#include "os/process/kernel_features.hpp"
#include "spawn/fork_spawner.hpp"

namespace banyan::cli {
namespace {

std::set<int> list_descriptors(const spawn::ForkSockets& sockets) {
  std::set<int> descriptors{sockets.starter.get()};
  for (const os::FileDescriptor& socket : sockets.services) descriptors.insert(socket.get());
  return descriptors;
}

void detach_from_launcher(const std::set<int>& kept_descriptors) {
  ::setsid();
  const int null_device = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  ::dup2(null_device, STDIN_FILENO);
  ::dup2(null_device, STDOUT_FILENO);
  int first_descriptor = STDERR_FILENO + 1;
  for (const int descriptor : kept_descriptors) {
    if (descriptor > first_descriptor) ::close_range(first_descriptor, descriptor - 1, 0);
    first_descriptor = descriptor + 1;
  }
  ::closefrom(first_descriptor);
  // Before setsid, signals to the launcher's process group also reached this process.
  sigset_t all_signals;
  sigfillset(&all_signals);
  const timespec no_timeout{};
  while (::sigtimedwait(&all_signals, nullptr, &no_timeout) > 0) {
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
}

// Returns the root's sockets.
spawn::ForkSockets fork_node(const EntryPoints& entry_points, const wire::TreeSpecT& tree) {
  auto sockets = spawn::create_fork_sockets();
  fork_detached_process("watchdog", list_descriptors(sockets.second),
                        [&] { return entry_points.run_forked_node(tree, sockets.second); });
  return std::move(sockets.first);
}

}  // namespace

pid_t fork_detached_process(const std::string& name, const std::set<int>& kept_descriptors,
                            const std::function<int()>& run_process) {
  const pid_t pid = os::check_result(::fork(), ("cannot fork the " + name).c_str());
  if (pid != 0) return pid;
  int exit_status = kLaunchFailureStatus;
  try {
    detach_from_launcher(kept_descriptors);
    exit_status = run_process();
  } catch (const std::exception& error) {
    print_diagnostic("banyan: {}: {}\n", name, os::describe_exception(error));
  }
  ::_exit(exit_status);
}

ForkedRoot fork_root(const EntryPoints& entry_points, const wire::TreeSpecT& tree) {
  os::check_kernel_features();
  spawn::ForkSockets node_sockets;
  std::set<int> descriptors;
  // The node is first because it takes longer to start.
  if (tree.options->spawn_method == wire::SpawnMethod::Fork) {
    node_sockets = fork_node(entry_points, tree);
    descriptors = list_descriptors(node_sockets);
  }
  auto sockets = os::create_socket_pair();
  descriptors.insert(sockets.second.get());
  const pid_t pid = fork_detached_process("root", descriptors, [&] {
    return entry_points.run_root(std::move(sockets.second), tree, node_sockets);
  });
  return {pid, std::move(sockets.first)};
}

}  // namespace banyan::cli
