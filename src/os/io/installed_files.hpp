// The helpers and libraries that are installed with this executable. An upgrade in place replaces
// them with files that speak another release's protocols, so a long-lived daemon keeps its own
// open.
#pragma once

#include <filesystem>

namespace banyan::os {

// Opens the helpers beside this executable and the files in ../lib/banyan. All functions of this
// file are thread-safe, and throw std::system_error.
void open_installed_files();

// A temporary equivalent of the installation's prefix, with links to the open files. It is created
// again if it has been removed.
//
// Ranks pass this path on to programs that run later or elsewhere, so no other user may be able to
// create it. It is below /proc/PID/fd, which is accessible only to the process's own user and root.
// For root's sake it also has a random name that other users cannot list.
std::filesystem::path get_linked_prefix();

// The directory of this executable, or its equivalent in get_linked_prefix if a file of
// open_installed_files has been replaced.
std::filesystem::path get_helper_directory();

}  // namespace banyan::os
