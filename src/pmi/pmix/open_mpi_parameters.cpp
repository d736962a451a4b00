#include "pmi/pmix/open_mpi_parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "os/io/io.hpp"
#include "os/process/environment.hpp"

namespace banyan::pmi {
namespace {

// The user's files precede those of an installation.
std::vector<std::string> list_parameter_files(std::span<const std::string> environment) {
  std::vector<std::string> paths;
  const auto add_paths = [&](std::string_view variable, char separator, std::string_view suffix) {
    std::istringstream value(std::string(os::find_variable(environment, variable).value_or("")));
    for (std::string path; std::getline(value, path, separator);) {
      paths.push_back(path.append(suffix));
    }
  };
  for (const char* name :
       {"param_files", "base_param_files", "base_param_file_prefix", "base_envar_file_prefix"}) {
    add_paths(fmt::format("OMPI_MCA_opal_mca_{}", name), ',', "");
    add_paths(fmt::format("OMPI_MCA_mca_{}", name), ',', "");
  }
  add_paths("HOME", '\0', "/.openmpi/mca-params.conf");
  add_paths("OPAL_SYSCONFDIR", '\0', "/openmpi-mca-params.conf");
  add_paths("OPAL_PREFIX", '\0', "/etc/openmpi-mca-params.conf");
  for (const char* variable : {"PATH", "LD_LIBRARY_PATH"}) {
    add_paths(variable, ':', "/../etc/openmpi-mca-params.conf");
  }
  paths.emplace_back("/etc/openmpi/openmpi-mca-params.conf");
  return paths;
}

// Returns the word that follows `name`, in `NAME = VALUE` or a tune file's `--mca NAME VALUE`.
std::optional<std::string> find_file_parameter(const std::filesystem::path& path,
                                               std::string_view name) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return std::nullopt;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const size_t offset = line.find(name);
    if (offset >= line.find('#')) continue;
    std::ranges::replace(line, '=', ' ');
    std::string value;
    std::istringstream(line.substr(offset + name.size())) >> value;
    return value;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_open_mpi_parameter(std::span<const std::string> environment,
                                                   std::string_view name,
                                                   const std::filesystem::path& working_directory) {
  const std::string_view short_name = name.substr(name.find('_') + 1);
  for (const std::string_view suffix : {name, short_name}) {
    if (const auto value = os::find_variable(environment, fmt::format("OMPI_MCA_{}", suffix))) {
      return std::string(*value);
    }
  }
  for (const std::string& path : list_parameter_files(environment)) {
    if (auto value = find_file_parameter(working_directory / path, short_name)) return value;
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
