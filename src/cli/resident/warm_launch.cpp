#include "cli/resident/warm_launch.hpp"

#include <fmt/format.h>

#include "cli/launcher.hpp"
#include "cli/resident/root_relay.hpp"
#include "cli/usage_error.hpp"
#include "core/base/placeholders.hpp"
#include "core/job/slot_allocation.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

void send_submit_options(const LaunchPlan& plan, TreeClient& tree, bool is_detached) {
  tree.get_connection().send_frame(make_frame(wire::SubmitOptionsT{
      .is_detached = is_detached, .launch_timeout_ms = plan.tree.launch_timeout_ms}));
}

// The outcome of a job's launch, if `frame` gives one.
std::optional<wire::JobFinishedT> find_launch_outcome(const Frame& frame) {
  if (const auto phase = unpack_header<wire::PhaseEndedT>(frame)) {
    if (phase->name == "started") return wire::JobFinishedT{.job_id = phase->job_id};
  } else if (const auto* unknown = get_header<wire::UnknownJob>(frame)) {
    return wire::JobFinishedT{.job_id = unknown->job_id(),
                              .exit_status = kLaunchFailureStatus,
                              .reason = "the root was lost before the job started"};
  }
  return unpack_header<wire::JobFinishedT>(frame);
}

}  // namespace

Placement place_on_live_nodes(const wire::TreeDescriptionT& tree, const PlacementRequest& request) {
  if (tree.version != BANYAN_VERSION) {
    throw std::runtime_error(fmt::format("the tree runs banyan {}, but this is version {}",
                                         tree.version, BANYAN_VERSION));
  }
  const IndexSet all_nodes({0, static_cast<uint32_t>(tree.hosts.size())});
  const auto live_nodes = (all_nodes - IndexSet::from_wire(tree.dead_nodes)).to_vector();
  HostList hosts;
  for (const NodeIndex node : live_nodes) {
    hosts.push_back({.name = tree.hosts[node]});
    if (tree.slot_counts.at(node) != 0) hosts.back().slot_count = tree.slot_counts[node];
  }
  Placement placement = place_ranks(hosts, request);
  for (RankMap& map : placement.member_maps) {
    map = move_nodes(map, [&](NodeIndex node) { return live_nodes[placement.node_indexes[node]]; });
  }
  return placement;
}

RunResult run_warm_launch(const LaunchPlan& plan, TreeClient& tree) {
  asio::io_context& context = tree.get_context();
  net::AsioScheduler scheduler(context);
  auto [launcher_socket, relay_socket] = os::create_socket_pair();
  RootRelay relay(context, tree.get_connection(), std::move(relay_socket));
  set_signals_blocked(true);
  Launcher launcher(
      context, scheduler, std::move(launcher_socket), plan,
      {.on_root_silent = [] {}, .on_disconnected = [] {}, .on_finished = [&] { context.stop(); }});
  send_submit_options(plan, tree, /*is_detached=*/false);
  launcher.submit_jobs();
  set_signals_blocked(false);
  context.run();
  set_signals_blocked(true);
  return launcher.get_result();
}

void detach_standard_streams(JobPlan& job) {
  if (!job.stdout_path.empty() || !job.stderr_path.empty()) {
    throw UsageError("with --detach each rank writes its own file: --output and --error need %t");
  }
  wire::JobSpecT& spec = job.spec;
  spec.has_input = false;
  if (spec.stdout_path.empty()) {
    spec.stdout_path = fmt::format("{}/banyan-{}.%t.out",
                                   escape_placeholders(spec.working_directory), spec.job_id);
  }
  if (spec.stderr_path.empty()) spec.stderr_path = spec.stdout_path;
}

int start_detached_jobs(const LaunchPlan& plan, TreeClient& tree) {
  send_submit_options(plan, tree, /*is_detached=*/true);
  std::set<JobId> pending_jobs;
  std::vector<Frame> requests;
  for (const JobPlan& member : plan.jobs) {
    const wire::JobSpecT& job = member.spec;
    tree.get_connection().send_frame(make_frame(job));
    requests.push_back(make_frame(wire::WatchJobT{.job_id = job.job_id}));
    pending_jobs.insert(job.job_id);
    fmt::print("{}\n", job.job_id);
  }
  // No frame has been written yet, so no job runs whose id the caller lacks.
  os::check_result(std::fflush(stdout), "cannot write to stdout");
  int exit_status = 0;
  tree.exchange_frames(requests, [&](const Frame& frame) {
    if (const auto warning = unpack_header<wire::WarningT>(frame)) {
      fmt::print(stderr, "banyan: {}\n", warning->text);
    }
    const auto outcome = find_launch_outcome(frame);
    if (outcome && pending_jobs.erase(outcome->job_id) != 0 && outcome->exit_status != 0) {
      fmt::print(stderr, "banyan: job {}: {}\n", outcome->job_id, outcome->reason);
      if (exit_status == 0) exit_status = outcome->exit_status;
    }
    return pending_jobs.empty();
  });
  return exit_status;
}

}  // namespace banyan::cli
