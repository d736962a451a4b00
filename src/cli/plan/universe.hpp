// The slots that a job and its children may use (docs/child-jobs.md).
#pragma once

#include "cli/plan/launch_plan.hpp"
#include "cli/request/run_request.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

// The nodes without a rank that a cold launch starts for children, apart from retry_hosts.
HostList select_idle_hosts(const RunRequest& request, const Placement& placement,
                           const wire::JobSpecT& job, const HostList& retry_hosts,
                           bool has_named_hosts);

// Sets TreeSpec.child_slot_counts and each job's universe_size. `hosts` describes those of the
// tree.
void set_cold_universe(const RunRequest& request, const HostList& hosts, LaunchPlan& plan);

// Sets each job's universe_size.
void set_resident_universe(const RunRequest& request, const wire::TreeDescriptionT& tree,
                           LaunchPlan& plan);

}  // namespace banyan::cli
