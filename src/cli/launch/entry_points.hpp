#pragma once

#include <functional>

#include "os/io/file_descriptor.hpp"

namespace banyan::spawn {
struct ForkSockets;
}
namespace banyan::wire {
struct TreeSpecT;
}

namespace banyan::cli {

// The processes that src/daemon implements (daemon/entry_points.hpp). Each runs in a child that the
// launcher forked while it had one thread, and returns an exit status.
struct EntryPoints {
  std::function<int(os::FileDescriptor launcher_socket, const wire::TreeSpecT&,
                    spawn::ForkSockets&)>
      run_root;
  std::function<int(const wire::TreeSpecT&, spawn::ForkSockets&)> run_forked_node;
};

}  // namespace banyan::cli
