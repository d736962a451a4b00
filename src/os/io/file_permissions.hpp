#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

namespace banyan::os {

// Who may access a file: its group, its mode, and its POSIX or NFSv4 ACL. All functions block.
class FilePermissions {
 public:
  // nullopt if the file's status or ACL cannot be read.
  static std::optional<FilePermissions> read_from_file(int descriptor);

  // `descriptor` is a file that admits only its owner. Afterwards it admits nobody whom these
  // permissions exclude: after an error, as for a group that the user has left, it admits fewer.
  void apply_to_file(int descriptor) const;

 private:
  gid_t group_id_ = 0;
  mode_t mode_ = 0;
  const char* acl_name_ = nullptr;  // of the extended attribute; null without an ACL
  std::string acl_;
};

}  // namespace banyan::os
