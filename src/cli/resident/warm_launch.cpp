#include "cli/resident/warm_launch.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <ranges>

#include "cli/launch/backup_process.hpp"
#include "cli/launch/launcher.hpp"
#include "cli/resident/confirmed_jobs.hpp"
#include "cli/resident/node_commands.hpp"
#include "cli/resident/root_relay.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/admission/submitter.hpp"
#include "core/admission/unknown_outcome.hpp"
#include "core/base/placeholders.hpp"
#include "core/job/slot_allocation.hpp"
#include "os/io/io.hpp"
#include "os/io/random.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

// A batch fits in a pipe, so its jobs are submitted although the reader waits for the first.
constexpr size_t kPrintedIdBatchSize = 2048;
// A pipe that is writable but not empty takes this many lines without blocking.
constexpr size_t kIdsPerLaterWrite = 128;
constexpr std::chrono::milliseconds kStdoutPollInterval{10};

Placement place_on_nodes(const HostList& tree_hosts, const IndexSet& node_set,
                         const PlacementRequest& request) {
  const std::vector<NodeIndex> nodes = node_set.to_vector();
  const bool has_all_nodes = nodes.size() == tree_hosts.size();
  HostList hosts;
  if (!has_all_nodes) {
    hosts.reserve(nodes.size());
    for (const NodeIndex node : nodes) hosts.push_back(tree_hosts[node]);
  }
  Placement placement = place_ranks(has_all_nodes ? tree_hosts : hosts, request);
  for (RankMap& map : placement.member_maps) {
    map = move_nodes(map, [&](NodeIndex node) { return nodes[placement.node_indexes[node]]; });
  }
  return placement;
}

// Indexed by node.
std::vector<uint32_t> get_live_slot_counts(const wire::TreeDescriptionT& tree,
                                           const IndexSet& excluded_nodes) {
  std::vector<uint32_t> slot_counts = tree.slot_counts;
  std::ranges::replace(slot_counts, 0U, kMaxRanksPerNode);
  for (const NodeIndex node : (IndexSet::from_wire(tree.dead_nodes) |
                               IndexSet::from_wire(tree.reserve_nodes) | excluded_nodes)
                                  .to_vector()) {
    slot_counts.at(node) = 0;
  }
  return slot_counts;
}

bool is_stdout_full() {
  pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
  return ::poll(&output, 1, 0) <= 0 && (::fcntl(STDOUT_FILENO, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

// With one write. Returns 0 or an errno value.
int print_job_ids(std::span<const JobPlan> jobs) {
  std::string text;
  for (const JobPlan& job : jobs) text += fmt::format("{}\n", job.spec.job_id);
  return os::write_fully(STDOUT_FILENO, text);
}

// 0 unless the request leaves the numbers of ranks per node to the tree.
uint32_t get_reshape_run_size(const PlacementRequest& request) {
  const bool fills_nodes = request.node_count && request.distribution == Distribution::kPackedBlock;
  if (request.ranks_per_node || fills_nodes || request.keeps_rank_counts ||
      !request.programs.empty() || !request.cpu_demands.empty() ||
      request.distribution == Distribution::kArbitrary ||
      request.distribution == Distribution::kSequential) {
    return 0;
  }
  return request.distribution == Distribution::kCyclic ? request.plane_size : kMaxRanksPerNode;
}

// The outcome of a job's launch, if `frame` gives one.
std::optional<wire::JobFinishedT> find_launch_outcome(const Frame& frame) {
  if (const auto phase = unpack_header<wire::PhaseEndedT>(frame)) {
    if (phase->phase == wire::Phase::Started) return wire::JobFinishedT{.job_id = phase->job_id};
  }
  auto result = unpack_header<wire::JobFinishedT>(frame);
  if (result && result->has_started) result->exit_status = 0;
  return result;
}

// Lets the nodes append to a file that the launcher would otherwise write.
void move_to_nodes(std::string& launcher_path, std::string& node_path) {
  if (launcher_path.empty()) return;
  for (const char* prefix : {"/dev/std", "/dev/tty", "/dev/fd/", "/proc/"}) {
    if (!launcher_path.starts_with(prefix)) continue;
    throw UsageError("with --detach the nodes open the output file, so it cannot be {}",
                     launcher_path);
  }
  node_path = escape_placeholders(std::exchange(launcher_path, {}));
}

}  // namespace

HostList list_tree_hosts(const wire::TreeDescriptionT& tree) {
  HostList hosts;
  hosts.reserve(tree.hosts.size());
  for (NodeIndex node = 0; node < tree.hosts.size(); ++node) {
    hosts.push_back({.name = tree.hosts[node]});
    if (tree.slot_counts.at(node) != 0) hosts.back().slot_count = tree.slot_counts[node];
  }
  return hosts;
}

Placement place_on_live_nodes(const wire::TreeDescriptionT& tree, const HostList& hosts,
                              const PlacementRequest& request) {
  const IndexSet all_nodes = IndexSet({0, static_cast<uint32_t>(tree.hosts.size())}) -
                             IndexSet::from_wire(tree.replaced_nodes) -
                             IndexSet::from_wire(tree.reserve_nodes);
  const IndexSet live_nodes = all_nodes - IndexSet::from_wire(tree.dead_nodes);
  std::string shortage;
  // A job that needs drained nodes waits for them.
  for (const IndexSet& nodes : {live_nodes - IndexSet::from_wire(tree.drained_nodes), live_nodes}) {
    try {
      return place_on_nodes(hosts, nodes, request);
    } catch (const UsageError& error) {
      shortage = error.what();
    }
  }
  Placement placement =
      place_on_nodes(hosts, all_nodes, request);  // throws if the request is at fault
  // The root moves each member to live nodes, where they need not all fit at once.
  const std::vector<uint32_t> slot_counts = get_live_slot_counts(tree, /*excluded_nodes=*/{});
  if (std::ranges::all_of(placement.member_maps, [&](const RankMap& map) {
        return allocate_slots(JobMap::from_blocks(map).value(), slot_counts).has_value();
      })) {
    return placement;
  }
  throw std::runtime_error(fmt::format("only {} of the tree's {} nodes are live: {}",
                                       live_nodes.size(), all_nodes.size(), shortage));
}

wire::SubmitOptionsT make_submit_options(const RunRequest& request, const LaunchPlan& plan) {
  return {.submission_id = os::generate_random_id(),
          .job_count = static_cast<uint32_t>(plan.jobs.size()),
          .is_detached = request.is_detached,
          .launch_timeout_ms = plan.tree.launch_timeout_ms,
          .name = request.job_name,
          .reshape_run_size = get_reshape_run_size(request.placement),
          .keeps_node_count = request.placement.node_count || !request.placement.rank_count,
          .priority = request.priority,
          .excluded_hosts = list_host_names(request.placement.excluded_hosts)};
}

RunResult run_warm_launch(LaunchPlan& plan, TreeClient& tree, const wire::SubmitOptionsT& options) {
  set_signals_blocked(true);
  for (JobPlan& job : plan.jobs) job.spec.awaits_truncation = !plan.output_files.empty();
  ForkedRoot relay = fork_root_relay(tree, options, plan.output_files);
  const wire::TreeDescriptionT& description = tree.get_description();
  const IndexSet replaced_nodes = IndexSet::from_wire(description.replaced_nodes);
  std::vector<std::string> current_hosts;
  // Only a port range makes their number matter.
  for (NodeIndex node = 0; description.first_port != 0 && node < description.hosts.size(); ++node) {
    if (!replaced_nodes.contains(node)) current_hosts.push_back(description.hosts[node]);
  }
  BackupProcess backup(plan,
                       {.key = tree.get_tree_file().key,
                        .interface = description.interface,
                        .first_port = description.first_port,
                        .last_port = description.last_port,
                        .node_count = static_cast<uint32_t>(description.hosts.size())},
                       count_max_host_nodes(current_hosts), /*is_tree_forming=*/false);
  asio::io_context context;
  net::AsioScheduler scheduler(context);
  BackupSupervisor backup_supervisor(context, scheduler, backup);
  Launcher launcher(context, scheduler, std::move(relay.socket), relay.pid, plan,
                    {.on_root_silent = [&] { ::kill(relay.pid, SIGKILL); },
                     .on_disconnected = [] {},
                     .on_finished = [&] { context.stop(); },
                     .on_backup_late = std::bind_front(&BackupSupervisor::handle_late_report,
                                                       &backup_supervisor)});
  launcher.submit_jobs();
  set_signals_blocked(false);
  context.run();
  set_signals_blocked(true);
  ::waitpid(relay.pid, nullptr, 0);
  return launcher.get_result();
}

void detach_standard_streams(JobPlan& job) {
  wire::JobSpecT& spec = job.spec;
  spec.has_input = false;
  spec.has_input_for_all_ranks = false;
  move_to_nodes(job.stdout_path, spec.stdout_path);
  move_to_nodes(job.stderr_path, spec.stderr_path);
  if (spec.stdout_path.empty() && spec.has_labels) {
    throw UsageError("with --detach, --label needs an --output file without %t");
  }
  if (spec.stdout_path.empty()) {
    spec.stdout_path = fmt::format("{}/banyan-{}.%t.out",
                                   escape_placeholders(spec.working_directory), spec.job_id);
  }
  if (spec.stderr_path.empty()) spec.stderr_path = spec.stdout_path;
}

int start_detached_jobs(const LaunchPlan& plan, TreeClient& tree,
                        const wire::SubmitOptionsT& options, bool returns_once_queued,
                        EventLogSync& log_sync) {
  std::set<JobId> pending_jobs;
  bool is_committed = false;
  int exit_status = 0;
  std::set<std::string> reported_reasons;
  std::set<JobId> unconfirmed_jobs;
  ConfirmedJobs confirmed_jobs(options.submission_id, log_sync);
  const auto on_committed = [&](const wire::RequestsCommittedT& commit) {
    is_committed = true;
    for (const JobId job_id : std::exchange(unconfirmed_jobs, {})) confirmed_jobs.add_job(job_id);
    confirmed_jobs.add_commit(commit);
  };
  const auto on_frame = [&](const Frame& frame) {
    if (const auto result = unpack_header<wire::JobFinishedT>(frame)) log_sync.add_result(*result);
    if (const auto warning = unpack_header<wire::WarningT>(frame)) {
      print_diagnostic("banyan: {}\n", warning->text);
    }
    const auto outcome = find_launch_outcome(frame);
    // A job's start can be confirmed before the submission of the last member.
    if (outcome && outcome->exit_status == 0) confirmed_jobs.add_job(outcome->job_id);
    if (!outcome || pending_jobs.erase(outcome->job_id) == 0 || outcome->exit_status == 0) return;
    if (reported_reasons.insert(outcome->reason).second) {
      print_diagnostic("banyan: job {}: {}\n", outcome->job_id, outcome->reason);
    }
    if (exit_status == 0) exit_status = outcome->exit_status;
  };
  Submitter submitter(tree.get_scheduler(), tree.get_connection(), options,
                      {.on_frame = on_frame, .on_final_answer = on_committed});
  // The root knows of the submission before a reader of the ids can ask for one.
  submitter.request_commit();
  for (size_t offset = 0; offset < plan.jobs.size(); offset += kPrintedIdBatchSize) {
    while (!is_committed && !submitter.has_failed()) tree.get_context().run_one();
    if (const auto& failure = submitter.get_failure()) {
      if (!reported_reasons.contains(*failure)) print_diagnostic("banyan: {}\n", *failure);
      return exit_status == 0 ? kLaunchFailureStatus : exit_status;
    }
    // No job runs whose id the caller lacks, and each printed id is queued.
    const TerminationDeferral deferral;
    const auto pipe_handler = std::signal(SIGPIPE, SIG_IGN);
    const size_t end_index = std::min(offset + kPrintedIdBatchSize, plan.jobs.size());
    int error_number = 0;
    for (size_t index = offset; index < end_index && !TerminationDeferral::has_signal();) {
      if (is_stdout_full()) {
        tree.get_context().run_for(kStdoutPollInterval);
        continue;
      }
      const auto members = std::span(plan.jobs).subspan(
          index, std::min(index == 0 ? kPrintedIdBatchSize : kIdsPerLaterWrite, end_index - index));
      error_number = print_job_ids(members);
      if (error_number != 0) break;
      is_committed = false;
      for (const JobPlan& member : members) {
        pending_jobs.insert(member.spec.job_id);
        unconfirmed_jobs.insert(member.spec.job_id);
        submitter.send_request(make_frame(member.spec));
      }
      index += members.size();
    }
    while (!is_committed && !submitter.has_failed()) tree.get_context().run_one();
    // A signal or a write error ends the command here.
    if (TerminationDeferral::has_signal() || error_number != 0) {
      confirmed_jobs.store_jobs(tree, EventLogSync::kTimeout);
      log_sync.sync_log();
    }
    std::signal(SIGPIPE, pipe_handler);
    if (error_number == EPIPE) std::raise(SIGPIPE);
    if (error_number != 0) {
      throw std::system_error(error_number, std::generic_category(), "cannot write to stdout");
    }
  }
  while (true) {
    // Each new root answers again, and the starts wait for the store too.
    if (!confirmed_jobs.store_jobs(tree)) {
      return exit_status == 0 ? kUnknownOutcomeStatus : exit_status;
    }
    if (pending_jobs.empty() || (returns_once_queued && is_committed)) return exit_status;
    tree.get_context().run_one();
  }
}

}  // namespace banyan::cli
