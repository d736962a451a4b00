#include "os/environment.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <system_error>

namespace banyan::os {
namespace {

constexpr std::string_view kDefaultSearchPath = "/bin:/usr/bin";

}  // namespace

std::vector<std::string> get_environment() {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  return environment;
}

std::optional<std::string_view> find_variable(std::span<const std::string> environment,
                                              std::string_view name) {
  for (const std::string_view entry : environment) {
    if (entry.starts_with(name) && entry.substr(name.size()).starts_with('=')) {
      return entry.substr(name.size() + 1);
    }
  }
  return std::nullopt;
}

std::string find_executable(const std::string& name, std::span<const std::string> environment,
                            const std::string& working_directory, bool searches_working_directory) {
  const bool is_path = name.find('/') != std::string::npos;
  // An empty entry stands for the working directory.
  std::string search_path(
      is_path ? "" : find_variable(environment, "PATH").value_or(kDefaultSearchPath));
  if (searches_working_directory && !is_path) search_path += ':';
  int error_number = ENOENT;
  for (size_t begin = 0; begin <= search_path.size() && !name.empty();) {
    const size_t end = std::min(search_path.find(':', begin), search_path.size());
    const auto path =
        std::filesystem::path(working_directory) / search_path.substr(begin, end - begin) / name;
    begin = end + 1;
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0) {
      if (is_path) error_number = errno;
    } else if (S_ISREG(status.st_mode) && ::access(path.c_str(), X_OK) == 0) {
      return std::filesystem::absolute(path);
    } else {
      error_number = EACCES;
    }
  }
  throw std::system_error(error_number, std::generic_category(), "cannot execute '" + name + "'");
}

}  // namespace banyan::os
