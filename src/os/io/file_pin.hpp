#pragma once

#include <string>

namespace banyan::os {

// A path to an open file that survives renames and takes none of the process's descriptors. The
// reference is in the private descriptor table of a thread, to which RLIMIT_NOFILE applies anew.
class FilePin {
 public:
  // Blocks. Throws std::system_error.
  explicit FilePin(int descriptor);
  FilePin(const FilePin&) = delete;
  FilePin& operator=(const FilePin&) = delete;
  ~FilePin();

  std::string get_path() const;

 private:
  int private_descriptor_;
};

}  // namespace banyan::os
