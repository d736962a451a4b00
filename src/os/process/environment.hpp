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

// The paths that execvp would try for `name` in a process with this environment and working
// directory (empty: the caller's). With `searches_working_directory`, that directory follows those
// of PATH.
std::vector<std::string> list_executable_paths(const std::string& name,
                                               std::span<const std::string> environment,
                                               const std::string& working_directory,
                                               bool searches_working_directory);

// Returns the first executable file among the `paths` of `name`. Throws std::system_error: ENOENT
// if none exists, EACCES if none is executable.
std::string select_executable(const std::string& name, std::span<const std::string> paths);

// Returns the path that execvp would execute. Throws as select_executable does.
std::string find_executable(const std::string& name, std::span<const std::string> environment,
                            const std::string& working_directory = {});

}  // namespace banyan::os
