#include "os/io/log_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace banyan::os {
namespace {

constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

// -1 unless the descriptor is a regular file's.
off_t get_regular_file_size(const FileDescriptor& file) {
  struct stat status {};
  return file && ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : -1;
}

// Returns a name of `path` that is valid only while guard_path, a new directory beside it, exists.
// On a full disk, where the rotation must still free the previous file, it returns `path`.
std::string create_guarded_path(const std::string& path, const std::string& guard_path) {
  if (::mkdir(guard_path.c_str(), S_IRWXU) != 0) return path;
  return guard_path + "/../" + path.substr(path.rfind('/') + 1);
}

}  // namespace

std::string get_previous_log_path(const std::string& path) { return path + ".1"; }

FileDescriptor open_log_file(const std::string& path) {
  return FileDescriptor(::open(path.c_str(), O_RDONLY | kOpenFlags));
}

size_t append_to_log_file(const std::string& path, std::string_view lines, bool may_create) {
  const int flags = O_WRONLY | O_APPEND | kOpenFlags | (may_create ? O_CREAT : 0);
  FileDescriptor file(::open(path.c_str(), flags, S_IRUSR | S_IWUSR));
  if (get_regular_file_size(file) < 0) return 0;
  const ssize_t written_size = ::write(file.get(), lines.data(), lines.size());
  if (written_size <= 0) return 0;
  const size_t complete_size = lines.substr(0, written_size).rfind('\n') + 1;
  if (const off_t excess_size = written_size - static_cast<off_t>(complete_size); excess_size > 0) {
    std::ignore = ::ftruncate(file.get(), ::lseek(file.get(), 0, SEEK_CUR) - excess_size);
  }
  // NFS reports a full disk at close.
  return ::close(file.release()) == 0 ? complete_size : 0;
}

int sync_log_file(const std::string& path) {
  for (const std::string& file_path :
       {path, get_previous_log_path(path), path.substr(0, path.rfind('/') + 1) + '.'}) {
    const FileDescriptor file = open_log_file(file_path);
    // EINVAL: the file system has no such operation, as some have none for a directory.
    if (file && ::fsync(file.get()) != 0 && errno != EINVAL) return errno;
  }
  return 0;
}

void end_partial_log_line(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_APPEND | kOpenFlags));
  const off_t size = get_regular_file_size(file);
  char last_character = '\n';
  if (size > 0 && ::pread(file.get(), &last_character, 1, size - 1) == 1 &&
      last_character != '\n') {
    write_fully(file.get(), "\n");
  }
}

bool is_log_file(const std::string& path, int descriptor) {
  return is_same_regular_file(descriptor, open_log_file(path).get());
}

// rename takes no condition, but fails without its source. So both sources have names that every
// rotation of this inode removes, and exist before the check that the inode is still the log.
void rotate_log_file(const std::string& path, int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return;
  const std::string previous_path = get_previous_log_path(path);
  const std::string link_path = path + ".old-" + std::to_string(status.st_ino);
  const std::string empty_path = path + ".new-" + std::to_string(status.st_ino);
  const std::string guard_path = path + ".guard-" + std::to_string(status.st_ino);
  const auto remove_sources = [&] {
    ::unlink(link_path.c_str());
    ::unlink(empty_path.c_str());
    ::rmdir(guard_path.c_str());
  };
  remove_sources();
  const bool has_sources =
      ::link(path.c_str(), link_path.c_str()) == 0 &&
      FileDescriptor(
          ::open(empty_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | kOpenFlags, S_IRUSR | S_IWUSR));
  const std::string source_path = has_sources ? link_path : create_guarded_path(path, guard_path);
  const bool is_renamed =
      is_log_file(path, descriptor) && ::rename(source_path.c_str(), previous_path.c_str()) == 0;
  if (is_renamed && has_sources) ::rename(empty_path.c_str(), path.c_str());
  remove_sources();
  if (is_renamed && !has_sources) append_to_log_file(path, {}, /*may_create=*/true);
}

std::string read_single_log_file(const std::string& path, size_t max_size_bytes) {
  const FileDescriptor file = open_log_file(path);
  const off_t size = get_regular_file_size(file);
  if (size <= 0) return {};
  std::string content(std::min<size_t>(size, max_size_bytes), '\0');
  const ssize_t read_size = ::pread(file.get(), content.data(), content.size(),
                                    size - static_cast<off_t>(content.size()));
  content.resize(std::max<ssize_t>(read_size, 0));
  return content + '\n';
}

bool is_untrusted_log_file(const std::string& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 &&
         (status.st_uid != ::geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0);
}

std::string read_log_file(const std::string& path, LogSelection selection) {
  const auto read_content = [&](const std::string& file_path, size_t max_size_bytes) {
    return selection.omits_untrusted_files && is_untrusted_log_file(file_path)
               ? std::string()
               : read_single_log_file(file_path, max_size_bytes);
  };
  const size_t max_size_bytes =
      selection.tail_size_bytes == 0 ? kMaxLogFileBytes : selection.tail_size_bytes;
  // In this order, a rotation between the reads repeats lines instead of omitting them.
  std::string content = read_content(path, max_size_bytes);
  if (selection.tail_size_bytes != 0 && content.size() >= max_size_bytes) return content;
  return read_content(get_previous_log_path(path), max_size_bytes) + content;
}

}  // namespace banyan::os
