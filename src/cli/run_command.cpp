#include "cli/run_command.hpp"

#include <fmt/format.h>

#include <system_error>

#include "cli/cold_launch.hpp"
#include "cli/report.hpp"
#include "cli/resident/warm_launch.hpp"

namespace banyan::cli {
namespace {

LaunchPlan make_launch_plan(const RunRequest& request, const Placement& placement) {
  LaunchPlan plan;
  plan.tree = make_tree_spec(request.tree, placement.node_hosts);
  plan.jobs.push_back(make_job_spec(request.job, placement));
  plan.line_options.has_labels = request.has_labels;
  // No other rank can split a single rank's lines, so its progress output need not be held back.
  if (placement.rank_count == 1 && !request.has_labels) plan.line_options.max_line_bytes = 0;
  return plan;
}

}  // namespace

int execute_run_command(const RunRequest& request, const EntryPoints& entry_points) {
  std::optional<TreeClient> tree;
  if (request.tree_path) tree.emplace(*request.tree_path);
  const Placement placement = place_ranks(
      tree ? list_live_nodes(tree->get_description()) : get_available_hosts(request.tree),
      {request.rank_count, request.ranks_per_node, request.tree.nodes_per_host});
  const LaunchPlan plan = make_launch_plan(request, placement);
  if (request.is_detached) return start_detached_jobs(plan, *tree);
  std::optional<ReportFile> report_file;
  if (request.report_path) report_file.emplace(*request.report_path);

  const RunResult result =
      tree ? run_warm_launch(plan, *tree) : run_cold_launch(plan, entry_points);

  try {
    if (report_file) report_file->write_report(placement, result, request.start_time);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "banyan: {}\n", error.what());
    if (result.outcome.exit_status == 0) return kLaunchFailureStatus;
  }
  return result.outcome.exit_status;
}

}  // namespace banyan::cli
