// Selection of banyan's own PMIx client, through the preloaded hook of pmi/pmix/preload.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>
#include <vector>

namespace banyan::pmi {

// The hook's entry in LD_PRELOAD, or an empty string if it is not installed beside this executable.
// Throws std::system_error.
std::string find_hook_entry();

// hook_entry without $PLATFORM, for which the loader reads /proc/self/exe. Only a program for which
// os::uses_glibc_loader holds may get it.
std::string make_native_entry(std::string_view hook_entry);

// Gives the loader of a rank with `environment` hook_entry, which may be empty, and nothing of
// another launch.
void update_loader_variables(std::vector<std::string>& environment, std::string_view hook_entry);

// Process `pid` has connected with libpmix's client. Returns whether a wrapper that the hook cannot
// intercept has removed the hook's entry, and code other than Open MPI's may call PMIx. Open MPI
// itself avoids that client's faults.
bool needs_lost_hook(pid_t pid);

}  // namespace banyan::pmi
