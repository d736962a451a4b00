#include "pmi/pmix/client_selection.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "os/io/installed_files.hpp"
#include "os/process/environment.hpp"
#include "pmi/pmix/client_files.hpp"

namespace banyan::pmi {
namespace {

// Release 0.4.0 has put this into LD_AUDIT, and so into the environments of stored jobs.
constexpr std::string_view kAuditEntrySuffix = "/lib/banyan/audit/$PLATFORM/module.so";

// Removes the entries of `list` that end with `suffix`. The loader splits it at `separators`.
std::string remove_entries(std::string_view list, const char* separators, std::string_view suffix) {
  std::string result;
  while (!list.empty()) {
    const std::string_view entry = list.substr(0, list.find_first_of(separators));
    list.remove_prefix(std::min(list.size(), entry.size() + 1));
    if (entry.empty() || entry.ends_with(suffix)) continue;
    result.append(result.empty() ? "" : ":").append(entry);
  }
  return result;
}

}  // namespace

std::string find_hook_entry() {
  std::string directory = os::get_helper_directory().parent_path() / "lib/banyan";
  if (std::error_code error; !std::filesystem::exists(directory + kHookLibrarySuffix, error)) {
    return {};
  }
  // The loader splits LD_PRELOAD at spaces and colons, and expands dollar signs.
  if (directory.find_first_of(" :$") != std::string::npos) {
    directory = os::get_linked_prefix() / "lib/banyan";
  }
  return directory + kHookEntrySuffix;
}

std::vector<std::string> make_loader_variables(const wire::JobSpecT& spec, Rank rank,
                                               std::string_view hook_entry) {
  const wire::ProgramT& program = *spec.programs.at(get_program_index(spec.programs, rank));
  const auto get_value = [&](std::string_view name) {
    const auto value = os::find_variable(program.environment, name);
    return value ? *value : os::find_variable(spec.environment, name).value_or("");
  };
  std::vector<std::string> variables;
  const std::string_view libraries = get_value("LD_PRELOAD");
  if (!hook_entry.empty() || libraries.find(kHookEntrySuffix) != std::string_view::npos) {
    const std::string rest = remove_entries(libraries, ": ", kHookEntrySuffix);
    const char* separator = rest.empty() || hook_entry.empty() ? "" : ":";
    variables.push_back(fmt::format("LD_PRELOAD={}{}{}", rest, separator, hook_entry));
  }
  const std::string_view modules = get_value("LD_AUDIT");
  if (modules.find(kAuditEntrySuffix) != std::string_view::npos) {
    variables.push_back("LD_AUDIT=" + remove_entries(modules, ":", kAuditEntrySuffix));
  }
  if (!spec.has_mpi_world && !get_value(kClientSocketVariable).empty()) {
    variables.push_back(fmt::format("{}=", kClientSocketVariable));
  }
  return variables;
}

}  // namespace banyan::pmi
