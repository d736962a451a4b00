// The helpers and libraries that are installed with this executable. An upgrade in place replaces
// them with files that speak another release's protocols, so a long-lived daemon keeps its own
// open.
#pragma once

#include <filesystem>

namespace banyan::os {

// Opens the helpers beside this executable and the files in ../lib/banyan. The caller must have one
// thread.
void open_installed_files();

// The directory of this executable. If a file of open_installed_files has been replaced, it is the
// equivalent in a temporary tree of links to the open files instead. Thread-safe. Throws
// std::system_error.
std::filesystem::path get_helper_directory();

}  // namespace banyan::os
