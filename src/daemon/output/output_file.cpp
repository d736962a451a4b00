#include "daemon/output/output_file.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/job/output_stream.hpp"
#include "os/io/file_permissions.hpp"
#include "os/io/protected_files.hpp"
#include "os/io/system_error.hpp"

namespace banyan {
namespace {

constexpr int kAppendFlags = O_WRONLY | O_APPEND | O_CLOEXEC;

// The kernel must apply file_mode_mask itself, because a directory's default ACL takes precedence
// over it. Only a thread that has unshared its umask can change it without affecting the others.
// Where a container forbids that, the daemon's umask applies as well.
int open_with_umask(const std::string& path, int flags, mode_t mode, int file_mode_mask) {
  if (file_mode_mask < 0) return ::open(path.c_str(), flags, mode);
  if (::unshare(CLONE_FS) != 0) return ::open(path.c_str(), flags, mode & ~file_mode_mask);
  const mode_t previous_mask = ::umask(file_mode_mask);
  const int descriptor = ::open(path.c_str(), flags, mode);
  ::umask(previous_mask);
  return descriptor;
}

bool is_own_regular_file(const std::string& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
         status.st_uid == ::geteuid();
}

// Another node replaces a shared file. For a rank's file, it takes two names for one path. NFS
// renames a file that the removing client has open, so its link count does not tell.
bool is_replaced(const OutputFile& file, int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || status.st_nlink == 0) return true;
  if (!file.is_shared) return false;
  const os::FileDescriptor current(::open(file.path.c_str(), kAppendFlags | O_NONBLOCK));
  return current && find_inode_id(current.get()) != file.inode_id;
}

}  // namespace

bool OutputFile::open_file(OldContent old_content, const std::atomic<bool>& is_cancelled,
                           const std::string& description) {
  const auto open_path = [&](int flags, mode_t mode = DEFFILEMODE) {
    descriptor = os::FileDescriptor(
        open_with_umask(path, kAppendFlags | O_CREAT | flags, mode, file_mode_mask));
    if (flags == 0) os::check_result(descriptor.get(), description.c_str());
    if (descriptor) inode_id = find_inode_id(descriptor.get());
  };
  may_be_truncated = old_content == OldContent::kTruncate;
  open_path(O_EXCL);
  if (descriptor) return false;
  open_path(0);  // a file that may not be written is not replaced either
  if (!inode_id || old_content == OldContent::kKeep) return true;
  const InodeLock lock(inode_id);
  // Each of these calls may block beyond the end of this run.
  const auto permissions = old_content == OldContent::kReplace && is_own_regular_file(path)
                               ? os::FilePermissions::read_from_file(descriptor.get())
                               : std::nullopt;
  if (permissions) {
    descriptor.reset();
    const bool is_removed = !is_cancelled && ::unlink(path.c_str()) == 0;
    // Until it has its permissions, the file must admit nobody whom the old one did not.
    open_path(0, is_removed ? S_IRUSR | S_IWUSR : DEFFILEMODE);
    if (is_removed) {
      permissions->apply_to_file(descriptor.get());
      return true;
    }
  }
  may_be_truncated = true;
  // ESTALE: another node has replaced the file.
  if (!is_cancelled && ::ftruncate(descriptor.get(), 0) != 0 && errno != ESTALE) {
    throw std::system_error(errno, std::generic_category(), description);
  }
  return true;
}

// Every node has opened its files before any rank starts, so one check for a replacement suffices.
std::shared_ptr<const os::FileDescriptor> OutputFile::acquire_descriptor() const {
  std::shared_ptr<const os::FileDescriptor> own_descriptor(std::shared_ptr<void>(), &descriptor);
  auto result = descriptor || !pin ? own_descriptor : cached_descriptor.lock();
  if (!result) {
    result = std::make_shared<os::FileDescriptor>(::open(pin->get_path().c_str(), kAppendFlags));
  }
  if (!*result || std::exchange(has_been_acquired, true) || !inode_id ||
      !is_replaced(*this, result->get())) {
    return result;
  }
  os::FileDescriptor current(::open(path.c_str(), kAppendFlags));
  // ENOENT: the user has removed the file, and with it the later output.
  if (!current) return errno == ENOENT ? result : std::make_shared<os::FileDescriptor>();
  descriptor = std::move(current);
  inode_id = find_inode_id(descriptor.get());
  return own_descriptor;
}

void OutputFile::create_spool(int pipe) const {
  if (is_shared || !inode_id) return;
  spool = os::PipeSpool::create(
      pipe, acquire_descriptor()->get(),
      {.max_size_bytes = max_size_bytes, .may_be_truncated = may_be_truncated});
}

void remove_retry_files(const std::string& path, const std::string& child_suffix,
                        uint32_t max_retry_count, const std::atomic<bool>& is_cancelled) {
  const std::string stem = path.substr(0, path.size() - child_suffix.size());
  for (uint32_t retry_count = 1; !is_cancelled; ++retry_count) {
    const std::string retry_path = (stem + get_retry_suffix(retry_count)).append(child_suffix);
    if (!is_own_regular_file(retry_path)) {
      if (retry_count >= max_retry_count) return;
    } else if (!os::describe_protected_file(retry_path) && !is_cancelled) {
      ::unlink(retry_path.c_str());
    }
  }
}

}  // namespace banyan
