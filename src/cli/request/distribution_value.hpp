// The value of --distribution.
#pragma once

#include "cli/hosts/placement.hpp"
#include "cli/request/binding_request.hpp"

namespace banyan::cli {

// srun's plane=N, or NODES[:SOCKETS[:CORES]][,Pack|,NoPack]. An asterisk selects the default.
// Throws UsageError.
void apply_distribution(const std::string& value, PlacementRequest& placement,
                        BindingRequest& binding);

}  // namespace banyan::cli
