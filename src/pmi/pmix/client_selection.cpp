#include "pmi/pmix/client_selection.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "os/io/installed_files.hpp"
#include "os/process/environment.hpp"
#include "os/process/process_info.hpp"
#include "os/process/shared_libraries.hpp"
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

// False in a container and behind a set-group-ID program, where no wrapper can keep the entry.
bool has_own_files_and_group(pid_t pid) {
  const auto is_shared = [pid](const char* name) {
    struct stat own {};
    struct stat other {};
    return ::stat(fmt::format("/proc/self/{}", name).c_str(), &own) == 0 &&
           ::stat(fmt::format("/proc/{}/{}", pid, name).c_str(), &other) == 0 &&
           own.st_dev == other.st_dev && own.st_ino == other.st_ino;
  };
  struct stat process {};
  return is_shared("ns/mnt") && is_shared("root") &&
         ::stat(fmt::format("/proc/{}", pid).c_str(), &process) == 0 &&
         process.st_gid == ::getegid();
}

bool has_name_prefix(std::string_view path, std::string_view prefix) {
  return path.substr(path.rfind('/') + 1).starts_with(prefix);
}

bool is_foreign_pmix_caller(const std::string& path) {
  constexpr std::array kKnownPrefixes{"libpmix",    "pmix_mca_",      "libopen-", "libmpi.",
                                      "liboshmem.", "libmca_common_", "mca_"};
  return std::ranges::none_of(kKnownPrefixes,
                              [&](const char* prefix) { return has_name_prefix(path, prefix); }) &&
         os::read_symbol_names(path).find("PMIx_") != std::string::npos;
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

std::string make_native_entry(std::string_view hook_entry) {
  if (hook_entry.empty()) return {};
  hook_entry.remove_suffix(std::string_view(kHookEntrySuffix).size());
  return std::string(hook_entry) + kVisibleEntrySuffix;
}

void update_loader_variables(std::vector<std::string>& environment, std::string_view hook_entry) {
  replace_entries(environment, "LD_PRELOAD", ": ", kVisibleEntrySuffix, "");
  replace_entries(environment, "LD_PRELOAD", ": ", kHookEntrySuffix, hook_entry);
  replace_entries(environment, "LD_AUDIT", ":", kAuditEntrySuffix, "");
  if (hook_entry.empty()) os::remove_variable(environment, kClientSocketVariable);
}

bool needs_lost_hook(pid_t pid) {
  if (os::read_process_variable(pid, kClientSocketVariable).value_or("").empty() ||
      !has_own_files_and_group(pid)) {
    return false;
  }
  const std::set<std::string> paths = os::list_mapped_code_files(pid);
  const auto has_library = [&paths](std::string_view prefix) {
    return std::ranges::any_of(
        paths, [prefix](const auto& path) { return has_name_prefix(path, prefix); });
  };
  if (has_library("pmix-hook.so") || !has_library("libpmix")) return false;
  return !has_library("libopen-pal") || std::ranges::any_of(paths, is_foreign_pmix_caller);
}

}  // namespace banyan::pmi
