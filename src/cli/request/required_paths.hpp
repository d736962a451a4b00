// The paths without which a host is unusable, so that a spare node replaces it.
#pragma once

#include "cli/request/job_request.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan::cli {

// Each program's working directory, and its executable unless that is looked up in PATH or is
// broadcast. They are required on the program's hosts and, if all programs share them, on the
// spares of `tree`.
std::vector<std::unique_ptr<wire::RequiredPathsT>> list_required_paths(
    std::span<const JobPlan> jobs, const wire::TreeSpecT& tree);

}  // namespace banyan::cli
