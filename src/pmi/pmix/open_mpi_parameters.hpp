// Open MPI's MCA parameters, as a user or a site sets them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "wire/job_spec_generated.h"

namespace banyan::pmi {

// The value of the parameter `name` in `environment`, or in a parameter file that Open MPI may read
// with it. The ranks' installation is unknown, so the files of all that it refers to are searched.
// `name` begins with its project, such as `opal_`, which users may omit.
std::optional<std::string> find_open_mpi_parameter(std::span<const std::string> environment,
                                                   std::string_view name,
                                                   const std::filesystem::path& working_directory);

bool parse_open_mpi_flag(std::string_view value);

// find_open_mpi_parameter for the first program of `spec` that has the parameter.
std::optional<std::string> find_job_parameter(const wire::JobSpecT& spec, std::string_view name);

// A wrapper may have changed the parameters, so `spec` applies only if the program is unreadable.
bool has_fence_in_mpi_init(const wire::JobSpecT& spec, std::optional<pid_t> program_pid);

}  // namespace banyan::pmi
