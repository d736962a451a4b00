// Other launchers' spellings of options.
#pragma once

#include <CLI/App.hpp>
#include <span>

#include "cli/program_request.hpp"

namespace banyan::cli {

// Removes the options, up to the program or "--", from the start of `arguments`, and returns them
// as `command` spells them. CLI11 must not see the rest: it would interpret options and "[a,b]".
// Throws UsageError for an unknown or ambiguous option.
Arguments take_options(const CLI::App& command, std::span<const std::string>& arguments);

}  // namespace banyan::cli
