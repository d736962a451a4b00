// A file of lines that several processes append to, and its predecessor PATH.1.
#pragma once

#include <string>
#include <string_view>

#include "os/io/io.hpp"

namespace banyan::os {

// More than a root that could not write hands to `banyan stop`.
inline constexpr size_t kMaxLogFileBytes = size_t{128} << 20;

// The liveness lock that the launcher and a cold root hold on the file of --log.
inline constexpr uint64_t kLogWriterLockId = 0;

std::string get_previous_log_path(const std::string& path);

// For reading. Follows no symbolic link.
FileDescriptor open_log_file(const std::string& path);
// Returns the size of the lines that were written; a full disk leaves no part of the next one.
// Follows no symbolic link. A new file has mode 0600.
size_t append_to_log_file(const std::string& path, std::string_view lines, bool may_create);
// Writes both files and their directory to the storage device. Returns 0 or an errno value.
int sync_log_file(const std::string& path);
// Appends a newline if a process was killed within its write of the last line.
void end_partial_log_line(const std::string& path);
// Whether `path` names the file of `descriptor`.
bool is_log_file(const std::string& path, int descriptor);
// Renames the file of `descriptor` from PATH to PATH.1, in place of the previous such file, and
// creates an empty one. If it can create a hard link or a directory, a caller that is paused at any
// point changes neither file once another process has done that.
void rotate_log_file(const std::string& path, int descriptor);
// The last max_size_bytes of one file. If it cannot be read, it counts as empty.
std::string read_single_log_file(const std::string& path, size_t max_size_bytes = kMaxLogFileBytes);
// Whether `path` exists and other users can write it.
bool is_untrusted_log_file(const std::string& path);
struct LogSelection {
  bool omits_untrusted_files = false;
  size_t tail_size_bytes = 0;  // not 0: only about this much of the end
};
// Both files, the older first.
std::string read_log_file(const std::string& path, LogSelection selection = {});

}  // namespace banyan::os
