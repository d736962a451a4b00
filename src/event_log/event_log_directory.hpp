// The directory of an event log, which may be renamed or replaced while the tree runs.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "os/io/file_descriptor.hpp"

namespace banyan {

// The tree file that a resident tree's log is named after.
std::string get_tree_file_path(const std::string& log_path);

class EventLogDirectory {
 public:
  using SharedDescriptor = std::shared_ptr<const os::FileDescriptor>;

  EventLogDirectory(std::string log_path, bool is_resident)
      : log_path_(std::move(log_path)), is_resident_(is_resident) {}

  // Returns the log's current path, and keeps its directory open. Blocks on the file system.
  // If another directory has taken the name, the log stays beside the tree file.
  std::string resolve_log_path();

  // Neither blocks, and any thread may call them. Null while the directory has not been opened.
  SharedDescriptor get_descriptor() const;
  void set_descriptor(os::FileDescriptor descriptor);

 private:
  bool is_replaced(const std::string& renamed_log_path) const;

  const std::string log_path_;
  const bool is_resident_;
  mutable std::mutex mutex_;
  SharedDescriptor descriptor_;
};

}  // namespace banyan
