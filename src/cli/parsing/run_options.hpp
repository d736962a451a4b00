// The command line of `banyan run`: segments of "[OPTIONS] PROGRAM [ARGUMENT...]" between colons.
#pragma once

#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Returns nullopt after it has printed the help or the version. Throws UsageError.
std::optional<RunRequest> parse_run_arguments(const std::string& command_name,
                                              std::span<const std::string> arguments);

}  // namespace banyan::cli
