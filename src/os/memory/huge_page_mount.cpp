#include "os/memory/huge_page_mount.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mount.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <memory>

#include "os/io/io.hpp"
#include "os/process/child_code.hpp"

namespace banyan::os {
namespace {

// glibc before 2.36 has no wrappers for the mount API.
template <typename... Arguments>
int call_mount_api(long number, Arguments... arguments) {
  return static_cast<int>(::syscall(number, arguments...));
}

FileDescriptor mount_tmpfs() {
  const FileDescriptor context(call_mount_api(SYS_fsopen, "tmpfs", FSOPEN_CLOEXEC));
  // The default size limit would raise SIGBUS before the store's own limit is reached.
  const bool is_created =
      context &&
      call_mount_api(SYS_fsconfig, context.get(), FSCONFIG_SET_STRING, "huge", "always", 0) == 0 &&
      call_mount_api(SYS_fsconfig, context.get(), FSCONFIG_SET_STRING, "size", "0", 0) == 0 &&
      call_mount_api(SYS_fsconfig, context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0;
  return FileDescriptor(is_created ? call_mount_api(SYS_fsmount, context.get(), FSMOUNT_CLOEXEC, 0)
                                   : -1);
}

FileDescriptor clone_read_only(int mount) {
  FileDescriptor clone(call_mount_api(SYS_open_tree, mount, "",
                                      AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  mount_attr attributes{.attr_set = MOUNT_ATTR_RDONLY};
  if (call_mount_api(SYS_mount_setattr, clone.get(), "", AT_EMPTY_PATH, &attributes,
                     sizeof attributes) != 0) {
    return {};
  }
  return clone;
}

bool write_file(const char* path, std::string_view text) {
  const FileDescriptor file(::open(path, O_WRONLY | O_CLOEXEC));
  return file && write_fully(file.get(), text) == 0;
}

// Runs `function` in a child that shares this process's memory and descriptors, and has its own
// user and mount namespaces. Does nothing where the system forbids those.
void run_in_user_namespace(const std::function<void()>& function) {
  const std::string user_map = fmt::format("{0} {0} 1", ::geteuid());
  const std::string group_map = fmt::format("{0} {0} 1", ::getegid());
  auto run_child = [&] {
    if (write_file("/proc/self/uid_map", user_map) && write_file("/proc/self/setgroups", "deny") &&
        write_file("/proc/self/gid_map", group_map)) {
      function();
    }
    return 0;
  };
  constexpr size_t kStackSize = size_t{64} << 10;
  const auto stack = std::make_unique_for_overwrite<char[]>(kStackSize);
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t pid = clone_without_interceptor(
      [](void* argument) { return (*static_cast<decltype(run_child)*>(argument))(); },
      stack.get() + kStackSize, CLONE_NEWUSER | CLONE_NEWNS | CLONE_VM | CLONE_FILES | CLONE_VFORK,
      &run_child);
  if (pid > 0) ::waitpid(pid, nullptr, __WALL);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace

void HugePageMount::open_directories(bool has_own_namespace) {
  FileDescriptor mount = mount_tmpfs();
  if (!mount) return;
  // Before Linux 6.15 only an attached mount can be cloned.
  if (has_own_namespace) {
    call_mount_api(SYS_move_mount, mount.get(), "", AT_FDCWD, "/proc", MOVE_MOUNT_F_EMPTY_PATH);
  }
  read_only_directory_ = clone_read_only(mount.get());
  if (read_only_directory_) writable_directory_ = std::move(mount);
}

std::optional<HugePageMount::File> HugePageMount::create_file() {
  if (!std::exchange(has_tried_mount_, true)) {
    open_directories(/*has_own_namespace=*/false);
    if (!writable_directory_) {
      run_in_user_namespace([this] { open_directories(/*has_own_namespace=*/true); });
    }
  }
  if (!writable_directory_) return std::nullopt;
  constexpr const char* kName = "banyan-store";
  File file{FileDescriptor(::openat(writable_directory_.get(), kName,
                                    O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR)),
            FileDescriptor(::openat(read_only_directory_.get(), kName, O_RDONLY | O_CLOEXEC))};
  file.link = {nullptr, [this](void*) { ::unlinkat(writable_directory_.get(), kName, 0); }};
  if (!file.writable || !file.read_only) return std::nullopt;
  return file;
}

}  // namespace banyan::os
