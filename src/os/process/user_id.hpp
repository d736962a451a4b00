#pragma once

#include <unistd.h>

#include "os/io/io.hpp"

namespace banyan::os {

// Whether the kernel reports other users with the id of this process's user. In a user namespace,
// every unmapped user appears with the overflow id.
inline bool has_ambiguous_user_id() {
  constexpr uid_t kOverflowUserId = 65534;
  constexpr const char* kAllUsersCount = "4294967295";
  return ::geteuid() == kOverflowUserId &&
         read_proc_file("/proc/self/uid_map").find(kAllUsersCount) == std::string::npos;
}

}  // namespace banyan::os
