// Other launchers' spellings of options.
#pragma once

#include <CLI/App.hpp>
#include <span>

#include "cli/request/program_request.hpp"

namespace banyan::cli {

// One occurrence of an option, as its command spells it.
struct Option {
  std::string name;
  std::optional<std::string> value;

  bool operator==(const Option&) const = default;
};

using Options = std::vector<Option>;

// Removes the options, up to the program or "--", from the start of `arguments`, and returns them
// as `command` spells them. CLI11 must not see the rest: it would interpret options and "[a,b]".
// Throws UsageError for an unknown or ambiguous option.
Options take_options(const CLI::App& command, std::span<const std::string>& arguments);

// Throws UsageError, or CLI::Success for --help and --version.
void parse_options(CLI::App& command, const Options& options);

}  // namespace banyan::cli
