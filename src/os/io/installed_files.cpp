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
  std::optional<TemporaryPath> link_owner;
  FileDescriptor link_directory;  // that of link_owner; its number never changes
  fs::path link_prefix;           // below link_directory, in place of the parent of `directory`
  std::mutex mutex;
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

void open_files(Installation& installation) {
  if (!installation.files.empty()) return;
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
}

bool has_all_links(const Installation& installation) {
  return installation.link_directory &&
         std::ranges::all_of(installation.files, [&](const auto& entry) {
           return ::access((installation.link_prefix / entry.first).c_str(), F_OK) == 0;
         });
}

// Another user may have taken the name of a removed directory, so each one gets a new name.
void create_links(Installation& installation) {
  constexpr const char* kOperation = "cannot create a directory for banyan's files";
  const std::string path = make_mpi_directory_path();
  installation.link_owner.emplace(path);
  check_result(::mkdir(path.c_str(), S_IRWXU), kOperation);
  FileDescriptor directory(
      check_result(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), kOperation));
  const fs::path descriptor_directory = "/proc" / fs::read_symlink("/proc/self") / "fd";
  if (installation.link_directory) {
    check_result(::dup3(directory.get(), installation.link_directory.get(), O_CLOEXEC), kOperation);
  } else {
    installation.link_prefix = descriptor_directory / std::to_string(directory.get()) /
                               fs::path(make_mpi_directory_path()).filename();
    installation.link_directory = std::move(directory);
  }
  for (const auto& [relative_path, file] : installation.files) {
    const fs::path link_path = installation.link_prefix / relative_path;
    fs::create_directories(link_path.parent_path());
    fs::create_symlink(descriptor_directory / std::to_string(file.get()), link_path);
  }
}

fs::path update_links(Installation& installation) {
  if (!has_all_links(installation)) create_links(installation);
  return installation.link_prefix;
}

}  // namespace

void open_installed_files() {
  Installation& installation = get_installation();
  const std::scoped_lock lock(installation.mutex);
  open_files(installation);
}

fs::path get_linked_prefix() {
  Installation& installation = get_installation();
  const std::scoped_lock lock(installation.mutex);
  open_files(installation);
  return update_links(installation);
}

fs::path get_helper_directory() {
  Installation& installation = get_installation();
  const std::scoped_lock lock(installation.mutex);
  if (!has_replaced_file(installation)) return installation.directory;
  return update_links(installation) / installation.directory.filename();
}

}  // namespace banyan::os
