#include "os/io/installed_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>

#include "os/io/file_descriptor.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/io/temporary_path.hpp"

namespace banyan::os {
namespace {

namespace fs = std::filesystem;

struct Installation {
  fs::path directory = fs::read_symlink("/proc/self/exe").parent_path();
  std::map<fs::path, FileDescriptor> files;  // by their path relative to the parent of `directory`
  fs::path link_prefix;                      // takes the place of that parent
  std::optional<TemporaryPath> link_owner;
  std::mutex mutex;
  bool has_links = false;
};

// Never destroyed, because other threads may use it when the process exits.
Installation& get_installation() {
  static auto* const installation = new Installation;
  return *installation;
}

bool has_replaced_file(const Installation& installation) {
  return std::ranges::any_of(installation.files, [&](const auto& entry) {
    const fs::path path = installation.directory.parent_path() / entry.first;
    const FileDescriptor current(::open(path.c_str(), O_PATH | O_CLOEXEC));
    return !is_same_regular_file(current.get(), entry.second.get());
  });
}

void create_links(const Installation& installation) {
  installation.link_owner->remove_files();
  check_result(::mkdir(installation.link_prefix.c_str(), S_IRWXU), "cannot create a directory");
  const fs::path descriptor_directory = "/proc" / fs::read_symlink("/proc/self") / "fd";
  for (const auto& [relative_path, file] : installation.files) {
    const fs::path path = installation.link_prefix / relative_path;
    fs::create_directories(path.parent_path());
    fs::create_symlink(descriptor_directory / std::to_string(file.get()), path);
  }
}

}  // namespace

void open_installed_files() {
  Installation& installation = get_installation();
  const fs::path prefix = installation.directory.parent_path();
  const auto open_file = [&](const fs::path& path) {
    if (FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC)); file) {
      installation.files.emplace(path.lexically_relative(prefix), std::move(file));
    }
  };
  for (const char* name : {"banyan-pmix", "banyan-hwloc"}) open_file(installation.directory / name);
  std::error_code error;
  for (fs::recursive_directory_iterator entry(prefix / "lib/banyan", error), end;
       !error && entry != end; entry.increment(error)) {
    if (std::error_code ignored; entry->is_regular_file(ignored)) open_file(entry->path());
  }
  installation.link_prefix = make_mpi_directory_path();
  installation.link_owner.emplace(installation.link_prefix);
}

fs::path get_helper_directory() {
  Installation& installation = get_installation();
  const std::scoped_lock lock(installation.mutex);
  if (!installation.has_links) {
    if (!has_replaced_file(installation)) return installation.directory;
    create_links(installation);
    installation.has_links = true;
  }
  return installation.link_prefix / installation.directory.filename();
}

}  // namespace banyan::os
