#include "os/io/io.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "os/io/system_error.hpp"

namespace banyan::os {

Pipe create_pipe() {
  std::array<int, 2> ends{};
  check_result(::pipe2(ends.data(), O_CLOEXEC), "pipe2");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

std::pair<FileDescriptor, FileDescriptor> create_socket_pair(int type) {
  std::array<int, 2> ends{};
  check_result(::socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

ino_t get_inode_number(int descriptor) {
  struct stat status {};
  check_result(::fstat(descriptor, &status), "fstat");
  return status.st_ino;
}

bool is_regular_file(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

bool is_same_regular_file(int descriptor, int other_descriptor) {
  struct stat file {};
  struct stat other {};
  return ::fstat(descriptor, &file) == 0 && ::fstat(other_descriptor, &other) == 0 &&
         S_ISREG(file.st_mode) && file.st_dev == other.st_dev && file.st_ino == other.st_ino;
}

void set_activity_signal(int descriptor, int signal_number) {
  check_result(::fcntl(descriptor, F_SETSIG, signal_number), "F_SETSIG");
  check_result(::fcntl(descriptor, F_SETFL, O_ASYNC), "F_SETFL");
}

bool wait_until_readable(int descriptor, std::chrono::milliseconds timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(timeout.count()))) > 0;
}

int write_fully(int descriptor, std::string_view text, const StallHandler& on_stall) {
  constexpr int kStallTimeoutMs = 1000;
  while (!text.empty()) {
    const ssize_t written_size = ::write(descriptor, text.data(), text.size());
    if (written_size >= 0) {
      text.remove_prefix(static_cast<size_t>(written_size));
    } else if (errno == EAGAIN) {
      pollfd request{descriptor, POLLOUT, 0};
      if (::poll(&request, 1, on_stall ? kStallTimeoutMs : -1) == 0 && on_stall()) return EAGAIN;
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

int flush_file(int descriptor) {
  const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  // Without a free descriptor, the slower fsync reports the same errors.
  if (duplicate < 0) return ::fsync(descriptor) == 0 || errno == EINVAL ? 0 : errno;
  return ::close(duplicate) == 0 ? 0 : errno;
}

bool may_defer_write_errors(int descriptor) {
  constexpr std::array<uint32_t, 5> kLocalTypes{
      EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};
  struct statfs status {};
  return is_regular_file(descriptor) &&
         (::fstatfs(descriptor, &status) != 0 ||
          std::ranges::count(kLocalTypes, static_cast<uint32_t>(status.f_type)) == 0);
}

std::string read_to_end(int descriptor, size_t expected_size_bytes) {
  std::string content(expected_size_bytes, '\0');
  if (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, content.data(), content.size()));
    content.resize(std::max<ssize_t>(size, 0));
  }
  std::array<char, 4096> buffer;
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, buffer.data(), buffer.size()));
    if (size <= 0) return content;
    content.append(buffer.data(), size);
  }
}

std::string read_private_file(const std::string& path, size_t max_size_bytes) {
  // O_NONBLOCK: opening a FIFO would otherwise wait for a writer.
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) {
    throw std::runtime_error(std::generic_category().message(errno));
  }
  if (!S_ISREG(status.st_mode)) throw std::runtime_error("not a regular file");
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::runtime_error(
        fmt::format("permissions {:04o} give group or others access; run chmod 600",
                    status.st_mode & ALLPERMS));
  }
  if (static_cast<size_t>(status.st_size) > max_size_bytes) {
    throw std::runtime_error(fmt::format("too long: the limit is {} bytes", max_size_bytes));
  }
  return read_to_end(file.get(), status.st_size);
}

std::string read_proc_file(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file ? read_to_end(file.get()) : std::string();
}

}  // namespace banyan::os
