// Files that must not outlive a job, even if the daemon is killed. Their paths are listed in memory
// that the daemon shares with its watchdog.
#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>

namespace banyan::os {

// In order of preference. Not TMPDIR, which is often on the shared file system.
inline constexpr std::array kLocalTemporaryDirectories{"/dev/shm", "/tmp", "/var/tmp"};

// A new path in the first writable one of kLocalTemporaryDirectories.
std::string make_local_temporary_path(std::string_view name_prefix);
// Such a path for the directory of one job's MPI files on this node.
std::string make_mpi_directory_path();
// Whether `path` is, or is below, a result of make_mpi_directory_path or get_linked_prefix on any
// node.
bool is_mpi_directory_path(std::string_view path);

// Owns the file or directory tree at a path, whether or not it exists yet.
class TemporaryPath {
 public:
  // Throws std::system_error if `path` is too long or the list is full.
  explicit TemporaryPath(const std::string& path);
  TemporaryPath(const TemporaryPath&) = delete;
  TemporaryPath& operator=(const TemporaryPath&) = delete;
  // Calls remove_files.
  ~TemporaryPath();

  // Follows no symbolic link, and ignores errors.
  void remove_files() const;

 private:
  size_t slot_index_ = 0;
};

// Makes the caller and the processes that it forks from now on use one list. Throws
// std::system_error.
void share_temporary_paths();

// Removes the files of every listed TemporaryPath, for an owner that runs no destructor.
void remove_temporary_paths();

}  // namespace banyan::os
