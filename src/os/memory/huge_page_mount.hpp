// A tmpfs that only this process can reach, and whose files get huge pages and other large folios.
// A memfd gets them only through MADV_COLLAPSE or a system-wide setting.
#pragma once

#include <memory>
#include <optional>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

class HugePageMount {
 public:
  struct File {
    FileDescriptor writable;
    // On a read-only mount, so it cannot be reopened for writing either.
    FileDescriptor read_only;
    // Unlinks the file on destruction. A later mapping would follow the system-wide settings.
    std::shared_ptr<void> link;
  };

  // An empty file; the previous File must have been destroyed. The first call creates the mount.
  // Returns nullopt unless this process may mount file systems or create a user namespace.
  std::optional<File> create_file();

 private:
  void open_directories(bool has_own_namespace);

  bool has_tried_mount_ = false;
  FileDescriptor writable_directory_;
  FileDescriptor read_only_directory_;
};

}  // namespace banyan::os
