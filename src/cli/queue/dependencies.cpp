#include "cli/queue/dependencies.hpp"

#include "cli/resident/event_log.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

constexpr std::chrono::milliseconds kRepeatInterval{50};

wire::JobStatesT fetch_job_states(TreeClient& tree, const std::set<JobId>& job_ids) {
  std::optional<wire::JobStatesT> states;
  tree.exchange_frames(make_frame(wire::JobQueryT{.job_ids = {job_ids.begin(), job_ids.end()}}),
                       [&](const Frame& frame) {
                         states = unpack_header<wire::JobStatesT>(frame);
                         return states.has_value();
                       });
  return states.value_or(wire::JobStatesT{});
}

}  // namespace

Dependencies resolve_dependencies(TreeClient& tree, const std::string& tree_path,
                                  const std::vector<JobId>& job_ids) {
  std::set<JobId> pending_ids(job_ids.begin(), job_ids.end());
  std::string failure;
  const auto deadline = std::chrono::steady_clock::now() + client_timing::kClientTimeout;
  while (!pending_ids.empty()) {
    const wire::JobStatesT states = fetch_job_states(tree, pending_ids);
    for (const JobId job_id : states.successful_job_ids) pending_ids.erase(job_id);
    std::set<JobId> unknown_ids(states.unknown_job_ids.begin(), states.unknown_job_ids.end());
    if (unknown_ids.empty()) break;
    for (const auto& [job_id, outcome] :
         find_past_results(tree_path, unknown_ids, /*is_tree_running=*/true)) {
      unknown_ids.erase(job_id);
      pending_ids.erase(job_id);
      if (outcome.exit_status == 0 || !failure.empty()) continue;
      failure = describe_failed_dependency(job_id, outcome.exit_status);
    }
    if (unknown_ids.empty()) break;
    // `run --detach` prints each id before it submits the job.
    if (!states.may_be_submitted || std::chrono::steady_clock::now() >= deadline) {
      throw UsageError("--after: job {} is not in the tree, which has no result of it",
                       *unknown_ids.begin());
    }
    tree.get_context().run_for(kRepeatInterval);
  }
  return {{pending_ids.begin(), pending_ids.end()}, failure};
}

}  // namespace banyan::cli
