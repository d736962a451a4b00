// Open MPI's MCA parameters, as a user or a site sets them.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace banyan::pmi {

// Whether `environment`, or a parameter file that Open MPI may read with it, sets the parameter
// `name`. The ranks' installation is unknown, so the files of all that it refers to are searched.
bool has_open_mpi_parameter(std::span<const std::string> environment, std::string_view name,
                            const std::filesystem::path& working_directory);

}  // namespace banyan::pmi
