#pragma once

#include <functional>

#include "os/file_descriptor.hpp"

namespace banyan::cli {

// The processes that src/daemon implements. Each returns an exit status.
struct EntryPoints {
  // Runs in a child that the launcher forked while it had one thread. The argument is one end of a
  // stream socket pair that carries wire/launcher.fbs.
  std::function<int(os::FileDescriptor launcher_socket)> run_root;
};

// Parses the command line, runs the subcommand and returns the exit status.
int run_command_line(int argument_count, char** arguments, const EntryPoints& entry_points);

}  // namespace banyan::cli
