#include "os/mpi/mca_files.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <iomanip>
#include <sstream>

#include "os/process/environment.hpp"

namespace banyan::os {
namespace {

std::string trim_blanks(const std::string& text) {
  const size_t first = text.find_first_not_of(" \t");
  if (first == std::string::npos) return "";
  return text.substr(first, text.find_last_not_of(" \t") + 1 - first);
}

// A line of mpirun's --tune has several options.
void parse_options(const std::string& line, McaFile& file) {
  std::istringstream words(line);
  for (std::string option, name; words >> option && !option.starts_with('#') && words >> name;) {
    std::string value;
    if (option.ends_with("mca") && words >> std::quoted(value)) {
      set_variable(file.parameters, fmt::format("{}={}", name, value));
    } else if (option == "-x" || option == "--x") {
      if (const size_t quote = name.find("=\""); quote != std::string::npos) {
        if (!name.ends_with('"') || quote + 2 == name.size()) std::getline(words, value, '"');
        std::erase(name, '"');
      }
      set_variable(file.variables, name + value);
    }
  }
}

void parse_line(const std::string& line, McaFile& file) {
  const size_t separator = line.find('=');
  if (line.starts_with('-')) {
    parse_options(line, file);
  } else if (separator < line.find('#') && !line.starts_with("//")) {
    const std::string value = line.substr(separator + 1);
    const size_t comment = std::min(value.find(" #"), value.find("\t#"));
    set_variable(file.parameters, fmt::format("{}={}", trim_blanks(line.substr(0, separator)),
                                              trim_blanks(value.substr(0, comment))));
  }
}

}  // namespace

std::vector<std::string> list_mca_files(std::span<const std::string> environment) {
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
  add_paths("PRTE_MCA_prte_param_files", ',', "");
  add_paths("HOME", '\0', "/.prte/mca-params.conf");
  add_paths("OPAL_SYSCONFDIR", '\0', "/openmpi-mca-params.conf");
  add_paths("OPAL_PREFIX", '\0', "/etc/openmpi-mca-params.conf");
  for (const char* variable : {"PATH", "LD_LIBRARY_PATH"}) {
    add_paths(variable, ':', "/../etc/openmpi-mca-params.conf");
  }
  add_paths("OPAL_PREFIX", '\0', "/etc/prte-mca-params.conf");
  add_paths("PATH", ':', "/../etc/prte-mca-params.conf");
  paths.emplace_back("/etc/openmpi/openmpi-mca-params.conf");
  return paths;
}

McaFile read_mca_file(const std::string& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  McaFile file;
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return file;
  std::ifstream stream(path);
  for (std::string text; std::getline(stream, text);) {
    std::istringstream lines(
        text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
    for (std::string line; std::getline(lines, line, '\r');) parse_line(trim_blanks(line), file);
  }
  return file;
}

}  // namespace banyan::os
