// Environments, as lists of NAME=VALUE, and the lookup of programs in them.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace banyan::os {

// The variables with which a scheduler tells a process its GPUs.
inline constexpr auto kGpuListVariables = std::to_array<std::string_view>(
    {"CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL",
     "ZE_AFFINITY_MASK"});

// The calling process's environment.
std::vector<std::string> get_environment();

std::optional<std::string_view> find_variable(std::span<const std::string> environment,
                                              std::string_view name);

inline std::string_view get_variable_name(std::string_view entry) {
  return entry.substr(0, entry.find('='));
}

// A pattern is a name, or a prefix followed by *.
bool match_variable_name(std::string_view name, std::span<const std::string_view> patterns);

void remove_variable(std::vector<std::string>& environment, std::string_view name);
// Replaces the entries with the name of `entry`.
void set_variable(std::vector<std::string>& environment, std::string entry);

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
