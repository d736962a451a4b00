// `banyan run --tree`. Ranks are placed as in a cold launch on the tree's live nodes; the root then
// moves each job to nodes that have free slots.
#pragma once

#include "cli/cold_launch.hpp"
#include "cli/host_list.hpp"
#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

// One entry per live node. Throws std::runtime_error if the tree runs another release.
HostList list_live_nodes(const wire::TreeDescriptionT& tree);

RunResult run_warm_launch(const LaunchPlan& plan, TreeClient& tree);

// Prints the id of each job, and returns once all have started or failed to. Output that has no
// file gets a default one.
int start_detached_jobs(LaunchPlan plan, TreeClient& tree);

}  // namespace banyan::cli
