#include "spawn/slurm_spawner.hpp"

#include <fmt/format.h>

#include <charconv>

#include "core/base/host_ranges.hpp"
#include "os/io/io.hpp"
#include "os/process/descendants.hpp"
#include "os/process/environment.hpp"
#include "os/process/scheduler_signals.hpp"
#include "spawn/local_spawner.hpp"
#include "spawn/slurm_environment.hpp"
#include "wire/frame.hpp"

namespace banyan::spawn {
namespace {

constexpr std::chrono::milliseconds kBatchInterval{5};
// A task writes this, the slot, a space and the cause as one line to stderr.
constexpr std::string_view kFailurePrefix = "banyan: cannot start slot ";
// With this variable, a task writes this prefix and its host as one line to stderr.
constexpr std::string_view kAnnouncementVariable = "BANYAN_ANNOUNCE_TASK";
constexpr std::string_view kAnnouncementPrefix = "banyan: task started on ";
// A step is split this long after its last announcement. A needless split costs two more steps.
constexpr std::chrono::milliseconds kStallTimeout{400};
// Replaces kStallTimeout if a split serves only to name the host that fails the launch.
constexpr std::chrono::milliseconds kDiagnosisStallTimeout{5000};
// A step without any announcement is halved after this time.
constexpr std::chrono::milliseconds kSilenceTimeout{3000};
// An unresponsive slurmctld makes all steps silent.
constexpr size_t kMaxStepCountForHalving = 32;
// Ends the tasks of a stalled step that nothing has cancelled, within the 30 s for stray processes.
constexpr std::chrono::seconds kTicketTimeout{20};
// A step is split this long after its first announcement, before that task reaches kTicketTimeout.
constexpr std::chrono::seconds kMaxAnnouncementDuration{15};
constexpr std::chrono::seconds kNodeQueryTimeout{5};
// Writes the job's current nodes to stderr, one per line. SLURM_JOB_NODELIST is never updated, and
// squeue would apply the filters in the user's SQUEUE_* variables.
constexpr const char* kNodeQueryScript =
    R"sh(scontrol show job "$SLURM_JOB_ID" | sed -n 's/^ *NodeList=//p' |)sh"
    R"sh( while read -r list; do scontrol show hostnames "$list"; done >&2)sh";

bool tolerates_failures(const wire::SlurmStepT& step) {
  return step.ticket->options->spare_node_count != 0 || step.ticket->options->allows_missing_nodes;
}

// The index of the host's component in a heterogeneous job, else 0.
uint32_t find_component(const wire::TicketT& ticket) {
  const auto& components = ticket.options->slurm_components;
  for (uint32_t index = 1; index < components.size(); ++index) {
    if (std::ranges::count(components[index]->hosts, ticket.host) != 0) return index;
  }
  return 0;
}

// `nodes add` may run outside the tree's job, where srun would request an allocation, or in
// another.
std::vector<std::string> get_job_environment(const wire::TreeOptionsT& options) {
  std::vector<std::string> environment = os::get_environment();
  if (os::find_variable(environment, "SLURM_JOB_ID").value_or("") == options.slurm_job_id) {
    return environment;
  }
  std::erase_if(environment, [](const std::string& entry) {
    return entry.starts_with("SLURM_") && !entry.starts_with("SLURM_CONF");
  });
  environment.push_back("SLURM_JOB_ID=" + options.slurm_job_id);
  return environment;
}

// A variable that the task prolog sets to its inherited value is undetectable, so the step inherits
// only what the ranks inherit. srun always exports SLURM_*, and parses commas and quotes in names.
bool is_exported(const wire::SlurmStepT& step, std::string_view name) {
  const auto& names = step.ticket->options->slurm_exported_names;
  return names.empty() || name.starts_with("SLURM_") ||
         (std::ranges::count(names, name) != 0 && name.find_first_of(",'\"") == std::string::npos);
}

std::string make_export_option(const wire::SlurmStepT& step, size_t host_count) {
  std::vector<std::string> fields = step.ticket->options->slurm_exported_names;
  std::erase_if(fields, [&](const std::string& name) { return !is_exported(step, name); });
  if (fields.empty()) fields.emplace_back("ALL");
  if (host_count > 1) fields.push_back(fmt::format("{}=1", kAnnouncementVariable));
  return fmt::format("--export={}", fmt::join(fields, ","));
}

// Moves the variables that srun has not exported from `step` to this process, for the daemons.
void restore_unexported_variables(wire::SlurmStepT& step) {
  std::erase_if(step.srun_environment, [&](const std::string& entry) {
    const std::string name(os::get_variable_name(entry));
    if (is_exported(step, name) || name == entry) return false;
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the process has one thread
    ::setenv(name.c_str(), entry.c_str() + name.size() + 1, 0);
    return true;
  });
}

std::vector<std::string> make_srun_command(const wire::SlurmStepT& step) {
  size_t host_count = 0;
  std::vector<std::string> patterns;
  for (HostRange& range : fold_host_names(step.hosts, /*allows_suffix=*/false)) {
    host_count += range.host_count;
    patterns.push_back(std::move(range.pattern));
  }
  const wire::TreeOptionsT& options = *step.ticket->options;
  std::vector<std::string> command = {
      "srun", "--job-name=banyan", fmt::format("--nodelist={}", fmt::join(patterns, ",")),
      fmt::format("--nodes={}", host_count), fmt::format("--ntasks={}", host_count),
      "--ntasks-per-node=1",
      // Ranks may use all of the allocation's resources, also beside other steps.
      "--whole", "--overlap", "--cpu-bind=none",
      // The loss of one node must not end the step.
      "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--mpi=none",
      make_export_option(step, host_count), "--input=all", "--chdir=/", "--quiet",
      options.daemon_path, std::string(kSlurmTaskSubcommand)};
  if (!options.slurm_components.empty()) {
    command.insert(command.begin() + 1,
                   fmt::format("--het-group={}", find_component(*step.ticket)));
  }
  return command;
}

}  // namespace

// The tasks of a stalled step wait for their ticket. srun has a child that cancels the step if srun
// dies.
SlurmSpawner::~SlurmSpawner() {
  for (Step& step : steps_) {
    if (step.srun && step.host_count > 1 && !step.silent_hosts.empty()) {
      step.srun->kill_group_leader();
    }
  }
}

void SlurmSpawner::start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) {
  wire::SlurmStepT& step = next_steps_[find_component(ticket)];
  if (!step.ticket) step.ticket = std::make_unique<wire::TicketT>(ticket);
  step.slots.push_back(ticket.slot);
  step.hosts.push_back(ticket.host);
  failure_handlers_.emplace(ticket.slot, std::move(on_failure));
  batch_timer_.start(kBatchInterval, [this] {
    for (auto& [component, spec] : std::exchange(next_steps_, {})) start_step(std::move(spec));
  });
}

void SlurmSpawner::cancel_spawns() {
  batch_timer_.cancel();
  failure_handlers_.clear();
  for (Step& step : steps_) step.is_replaced = true;
}

void SlurmSpawner::commit_spawns() {
  for (Step& step : steps_) {
    // A cancelled step would kill the watchdogs before they remove the ranks' files.
    step.srun->set_group_killed_at_death(true);
    if (step.spec.ticket->options->is_resident) step.srun->detach_process();
  }
}

SlurmSpawner::Step::Step(wire::SlurmStepT step_spec, Scheduler& scheduler)
    : spec(std::move(step_spec)),
      silent_hosts(spec.hosts.begin(), spec.hosts.end()),
      host_count(silent_hosts.size()),
      stall_timer(scheduler) {}

void SlurmSpawner::start_step(wire::SlurmStepT spec) {
  spec.srun_environment = make_srun_environment(
      get_job_environment(*spec.ticket->options), find_component(*spec.ticket),
      tolerates_failures(spec) || spec.ticket->options->is_resident);
  Step& step = steps_.emplace_back(std::move(spec), scheduler_);
  step.srun.emplace(
      context_, make_srun_command(step.spec), step.spec.srun_environment, make_frame(step.spec),
      [this, &step](const std::string& failure) { handle_exit(step, failure); },
      [this, &step](std::string_view line) { handle_stderr_line(step, line); },
      /*is_detachable=*/true);
  // As in the destructor, srun's child must cancel a step that may be stalled.
  step.srun->set_group_killed_at_death(step.host_count == 1);
  if (tolerates_failures(step.spec) && step.host_count > 1) {
    step.stall_timer.start(kSilenceTimeout, [this, &step] { halve_step(step); });
  }
}

wire::SlurmStepT SlurmSpawner::select_hosts(const Step& step, bool is_silent) {
  return select_hosts(step, step.silent_hosts, is_silent);
}

wire::SlurmStepT SlurmSpawner::select_hosts(const Step& step, const std::set<std::string>& hosts,
                                            bool is_listed) {
  wire::SlurmStepT part;
  part.ticket = std::make_unique<wire::TicketT>(*step.spec.ticket);
  part.ticket->is_repeated = true;
  for (size_t index = 0; index < step.spec.slots.size(); ++index) {
    if (hosts.contains(step.spec.hosts[index]) != is_listed) continue;
    part.slots.push_back(step.spec.slots[index]);
    part.hosts.push_back(step.spec.hosts[index]);
  }
  return part;
}

// The old srun keeps running: if its last host has just started, its daemons may be the first to
// call back.
bool SlurmSpawner::split_step(Step& step) {
  if (step.is_replaced || !step.is_partly_silent()) return false;
  step.is_replaced = true;
  for (const bool is_silent : {false, true}) start_step(select_hosts(step, is_silent));
  return true;
}

// Above Slurm's TreeWidth, hosts forward the launch request. A hung one that heads the step keeps
// all others silent.
void SlurmSpawner::halve_step(Step& step) {
  if (step.is_replaced || steps_.size() >= kMaxStepCountForHalving) return;
  step.is_replaced = true;
  const auto first = step.silent_hosts.begin();
  const std::set<std::string> half(first,
                                   std::next(first, static_cast<ptrdiff_t>(step.host_count / 2)));
  for (const bool is_listed : {true, false}) start_step(select_hosts(step, half, is_listed));
}

void SlurmSpawner::handle_exit(Step& step, const std::string& failure) {
  step.stall_timer.cancel();
  if (step.is_replaced || split_step(step)) return;
  if (!failure.empty() && step.host_count > 1 && !step.silent_hosts.empty()) {
    query_job_nodes(step, failure);
  } else {
    report_failures(step.spec, failure.empty() ? "srun exited with status 0" : failure);
  }
}

void SlurmSpawner::query_job_nodes(Step& step, const std::string& failure) {
  // An unresponsive slurmctld must not turn srun's error into a launch timeout.
  step.stall_timer.start(kNodeQueryTimeout,
                         [this, &step, failure] { report_failures(step.spec, failure); });
  step.node_query.emplace(
      context_, std::vector<std::string>{"/bin/sh", "-c", kNodeQueryScript},
      step.spec.srun_environment, Frame{},
      [this, &step, failure](const std::string&) { handle_node_list(step, failure); },
      [&step](std::string_view host) { step.silent_hosts.erase(std::string(host)); });
}

void SlurmSpawner::handle_node_list(Step& step, const std::string& failure) {
  if (step.is_replaced || !step.stall_timer.is_pending()) return;
  step.stall_timer.cancel();
  if (!step.is_partly_silent()) {
    report_failures(step.spec, failure);
    return;
  }
  report_failures(select_hosts(step, /*is_silent=*/true),
                  "Slurm has removed the node from the job's allocation");
  if (!step.is_replaced && tolerates_failures(step.spec)) {
    start_step(select_hosts(step, /*is_silent=*/false));
  }
}

void SlurmSpawner::handle_stderr_line(Step& step, std::string_view line) {
  if (const size_t offset = line.find(kAnnouncementPrefix); offset != std::string_view::npos) {
    step.silent_hosts.erase(std::string(line.substr(offset + kAnnouncementPrefix.size())));
    const TimePoint now = scheduler_.get_time();
    if (!step.split_deadline) step.split_deadline = now + kMaxAnnouncementDuration;
    const Duration timeout = tolerates_failures(step.spec) ? kStallTimeout : kDiagnosisStallTimeout;
    step.stall_timer.start(std::clamp<Duration>(*step.split_deadline - now, {}, timeout),
                           [this, &step] { split_step(step); });
    return;
  }
  const size_t offset = line.find(kFailurePrefix);
  if (step.is_replaced || offset == std::string_view::npos) return;
  line.remove_prefix(offset + kFailurePrefix.size());
  SlotIndex slot = 0;
  const auto [slot_end, error] = std::from_chars(line.begin(), line.end(), slot);
  if (error == std::errc{} && slot_end != line.end()) {
    report_failure(slot, {slot_end + 1, line.end()});
  }
}

void SlurmSpawner::report_failures(const wire::SlurmStepT& spec, const std::string& cause) {
  for (const SlotIndex slot : spec.slots) report_failure(slot, cause);
}

void SlurmSpawner::report_failure(SlotIndex slot, const std::string& cause) {
  if (const auto entry = failure_handlers_.extract(slot)) entry.mapped()(cause);
}

int run_slurm_task() {
  const std::vector<std::string> environment = os::get_environment();
  const auto host = os::find_variable(environment, "SLURMD_NODENAME");
  if (host && os::find_variable(environment, kAnnouncementVariable)) {
    fmt::print(stderr, "{}{}\n", kAnnouncementPrefix, *host);
    if (!os::wait_until_readable(STDIN_FILENO, kTicketTimeout)) return kLaunchFailureStatus;
  }
  const auto frame = decode_frame(Bytes::copy_from(as_byte_span(os::read_to_end(STDIN_FILENO))));
  auto step = frame ? unpack_header<wire::SlurmStepT>(*frame) : std::nullopt;
  if (!step || !step->ticket->options || step->slots.size() != step->hosts.size() || !host) {
    fmt::print(stderr, "banyan: {} is started only by `banyan run --spawn slurm`\n",
               kSlurmTaskSubcommand);
    return kLaunchFailureStatus;
  }
  restore_unexported_variables(*step);
  step->ticket->step_variables = find_step_variables(step->srun_environment, environment);
  os::tolerate_scheduler_signals();
  os::become_subreaper();
  asio::io_context context;
  LocalSpawner spawner(context);
  int exit_status = 0;
  for (size_t index = 0; index < step->slots.size(); ++index) {
    if (step->hosts[index] != host) continue;
    step->ticket->host = *host;
    step->ticket->slot = step->slots[index];
    spawner.start_spawn(*step->ticket, [&, index](const std::string& cause) {
      fmt::print(stderr, "{}{} {}\n", kFailurePrefix, step->slots[index], cause);
      exit_status = kLaunchFailureStatus;
    });
  }
  context.run();
  // The watchdogs are reparented to this process.
  os::forward_signals_until_children_exit();
  return exit_status;
}

}  // namespace banyan::spawn
