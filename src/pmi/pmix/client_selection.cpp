#include "pmi/pmix/client_selection.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "os/io/installed_files.hpp"
#include "os/process/environment.hpp"
#include "pmi/pmix/client_files.hpp"

namespace banyan::pmi {
namespace {

// Release 0.4.0 has put this into LD_AUDIT, and so into the environments of stored jobs.
constexpr std::string_view kAuditEntrySuffix = "/lib/banyan/audit/$PLATFORM/module.so";

// Replaces the entries that end with `suffix` by new_entry, in the list of the variable `name`. The
// loader splits that at `separators`.
void replace_entries(std::vector<std::string>& environment, std::string_view name,
                     const char* separators, std::string_view suffix, std::string_view new_entry) {
  std::string_view list = os::find_variable(environment, name).value_or("");
  if (new_entry.empty() && list.find(suffix) == std::string_view::npos) return;
  std::vector<std::string_view> entries;
  while (!list.empty()) {
    const std::string_view entry = list.substr(0, list.find_first_of(separators));
    list.remove_prefix(std::min(list.size(), entry.size() + 1));
    if (!entry.empty() && !entry.ends_with(suffix)) entries.push_back(entry);
  }
  if (!new_entry.empty()) entries.push_back(new_entry);
  if (entries.empty()) {
    os::remove_variable(environment, name);
  } else {
    os::set_variable(environment, fmt::format("{}={}", name, fmt::join(entries, ":")));
  }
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

void update_loader_variables(std::vector<std::string>& environment, std::string_view hook_entry) {
  replace_entries(environment, "LD_PRELOAD", ": ", kVisibleEntrySuffix, "");
  replace_entries(environment, "LD_PRELOAD", ": ", kHookEntrySuffix, hook_entry);
  replace_entries(environment, "LD_AUDIT", ":", kAuditEntrySuffix, "");
  if (hook_entry.empty()) os::remove_variable(environment, kClientSocketVariable);
}

}  // namespace banyan::pmi
