#include "cli/parsing/default_options.hpp"

#include <unistd.h>

#include "cli/text/text_file.hpp"
#include "cli/text/usage_error.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

// A variable with a directory, and the file in it. In descending order of precedence.
constexpr auto kFiles = std::to_array<std::pair<std::string_view, std::string_view>>(
    {{"HOME", "/.mpiexec.hydra.conf"},
     {"HOME", "/.mpiexec.conf"},
     {"I_MPI_ROOT", "/intel64/etc/mpiexec.conf"}});

bool is_overridden(const CLI::App& command, const Option& option, const Options& options) {
  if (option.name == "--genv" || option.name == "--env") return false;
  const std::string group = command.get_option(option.name)->get_group();
  return std::ranges::any_of(options, [&](const Option& other) {
    const bool has_own_tree = other.name == "--tree" || other.name == "--local-nodes";
    return other.name == option.name ||
           (group == "Nodes" && command.get_option(other.name)->get_group() == group) ||
           (has_own_tree &&
            (group == "Nodes" || group == "Starting daemons" || group == "Network"));
  });
}

}  // namespace

void add_default_options(const CLI::App& command, Options& options) {
  if (command.get_name() == "srun.banyan") return;
  const std::vector<std::string> environment = os::get_environment();
  for (const auto& [variable, suffix] : kFiles) {
    const auto directory = os::find_variable(environment, variable);
    const std::string path = std::string(directory.value_or("")).append(suffix);
    if (!directory || ::access(path.c_str(), R_OK) != 0) continue;
    Options defaults;
    parse_word_lines(read_text_file(path), path, WordSyntax::kConfigFile,
                     [&](const Arguments& line) {
                       std::span<const std::string> words = line;
                       for (Option& option : take_options(command, words)) {
                         if (!is_overridden(command, option, options)) {
                           defaults.push_back(std::move(option));
                         }
                       }
                       if (!words.empty()) {
                         throw UsageError("expected only options, found {:?}", words.front());
                       }
                     });
    options.insert(options.begin(), defaults.begin(), defaults.end());
  }
}

}  // namespace banyan::cli
