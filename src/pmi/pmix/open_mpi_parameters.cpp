#include "pmi/pmix/open_mpi_parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "os/io/io.hpp"
#include "os/mpi/mca_files.hpp"
#include "os/process/environment.hpp"

namespace banyan::pmi {

std::optional<std::string> find_open_mpi_parameter(std::span<const std::string> environment,
                                                   std::string_view name,
                                                   const std::filesystem::path& working_directory) {
  const std::string_view short_name = name.substr(name.find('_') + 1);
  for (const std::string_view suffix : {name, short_name}) {
    if (const auto value = os::find_variable(environment, fmt::format("OMPI_MCA_{}", suffix))) {
      return std::string(*value);
    }
  }
  for (const std::string& path : os::list_mca_files(environment)) {
    const os::McaFile file = os::read_mca_file(working_directory / path);
    for (const std::string_view spelling : {name, short_name}) {
      if (const auto value = os::find_variable(file.parameters, spelling)) {
        return std::string(*value);
      }
    }
  }
  return std::nullopt;
}

bool parse_open_mpi_flag(std::string_view value) {
  return std::ranges::count(std::array{"", "0", "false", "f", "disabled", "no", "n"}, value) == 0;
}

std::optional<std::string> find_job_parameter(const wire::JobSpecT& spec, std::string_view name) {
  for (const auto& program : spec.programs) {
    std::vector<std::string> environment = program->environment;
    environment.insert(environment.end(), spec.environment.begin(), spec.environment.end());
    const auto directory =
        std::filesystem::path(spec.working_directory) / program->working_directory;
    if (auto value = find_open_mpi_parameter(environment, name, directory)) return value;
  }
  return std::nullopt;
}

bool has_fence_in_mpi_init(const wire::JobSpecT& spec, std::optional<pid_t> program_pid) {
  const std::string directory = fmt::format("/proc/{}/", program_pid.value_or(0));
  std::istringstream entries(os::read_proc_file(directory + "environ"));
  std::vector<std::string> environment;
  for (std::string entry; std::getline(entries, entry, '\0');) environment.push_back(entry);
  const bool is_readable = os::find_variable(environment, "PMIX_NAMESPACE").has_value();
  const auto get_flag = [&](const char* name, const char* default_value) {
    const auto value = is_readable ? find_open_mpi_parameter(environment, name, directory + "cwd")
                                   : find_job_parameter(spec, name);
    return parse_open_mpi_flag(value.value_or(default_value));
  };
  return !get_flag("ompi_async_mpi_init", "0") || !get_flag("opal_pmix_base_async_modex", "0") ||
         get_flag("opal_pmix_base_collect_data", "1");
}

}  // namespace banyan::pmi
