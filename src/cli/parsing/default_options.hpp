#pragma once

#include "cli/parsing/option_spellings.hpp"

namespace banyan::cli {

// Adds the options in the default files of Hydra and Intel MPI that `options` does not override.
// Throws UsageError, which names the file.
void add_default_options(const CLI::App& command, Options& options);

}  // namespace banyan::cli
