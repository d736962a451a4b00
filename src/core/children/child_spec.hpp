// What a spawned job inherits.
#pragma once

#include <optional>

#include "core/job/job_table.hpp"
#include "wire/child_job_generated.h"

namespace banyan {

// Returns the reason if `parent` cannot make `request` on any nodes.
std::optional<std::string> check_spawn_request(const Job& parent,
                                               const wire::SpawnRequestT& request);

// For a request that has passed that check. The result lacks its id, index, map and environment.
wire::JobSpecT make_child_spec(const Job& parent, NodeIndex origin,
                               const wire::SpawnRequestT& request);

}  // namespace banyan
