#pragma once

#include "cli/launch/entry_points.hpp"

namespace banyan::cli {

// Parses the command line, runs the subcommand and returns the exit status.
int run_command_line(int argument_count, char** arguments, const EntryPoints& entry_points);

}  // namespace banyan::cli
