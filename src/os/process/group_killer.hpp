#pragma once

#include <sys/types.h>

#include "os/io/io.hpp"

namespace banyan::os {

// Makes the kernel send SIGKILL to a process group when this object is destroyed or its process
// dies, by SIGKILL too. A parent-death signal would reach only the group's leader.
//
// It holds both ends of a pipe in signal-driven I/O mode: the end that is closed first raises the
// other's signal. The kernel keeps a reference to the group, so a reused id is not signalled.
class GroupKiller {
 public:
  // Throws std::system_error.
  GroupKiller();

  // The group's leader must not have been reaped.
  void set_group(pid_t group_id) const;

 private:
  Pipe pipe_;
};

}  // namespace banyan::os
