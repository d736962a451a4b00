#include "os/process/environment.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <system_error>

namespace banyan::os {
namespace {

constexpr std::string_view kDefaultSearchPath = "/bin:/usr/bin";

bool is_path(const std::string& name) { return name.find('/') != std::string::npos; }

bool is_executable_file(const std::string& path, const struct stat& status) {
  return S_ISREG(status.st_mode) && ::access(path.c_str(), X_OK) == 0;
}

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

bool match_variable_name(std::string_view name, std::span<const std::string_view> patterns) {
  return std::ranges::any_of(patterns, [name](std::string_view pattern) {
    return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : name == pattern;
  });
}

void remove_variable(std::vector<std::string>& environment, std::string_view name) {
  std::erase_if(environment,
                [name](std::string_view entry) { return get_variable_name(entry) == name; });
}

void set_variable(std::vector<std::string>& environment, std::string entry) {
  remove_variable(environment, get_variable_name(entry));
  environment.push_back(std::move(entry));
}

std::vector<std::string> list_executable_paths(const std::string& name,
                                               std::span<const std::string> environment,
                                               const std::string& working_directory,
                                               bool searches_working_directory) {
  // An empty entry stands for the working directory.
  std::string search_path(
      is_path(name) ? "" : find_variable(environment, "PATH").value_or(kDefaultSearchPath));
  if (searches_working_directory && !is_path(name)) search_path += ':';
  std::vector<std::string> paths;
  for (size_t begin = 0; begin <= search_path.size() && !name.empty();) {
    const size_t end = std::min(search_path.find(':', begin), search_path.size());
    paths.push_back(std::filesystem::path(working_directory) /
                    search_path.substr(begin, end - begin) / name);
    begin = end + 1;
  }
  return paths;
}

std::string select_executable(const std::string& name, std::span<const std::string> paths) {
  int error_number = ENOENT;
  for (const std::string& path : paths) {
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0) {
      if (is_path(name)) error_number = errno;
    } else if (is_executable_file(path, status)) {
      return std::filesystem::absolute(path);
    } else {
      error_number = EACCES;
    }
  }
  throw std::system_error(error_number, std::generic_category(), "cannot execute '" + name + "'");
}

std::string find_executable(const std::string& name, std::span<const std::string> environment,
                            const std::string& working_directory) {
  return select_executable(name, list_executable_paths(name, environment, working_directory,
                                                       /*searches_working_directory=*/false));
}

}  // namespace banyan::os
