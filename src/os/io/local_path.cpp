#include "os/io/local_path.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {
namespace {

// An overlay is absent because its layers may be remote.
constexpr auto kLocalFileSystemTypes =
    std::to_array<uint32_t>({BTRFS_SUPER_MAGIC, EROFS_SUPER_MAGIC_V1, EXT4_SUPER_MAGIC, RAMFS_MAGIC,
                             SQUASHFS_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC});

bool is_root_file_system_local() {
  struct statfs status {};
  return ::statfs("/", &status) == 0 &&
         std::ranges::count(kLocalFileSystemTypes, static_cast<uint32_t>(status.f_type)) != 0;
}

}  // namespace

bool is_cached_local_path(const std::string& path) {
  static const bool is_root_local = is_root_file_system_local();
  if (!is_root_local || !path.starts_with('/')) return false;
  // RESOLVE_CACHED alone still lets NFS revalidate the root of a mount.
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED | RESOLVE_NO_XDEV};
  const FileDescriptor file(
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  return file || errno == ENOENT;
}

}  // namespace banyan::os
