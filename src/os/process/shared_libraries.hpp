// What the dynamic loader would load for an executable, according to ldd, and what it has loaded.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

namespace banyan::os {

struct SharedLibraries {
  // By the name that the loader searches for. The names of one file have the same path.
  std::map<std::string, std::string> paths;
  bool uses_rpath = false;      // the loader has searched a DT_RPATH
  bool has_ldd_failed = false;  // as it does for a script or a static executable
};

// library_path is the LD_LIBRARY_PATH. A missing working_directory counts as "/". Omits libraries
// that are not found. Blocks, and throws std::system_error.
SharedLibraries find_shared_libraries(const std::string& executable,
                                      const std::string& working_directory,
                                      const std::string& library_path);

// The executable and the libraries of a running process.
std::set<std::string> list_mapped_code_files(pid_t pid);

// The names of the symbols that a 64-bit ELF file imports and exports, separated by NULs. Empty if
// they cannot be read.
std::string read_symbol_names(const std::string& path);

// Whether `path` is a 64-bit program that names glibc's loader.
bool uses_glibc_loader(const std::string& path);

inline bool is_path_linked(const std::string& library_name) {
  return library_name.find('/') != std::string::npos;
}

}  // namespace banyan::os
