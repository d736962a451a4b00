#include "pmi/pmix/open_mpi_parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "os/process/environment.hpp"

namespace banyan::pmi {
namespace {

std::vector<std::string> list_parameter_files(std::span<const std::string> environment) {
  std::vector<std::string> paths = {"/etc/openmpi/openmpi-mca-params.conf"};
  const auto add_paths = [&](std::string_view variable, char separator, std::string_view suffix) {
    std::istringstream value(std::string(os::find_variable(environment, variable).value_or("")));
    for (std::string path; std::getline(value, path, separator);) {
      paths.push_back(path.append(suffix));
    }
  };
  add_paths("HOME", '\0', "/.openmpi/mca-params.conf");
  add_paths("OPAL_SYSCONFDIR", '\0', "/openmpi-mca-params.conf");
  add_paths("OPAL_PREFIX", '\0', "/etc/openmpi-mca-params.conf");
  for (const char* variable : {"PATH", "LD_LIBRARY_PATH"}) {
    add_paths(variable, ':', "/../etc/openmpi-mca-params.conf");
  }
  for (const char* name :
       {"param_files", "base_param_files", "base_param_file_prefix", "base_envar_file_prefix"}) {
    add_paths(fmt::format("OMPI_MCA_mca_{}", name), ',', "");
  }
  return paths;
}

bool has_file_parameter(const std::filesystem::path& path, std::string_view name) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(name) < line.find('#')) return true;
  }
  return false;
}

}  // namespace

bool has_open_mpi_parameter(std::span<const std::string> environment, std::string_view name,
                            const std::filesystem::path& working_directory) {
  return os::find_variable(environment, fmt::format("OMPI_MCA_{}", name)) ||
         std::ranges::any_of(list_parameter_files(environment), [&](const std::string& path) {
           return has_file_parameter(working_directory / path, name);
         });
}

}  // namespace banyan::pmi
