// The entry points of the first root and of a successor.
#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>

#include "daemon/entry_points.hpp"
#include "daemon/root/root_daemon.hpp"
#include "os/io/io.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"

namespace banyan {

int run_successor_root() {
  std::signal(SIGPIPE, SIG_IGN);
  os::tolerate_scheduler_signals();
  // In its host's session, and so its autogroup, this process would use up the CPU share of that
  // daemon's heartbeats. The leader of a process group cannot start a session.
  ::setpgid(0, ::getpgid(::getppid()));
  ::setsid();
  os::raise_descriptor_limit();
  try {
    const auto frame = decode_frame(Bytes::copy_from(as_byte_span(os::read_to_end(STDIN_FILENO))));
    const auto ticket = frame ? unpack_header<wire::SuccessorTicketT>(*frame) : std::nullopt;
    const auto table_frame = ticket ? decode_frame(frame->payload) : std::nullopt;
    const auto table = table_frame ? NodeTable::from_frame(*table_frame) : std::nullopt;
    if (!ticket || !table) {
      throw std::runtime_error("stdin does not hold a ticket; only a daemon starts this command");
    }
    // The kernel names the process after /proc/self/exe.
    ::prctl(PR_SET_NAME, "banyan");
    RootDaemon(*ticket, *table).run_until_exit();
  } catch (const std::exception& error) {
    fmt::print(stderr, "banyan root: {}\n", error.what());
  }
  return kLaunchFailureStatus;
}

int run_root(os::FileDescriptor launcher_socket, const wire::TreeSpecT& tree,
             spawn::ForkSockets& node_sockets) {
  std::signal(SIGPIPE, SIG_IGN);
  os::tolerate_scheduler_signals();
  os::raise_descriptor_limit();
  RootDaemon(std::move(launcher_socket), tree, std::move(node_sockets)).run_until_exit();
}

}  // namespace banyan
