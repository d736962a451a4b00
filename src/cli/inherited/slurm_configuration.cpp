#include "cli/inherited/slurm_configuration.hpp"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "cli/text/host_pattern.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

// Bounds a cycle of Include lines.
constexpr int kMaxFileCount = 256;

struct SlurmConfiguration {
  void read_file(const std::filesystem::path& path) {
    if (++file_count > kMaxFileCount) return;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      const auto words = split_fields(std::string_view(line).substr(0, line.find('#')), " \t\r=");
      if (words.size() < 2) continue;
      const std::string key = CLI::detail::to_lower(std::string(words[0]));
      const std::string value(words[1]);
      if (key == "killwait") kill_wait = value;
      if (key == "taskprolog") task_prolog = value;
      if (key == "clustername") cluster_name = CLI::detail::to_lower(value);
      if (key == "include") {
        read_file(directory / CLI::detail::find_and_replace(value, "%c", cluster_name));
      }
    }
  }

  std::filesystem::path directory;
  std::string cluster_name;
  std::string kill_wait = "30";
  std::string task_prolog;
  int file_count = 0;
};

SlurmConfiguration read_configuration(Environment environment) {
  constexpr const char* kDefaultPath = "/etc/slurm/slurm.conf";
  constexpr const char* kConfiglessPath = "/run/slurm/conf/slurm.conf";  // slurmd's cache
  const std::filesystem::path path =
      os::find_variable(environment, "SLURM_CONF")
          .value_or(::access(kDefaultPath, F_OK) == 0 ? kDefaultPath : kConfiglessPath);
  SlurmConfiguration configuration{.directory = path.parent_path()};
  configuration.read_file(path);
  return configuration;
}

}  // namespace

std::optional<std::string> translate_slurm_kill_wait(const std::string& /*job_id*/,
                                                     Environment environment) {
  const SlurmConfiguration configuration = read_configuration(environment);
  // Slurm also accepts INFINITE and UNLIMITED, as its largest value.
  const bool is_number =
      configuration.kill_wait.find_first_not_of("0123456789") == std::string::npos;
  return is_number ? configuration.kill_wait : "65535";
}

std::string find_site_task_prolog(Environment environment) {
  const SlurmConfiguration configuration = read_configuration(environment);
  std::string path = configuration.task_prolog;
  std::erase(path, '"');
  return path.empty() ? path : (configuration.directory / path).string();
}

}  // namespace banyan::cli
