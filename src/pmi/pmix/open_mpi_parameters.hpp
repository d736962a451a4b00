// Open MPI's MCA parameters, as a user or a site sets them.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace banyan::pmi {

// The value of the parameter `name` in `environment`, or in a parameter file that Open MPI may read
// with it. The ranks' installation is unknown, so the files of all that it refers to are searched.
// `name` begins with its project, such as `opal_`, which users may omit.
std::optional<std::string> find_open_mpi_parameter(std::span<const std::string> environment,
                                                   std::string_view name,
                                                   const std::filesystem::path& working_directory);

bool parse_open_mpi_flag(std::string_view value);

}  // namespace banyan::pmi
