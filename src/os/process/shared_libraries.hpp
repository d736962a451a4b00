// What the dynamic loader would load for an executable, according to ldd.
#pragma once

#include <map>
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

inline bool is_path_linked(const std::string& library_name) {
  return library_name.find('/') != std::string::npos;
}

}  // namespace banyan::os
