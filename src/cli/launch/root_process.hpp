#pragma once

#include <sys/types.h>

#include "cli/launch/entry_points.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::cli {

struct ForkedRoot {
  pid_t pid = 0;
  os::FileDescriptor socket;
};

// Forks the root into its own session, which terminal signals and job control do not reach. Of the
// caller's descriptors it keeps only stderr. The caller must have one thread and no signal handler.
// With SpawnMethod::Fork, the node's watchdog is forked in the same way.
ForkedRoot fork_root(const EntryPoints& entry_points, const wire::TreeSpecT& tree);

}  // namespace banyan::cli
