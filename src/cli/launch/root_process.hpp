#pragma once

#include <sys/types.h>

#include <set>
#include <string>

#include "cli/launch/entry_points.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::cli {

struct ForkedRoot {
  pid_t pid = 0;
  os::FileDescriptor socket;
};

// Forks a process into its own session, which terminal signals and job control do not reach. Of the
// caller's descriptors it keeps only stderr and kept_descriptors. The caller must have one thread
// and no signal handler. run_process returns the exit status.
pid_t fork_detached_process(const std::string& name, const std::set<int>& kept_descriptors,
                            const std::function<int()>& run_process);

// Forks the root in that way, and with SpawnMethod::Fork also the node's watchdog.
ForkedRoot fork_root(const EntryPoints& entry_points, const wire::TreeSpecT& tree);

}  // namespace banyan::cli
