// A bounded file of lines that several processes append to. When it exceeds its limit it is renamed
// to PATH.1, in place of the previous such file.
#pragma once

#include <string>
#include <string_view>

namespace banyan::os {

inline constexpr size_t kMaxLogFileBytes = size_t{4} << 20;

// Returns false if nothing could be written. Follows no symbolic link. A new file has mode 0600.
bool append_to_log_file(const std::string& path, std::string_view lines, bool may_create);
// Both files, the older first. A file that cannot be read counts as empty.
std::string read_log_file(const std::string& path);

}  // namespace banyan::os
