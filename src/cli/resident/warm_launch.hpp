// `banyan run --tree`. Ranks are placed as in a cold launch on the tree's live nodes; the root then
// moves each job to nodes that have free slots.
#pragma once

#include "cli/hosts/host_list.hpp"
#include "cli/launch/cold_launch.hpp"
#include "cli/request/run_request.hpp"
#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

// The host and the slots of each node.
HostList list_tree_hosts(const wire::TreeDescriptionT& tree);

// The maps have the tree's node indexes. Throws std::runtime_error if the tree runs another
// release, or if only its dead nodes keep the ranks from fitting.
Placement place_on_live_nodes(const wire::TreeDescriptionT& tree, const HostList& hosts,
                              const PlacementRequest& request);

wire::SubmitOptionsT make_submit_options(const RunRequest& request, const LaunchPlan& plan);

// Truncates the output files, unless the tree refuses the run.
RunResult run_warm_launch(LaunchPlan& plan, TreeClient& tree, const wire::SubmitOptionsT& options);

// Makes the job's input and output independent of the launcher. Throws UsageError.
void detach_standard_streams(JobPlan& job);
// Prints the id of each job, and returns once all have started or failed to, or are queued.
int start_detached_jobs(const LaunchPlan& plan, TreeClient& tree,
                        const wire::SubmitOptionsT& options, bool returns_once_queued,
                        EventLogSync& log_sync);

}  // namespace banyan::cli
