#include "pmi/pmix/client_selection.hpp"

#include <filesystem>
#include <sstream>

#include "os/io/installed_files.hpp"
#include "pmi/pmix/client_files.hpp"

namespace banyan::pmi {

std::string find_audit_module() {
  std::error_code error;
  const std::string prefix = os::get_helper_directory().parent_path();
  const std::string directory = prefix + "/lib/banyan";
  // The loader splits LD_AUDIT at colons, expands dollar signs, and ignores a long entry.
  constexpr size_t kMaxEntrySize = 254;
  std::string entry = directory + kAuditEntrySuffix;
  if (directory.find_first_of(":$") != std::string::npos || entry.size() > kMaxEntrySize ||
      !std::filesystem::exists(directory + kAuditModuleSuffix, error)) {
    return {};
  }
  return entry;
}

std::string append_audit_module(std::string_view modules, std::string_view module) {
  std::string result;
  std::istringstream entries{std::string(modules)};
  for (std::string entry; std::getline(entries, entry, ':');) {
    if (!entry.empty() && !entry.ends_with(kAuditEntrySuffix)) result += entry + ':';
  }
  return result.append(module);
}

}  // namespace banyan::pmi
