#include "cli/run_command.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <system_error>

#include "cli/hosts/allocation.hpp"
#include "cli/hosts/slot_claims.hpp"
#include "cli/launch/cold_launch.hpp"
#include "cli/parsing/program_counts.hpp"
#include "cli/plan/universe.hpp"
#include "cli/queue/dependencies.hpp"
#include "cli/request/broadcast_files.hpp"
#include "cli/request/required_paths.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/member_rerun.hpp"
#include "cli/resident/tree_file.hpp"
#include "cli/resident/warm_launch.hpp"
#include "cli/results/result_files.hpp"
#include "cli/results/summary.hpp"
#include "cli/results/trace.hpp"
#include "cli/stdio/job_inputs.hpp"
#include "cli/stdio/signal_filter.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "cli/steps/reservation.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/placeholders.hpp"
#include "core/coordinator/job_coordinator.hpp"
#include "os/process/describe_exception.hpp"
#include "os/process/environment.hpp"
#include "os/process/resources.hpp"

namespace banyan::cli {
namespace {

void add_tree(const TreeRequest& request, const Placement& placement, const HostList& idle_hosts,
              const HostList& retry_hosts, LaunchPlan& plan) {
  std::vector<std::string> hosts = placement.node_hosts;
  std::ranges::transform(idle_hosts, std::back_inserter(hosts), &Host::name);
  std::ranges::transform(retry_hosts, std::back_inserter(hosts), &Host::name);
  hosts.insert(hosts.end(), placement.spare_hosts.begin(), placement.spare_hosts.end());
  plan.tree = make_tree_spec(request, std::move(hosts));
  // The launchers of steps need a root that listens.
  if (can_fork_node(request, plan.tree) && !plan.jobs.front().spec.reserves_slots) {
    plan.tree.options->spawn_method = wire::SpawnMethod::Fork;
  }
  plan.tree.job_count = plan.jobs.size();
  plan.tree.options->allows_missing_nodes =
      plan.jobs.size() > 1 || !idle_hosts.empty() || !retry_hosts.empty();
  if (!retry_hosts.empty()) {
    plan.tree.slot_counts.resize(placement.node_hosts.size() + idle_hosts.size());
  }
  for (const Host& host : retry_hosts) plan.tree.slot_counts.push_back(host.slot_count.value_or(1));
  if (placement.spare_hosts.empty()) return;
  plan.tree.options->spare_node_count = placement.spare_hosts.size();
  plan.tree.options->keeps_spare_nodes = continues_after_deaths(plan.jobs.front().spec);
  plan.tree.options->required_paths = list_required_paths(plan.jobs, plan.tree);
}

// The root of a cold launch opens the file by itself.
std::string resolve_log_path(const std::string& path) {
  if (!std::filesystem::is_regular_file(path)) {
    throw UsageError("--log: {} is not a regular file", path);
  }
  return std::filesystem::canonical(path);
}

// No other rank can split a single rank's lines, so its progress output need not be held back, but
// its other stream can. A file then gets whole lines, and the launcher's own streams get the order
// of the rank's writes.
void configure_single_rank(LaunchPlan& plan) {
  JobPlan& job = plan.jobs.front();
  const bool is_common = has_common_destination(job);
  if (is_common && !(job.stdout_path.empty() && job.stderr_path.empty())) return;
  job.spec.has_merged_streams = is_common;
  plan.line_options.has_merged_streams = is_common;
  plan.line_options.has_single_source = true;
}

// One that --member-indexes omits.
std::optional<uint32_t> find_absent_member(const RunRequest& request, const Placement& placement) {
  const std::set<uint32_t> indexes(placement.member_indexes.begin(),
                                   placement.member_indexes.end());
  for (uint32_t index = 0; index < request.placement.member_count; ++index) {
    if (!indexes.contains(index)) return index;
  }
  return std::nullopt;
}

// Throws UsageError.
void check_tree_files(const RunRequest& request, const JobPlan& job) {
  const auto check_pattern = [&](std::string_view option_name, const std::string& pattern) {
    check_separate_from_tree(option_name, pattern, *request.tree_path);
  };
  check_pattern("--output", job.spec.stdout_path);
  check_pattern("--output", escape_placeholders(job.stdout_path));
  check_pattern("--error", job.spec.stderr_path);
  check_pattern("--error", escape_placeholders(job.stderr_path));
  check_pattern("--report", escape_placeholders(request.report_path.value_or("")));
  check_pattern("--trace", escape_placeholders(request.trace_path.value_or("")));
  check_pattern("--log", escape_placeholders(request.log_path.value_or("")));
}

TimeLimit get_time_limit(const RunRequest& request) {
  return {.duration = request.job.time_limit, .start_time = request.start_time};
}

// Ends `deferral` once the result files have no earlier run's content.
int execute_plan(const RunRequest& request, const Placement& placement, LaunchPlan& plan,
                 std::optional<TerminationDeferral>& deferral,
                 const std::function<RunResult()>& run_launch) {
  if (request.is_dry_run) {
    fmt::print("{}", format_placement(plan));
    return 0;
  }
  ResultFiles files(request, plan.output_files, plan.time_limit);
  if (request.log_path && !request.tree_path) {
    plan.tree.options->event_log_path = resolve_log_path(*request.log_path);
  }
  for (JobPlan& job : plan.jobs) {
    keep_launcher_inodes(job, {request.report_path.value_or(""), request.trace_path.value_or(""),
                               request.log_path.value_or("")});
  }
  TerminationDeferral::throw_if_signalled();
  // No usage error follows, but a resident tree may refuse the run.
  if (!request.tree_path) plan.output_files.truncate_files();
  files.truncate_files();
  deferral.reset();
  filter_signal_handlers();
  const Duration elapsed_time = plan.time_limit.get_elapsed_time();
  for (JobPlan& job : plan.jobs) reduce_time_limit(job.spec, elapsed_time);

  const RunResult result = run_launch();

  // Signals are blocked from here on.
  const StallHandler on_stall = [&] {
    return result.is_interrupted || plan.time_limit.has_expired() ||
           wait_for_termination_signal({}) != 0;
  };
  try {
    if (files.report) {
      files.report->write_content(format_report(placement, plan, result, request.start_time),
                                  on_stall);
    }
    if (files.trace) {
      files.trace->write_content(format_trace(plan, result, request.start_time), on_stall);
    }
    if (files.log && request.tree_path) {
      files.log->write_content(read_job_events(*request.tree_path, plan), on_stall);
    }
    if (result.has_log_failed) {
      throw std::runtime_error(fmt::format("--log: cannot write {}", *request.log_path));
    }
  } catch (const std::runtime_error& error) {
    print_diagnostic("banyan: {}\n", error.what());
    if (result.outcome.exit_status == 0) return kLaunchFailureStatus;
  }
  return result.outcome.exit_status;
}

TreeClient connect_to_tree(const RunRequest& request, TreeFile file) {
  const auto check_interruption = [&request] {
    TerminationDeferral::throw_if_signalled();
    // A detached job's limit counts from its submission.
    if (!request.is_detached && !request.is_dry_run && get_time_limit(request).has_expired()) {
      throw ProgramError(kTimeLimitStatus,
                         fmt::format("{} before the tree answered", kTimeLimitReason));
    }
  };
  return {*request.tree_path,     std::move(file),
          /*dead_nodes=*/{},      client_timing::kClientTimeout,
          /*is_long_lived=*/true, check_interruption,
          TreeRelease::kSame};
}

LaunchPlan plan_queued_jobs(const RunRequest& request, const Placement& placement,
                            const wire::TreeDescriptionT& tree) {
  LaunchPlan plan = plan_jobs(request, placement);
  set_resident_universe(request, tree, plan);
  plan.root_host = tree.root_host;
  plan.tree.hosts = tree.hosts;
  plan.tree.launch_timeout_ms =
      std::chrono::ceil<std::chrono::milliseconds>(request.tree.launch_timeout).count();
  return plan;
}

int run_step(RunRequest& request, std::optional<TerminationDeferral>& deferral) {
  Reservation reservation = read_reservation(*request.tree_path);
  ignore_signal_senders(reservation.signal_sender_pids);
  reservation.apply_member_settings(request);
  TreeClient tree = connect_to_tree(request, std::move(reservation.tree));
  const wire::TreeDescriptionT description =
      reservation.restrict_description(tree.get_description());
  PlacementRequest& shape = request.placement;
  shape.excluded_hosts = set_host_aliases(shape.excluded_hosts, description.launch_host);
  HostList hosts = list_tree_hosts(description);
  resolve_job_size(request, hosts);
  // The loss of a node must not change the size of a model.
  if (!shape.rank_count && !shape.ranks_per_node && !shape.node_count &&
      shape.excluded_hosts.empty()) {
    shape.rank_count = reservation.map.get_rank_count();
  }
  if (!shape.rank_count && !description.dead_nodes.empty()) {
    wire::TreeDescriptionT intact_description = description;
    intact_description.dead_nodes.clear();
    const Placement intact = place_on_live_nodes(intact_description, hosts, shape);
    shape.rank_count = intact.rank_count / intact.member_maps.size() * shape.member_count;
  }
  if (const uint32_t rank_count = shape.rank_count.value_or(0) / shape.member_count;
      rank_count > reservation.map.get_rank_count()) {
    throw UsageError("a step of {} ranks exceeds its member's --reserve {}", rank_count,
                     reservation.map.get_rank_count());
  }
  const Placement placement = place_on_live_nodes(description, hosts, shape);
  LaunchPlan plan = plan_queued_jobs(request, placement, description);
  for (JobPlan& job : plan.jobs) reservation.attach_step(request, job.spec);
  const wire::SubmitOptionsT options = make_submit_options(request, plan);
  return execute_plan(request, placement, plan, deferral,
                      [&] { return run_warm_launch(plan, tree, options); });
}

int run_on_resident_tree(RunRequest& request, std::optional<TerminationDeferral>& deferral) {
  TreeClient tree = connect_to_tree(request, read_tree_file_without_nodes(*request.tree_path));
  request.placement.excluded_hosts =
      set_host_aliases(request.placement.excluded_hosts, tree.get_description().launch_host);
  HostList hosts = list_tree_hosts(tree.get_description());
  resolve_job_size(request, hosts);
  // A heterogeneous Slurm job gives a single program its first component.
  for (const Host& host : hosts) {
    if (!request.tree.hosts.empty() && !contains_host(request.tree.hosts, host.name)) {
      request.placement.excluded_hosts.push_back(host);
    }
  }
  const std::optional<uint64_t> command_hash = hash_ensemble_command(request);
  if (command_hash && !request.placement.member_indexes.empty()) {
    request.placement.rank_count =
        fetch_ensemble_rank_count(tree, *command_hash, request.placement);
  }
  const Placement placement = place_on_live_nodes(tree.get_description(), hosts, request.placement);
  Dependencies dependencies =
      resolve_dependencies(tree, *request.tree_path, request.dependency_ids);
  LaunchPlan plan = plan_queued_jobs(request, placement, tree.get_description());
  wire::SubmitOptionsT options = make_submit_options(request, plan);
  options.dependency_ids = std::move(dependencies.job_ids);
  options.dependency_failure = std::move(dependencies.failure);
  if (command_hash) {
    const uint32_t member_size = placement.rank_count / placement.member_maps.size();
    options.ensemble_size = {*command_hash, member_size * request.placement.member_count};
  }
  EventLogSync log_sync(*request.tree_path);
  log_sync.set_tree(tree.get_tree_file(), plan.tree.hosts);
  if (request.is_detached && !request.is_dry_run) {
    const int exit_status =
        start_detached_jobs(plan, tree, options, request.returns_once_queued, log_sync);
    log_sync.sync_log();
    return exit_status;
  }
  return execute_plan(request, placement, plan, deferral, [&] {
    RunResult result = run_warm_launch(plan, tree, options);
    for (const auto& [job_id, job] : result.finished_jobs) log_sync.add_result(job);
    const bool is_overdue = result.is_interrupted || plan.time_limit.has_expired();
    log_sync.sync_log(is_overdue ? EventLogSync::kShortTimeout : EventLogSync::kTimeout);
    return result;
  });
}

// The id of the Slurm job, if the launch claims slots of it. A rank's are already taken.
std::optional<std::string> find_job_with_shared_slots(const RunRequest& request) {
  const std::vector<std::string> environment = os::get_environment();
  const auto job_id = os::find_variable(environment, "SLURM_JOB_ID");
  if (!job_id || request.is_dry_run || request.tree.nodes_per_host > 1 ||
      os::find_variable(environment, "SLURM_OVERLAP") ||
      os::find_variable(environment, "BANYAN_SLURM_JOB_ID") == job_id) {
    return std::nullopt;
  }
  return std::string(*job_id);
}

bool has_named_hosts(const RunRequest& request) {
  return !request.tree.hosts.empty() ||
         std::ranges::any_of(request.placement.programs,
                             [](const auto& program) { return !program.request.hosts.empty(); });
}

int run_on_new_tree(RunRequest& request, std::optional<TerminationDeferral>& deferral,
                    const EntryPoints& entry_points) {
  const std::optional<std::string> slurm_job_id = find_job_with_shared_slots(request);
  const bool can_move_ranks = !has_named_hosts(request);
  const uint32_t cpus_per_rank = request.job.get_min_cpus_per_rank();
  apply_allocation(request.tree, cpus_per_rank);
  if (!request.placement.cpu_demands.empty()) {
    add_cpu_counts(os::get_environment(), request.tree.hosts);
  }
  const HostList hosts = add_program_hosts(request.tree, request.placement);
  std::optional<SlotClaims> claims;
  if (slurm_job_id && request.tree.has_slurm_hosts) {
    claims.emplace(*slurm_job_id,
                   can_move_ranks
                       ? hosts
                       : find_allocation(os::get_environment(), cpus_per_rank).get_default_hosts());
  }
  const Placement placement = claims && can_move_ranks ? claims->place_ranks(request.placement)
                                                       : place_ranks(hosts, request.placement);
  if (claims && !can_move_ranks) claims->claim_slots(placement);
  LaunchPlan plan = plan_jobs(request, placement);
  // Concurrent launches of a Slurm job may take the slots that this one has not claimed.
  const HostList retry_hosts =
      claims ? HostList()
             : select_retry_hosts(hosts, request.placement, placement, request.max_retry_count);
  const bool has_own_nodes = !can_move_ranks || request.tree.has_local_nodes;
  add_tree(
      request.tree, placement,
      select_idle_hosts(request, placement, plan.jobs.front().spec, retry_hosts, has_own_nodes),
      retry_hosts, plan);
  set_cold_universe(request, request.tree.hosts, plan);
  if (!request.job.inherits_environment) {
    auto& names = plan.tree.options->slurm_exported_names;
    names = {"PATH"};
    for (const std::string& variable : request.job.environment) {
      names.emplace_back(os::get_variable_name(variable));
    }
  }
  return execute_plan(request, placement, plan, deferral,
                      [&] { return run_cold_launch(plan, entry_points); });
}

}  // namespace

LaunchPlan plan_jobs(const RunRequest& request, const Placement& placement) {
  LaunchPlan plan{.is_ensemble = request.job.is_ensemble};
  BroadcastPlanner broadcast_planner;
  const std::optional<uint32_t> absent_member_index = find_absent_member(request, placement);
  for (const RankMap& map : placement.member_maps) {
    plan.jobs.push_back(
        make_job_plan(request.job, map, placement.member_indexes[plan.jobs.size()]));
    plan.jobs.back().spec.max_retry_count = request.max_retry_count;
    plan.jobs.back().spec.is_traced = request.trace_path.has_value();
    plan.jobs.back().spec.has_labels = request.has_labels;
    if (request.job.broadcasts_programs) {
      // A dry run has no member's result that could report an error.
      broadcast_planner.add_files(plan.jobs.back().spec,
                                  placement.member_maps.size() > 1 && !request.is_dry_run);
    }
    if (request.tree_path) check_tree_files(request, plan.jobs.back());
    if (absent_member_index) {
      keep_files_of_absent_member(plan.jobs.back(),
                                  make_job_plan(request.job, map, *absent_member_index));
    }
    if (!request.is_detached) continue;
    if (plan.jobs.size() == 1 && plan.jobs.back().spec.has_input && has_redirected_input()) {
      print_diagnostic(
          "banyan: a detached job does not get this stdin; redirect it in the job's "
          "command, or give --stdin none\n");
    }
    if (!request.is_dry_run) {
      prepare_detached_files(plan.jobs.back(), placement.member_maps.size() > 1);
    }
    detach_standard_streams(plan.jobs.back());
  }
  check_separate_output_files(plan.jobs);
  plan.line_options.has_labels = request.has_labels;
  if (request.job.is_unbuffered) {
    plan.line_options.max_line_bytes = 0;
  } else if (plan.jobs.size() == 1 &&
             (placement.rank_count == 1 || request.job.reserved_slot_count) &&
             !request.has_labels) {
    configure_single_rank(plan);
  }
  if (request.is_dry_run) return plan;
  // Each member may have files of its own. The jobs already have the limits for their ranks.
  if (plan.jobs.size() > 1) os::raise_descriptor_limit();
  plan.time_limit = get_time_limit(request);
  for (const JobPlan& job : plan.jobs) {
    plan.output_files.add_job(job, plan.line_options, plan.time_limit);
  }
  return plan;
}

int execute_run_command(RunRequest request, const EntryPoints& entry_points) {
  // A signal before the launch must not leave an earlier run's results.
  std::optional<TerminationDeferral> deferral;
  if (!request.is_detached && (request.report_path || request.trace_path || request.log_path)) {
    deferral.emplace();
  }
  try {
    if (request.is_step) return run_step(request, deferral);
    return request.tree_path ? run_on_resident_tree(request, deferral)
                             : run_on_new_tree(request, deferral, entry_points);
  } catch (const UsageError&) {
    throw;
  } catch (const std::exception& error) {
    const auto* program_error = dynamic_cast<const ProgramError*>(&error);
    if (!request.is_dry_run) {
      record_refused_run(
          request, {program_error == nullptr ? kLaunchFailureStatus : program_error->exit_status,
                    os::describe_exception(error)});
    }
    throw;
  }
}

}  // namespace banyan::cli
