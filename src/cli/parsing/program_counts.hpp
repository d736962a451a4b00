#pragma once

#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Completes the rank counts of `request`, and copies those and the placements of its programs to
// its PlacementRequest. The -n of a single program on the command line counts the ranks of all
// members, whereas several programs and those of a file describe one member. Throws UsageError.
void resolve_program_counts(RunRequest& request, bool has_program_file);

}  // namespace banyan::cli
