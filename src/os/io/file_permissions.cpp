#include "os/io/file_permissions.hpp"

#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>

namespace banyan::os {
namespace {

constexpr const char* kPosixAclName = "system.posix_acl_access";
constexpr const char* kNfsAclName = "system.nfs4_acl";

bool is_acl_absent(int error_number) { return error_number == ENODATA || error_number == ENOTSUP; }

}  // namespace

std::optional<FilePermissions> FilePermissions::read_from_file(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return std::nullopt;
  FilePermissions permissions;
  permissions.group_id_ = status.st_gid;
  permissions.mode_ = status.st_mode & ACCESSPERMS;
  for (const char* name : {kPosixAclName, kNfsAclName}) {
    ssize_t size = ::fgetxattr(descriptor, name, nullptr, 0);
    if (size == 0 || (size < 0 && is_acl_absent(errno))) continue;
    if (size < 0) return std::nullopt;
    permissions.acl_.resize(size);
    size = ::fgetxattr(descriptor, name, permissions.acl_.data(), permissions.acl_.size());
    if (size < 0) return std::nullopt;
    permissions.acl_.resize(size);
    permissions.acl_name_ = name;
    break;
  }
  return permissions;
}

// An ACL includes the mode. With an ACL, the mode's group bits are its mask, so they must not be
// applied without it.
void FilePermissions::apply_to_file(int descriptor) const {
  const bool has_same_group = ::fchown(descriptor, -1, group_id_) == 0;
  if (acl_name_ != nullptr) {
    if (has_same_group) ::fsetxattr(descriptor, acl_name_, acl_.data(), acl_.size(), 0);
    return;
  }
  // The file may have inherited its directory's default ACL.
  if (::fremovexattr(descriptor, kPosixAclName) != 0 && !is_acl_absent(errno)) return;
  // Otherwise any user may be a member of either group.
  const mode_t common_bits = mode_ & (mode_ >> 3) & S_IRWXO;
  ::fchmod(descriptor,
           has_same_group ? mode_ : (mode_ & S_IRWXU) | (common_bits << 3) | common_bits);
}

}  // namespace banyan::os
