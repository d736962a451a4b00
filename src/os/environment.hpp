// Environments, as lists of NAME=VALUE, and the lookup of programs in them.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace banyan::os {

// The calling process's environment.
std::vector<std::string> get_environment();

std::optional<std::string_view> find_variable(std::span<const std::string> environment,
                                              std::string_view name);

// Returns the path that execvp would execute for `name` in a process with this environment and
// working directory (empty: the caller's). Throws std::system_error: ENOENT if no file matches,
// EACCES if none of the matching files is executable. With `searches_working_directory`, that
// directory follows those of PATH.
std::string find_executable(const std::string& name, std::span<const std::string> environment,
                            const std::string& working_directory = {},
                            bool searches_working_directory = false);

}  // namespace banyan::os
