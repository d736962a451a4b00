#include "os/io/log_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/io/io.hpp"

namespace banyan::os {
namespace {

constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

std::string get_previous_path(const std::string& path) { return path + ".1"; }

// -1 unless the descriptor is a regular file's.
off_t get_regular_file_size(const FileDescriptor& file) {
  struct stat status {};
  return file && ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : -1;
}

// The last 1.5 times kMaxLogFileBytes, which a file only exceeds if something else wrote it.
std::string read_tail(const std::string& path) {
  constexpr off_t kMaxSizeBytes = kMaxLogFileBytes + kMaxLogFileBytes / 2;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | kOpenFlags));
  const off_t size = get_regular_file_size(file);
  if (size <= 0) return {};
  std::string content(std::min(size, kMaxSizeBytes), '\0');
  const ssize_t read_size = ::pread(file.get(), content.data(), content.size(),
                                    size - static_cast<off_t>(content.size()));
  content.resize(std::max<ssize_t>(read_size, 0));
  return content + '\n';
}

}  // namespace

bool append_to_log_file(const std::string& path, std::string_view lines, bool may_create) {
  const int flags = O_WRONLY | O_APPEND | kOpenFlags | (may_create ? O_CREAT : 0);
  const FileDescriptor file(::open(path.c_str(), flags, S_IRUSR | S_IWUSR));
  const off_t size = get_regular_file_size(file);
  if (size < 0 || write_fully(file.get(), lines) != 0) return false;
  if (may_create && size + lines.size() > kMaxLogFileBytes &&
      ::rename(path.c_str(), get_previous_path(path).c_str()) == 0) {
    const FileDescriptor next_file(::open(path.c_str(), flags, S_IRUSR | S_IWUSR));
  }
  return true;
}

std::string read_log_file(const std::string& path) {
  return read_tail(get_previous_path(path)) + read_tail(path);
}

}  // namespace banyan::os
