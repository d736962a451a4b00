#include "daemon/ranks/rank_spawner.hpp"

#include <algorithm>
#include <csignal>
#include <system_error>

#include "os/environment.hpp"
#include "os/io.hpp"
#include "os/scheduling.hpp"

namespace banyan {
namespace {

// Wrapper scripts redirect descriptors 3 to 9 for their own use.
constexpr int kFirstInheritedDescriptor = 10;
constexpr size_t kTypicalDescriptorCount = 6;
constexpr std::string_view kJobIdVariable = "BANYAN_JOB_ID";

std::string format_variable(std::string_view name, uint64_t value) {
  return std::string(name) + '=' + std::to_string(value);
}

LaunchError make_launch_error(const std::system_error& error) {
  switch (error.code().value()) {
    case ENOENT:
    case ENOTDIR:
      return {kNotFoundStatus, error.what()};
    case EAGAIN:
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOSPC:
    case ENOSYS:
      return {kLaunchFailureStatus, error.what()};
    default:
      return {kNotExecutableStatus, error.what()};
  }
}

std::string_view get_variable_name(std::string_view entry) {
  return entry.substr(0, entry.find('='));
}

// Appends the entries of `defaults` whose names `environment` lacks.
void append_missing_variables(std::vector<std::string>& environment,
                              const std::vector<std::string>& defaults) {
  environment.reserve(environment.size() + defaults.size());  // keeps `names` valid
  std::vector<std::string_view> names(environment.size());
  std::ranges::transform(environment, names.begin(), get_variable_name);
  std::ranges::sort(names);
  for (const std::string& entry : defaults) {
    if (!std::ranges::binary_search(names, get_variable_name(entry))) environment.push_back(entry);
  }
}

}  // namespace

RankSpawner::RankSpawner(const Job& job, NodeIndex node, uint32_t machine_node_count)
    : nice_increment_(os::get_rank_nice_increment(job.local_ranks.size() * machine_node_count)),
      ranks_without_program_(job.local_ranks),
      working_directory_(job.spec.working_directory),
      job_environment_(job.spec.environment),
      node_variables_{format_variable("BANYAN_SIZE", job.map.get_rank_count()),
                      format_variable("BANYAN_LOCAL_SIZE", job.local_ranks.size()),
                      format_variable("BANYAN_NODE_INDEX", node),
                      format_variable("BANYAN_MEMBER_INDEX", job.spec.member_index),
                      format_variable(kJobIdVariable, job.id),
                      format_variable("BANYAN_DAEMON_PID", ::getpid())} {
  for (const auto& program : job.spec.programs) {
    IndexSet ranks = IndexSet::from_wire(program->ranks) & ranks_without_program_;
    if (ranks.empty() || program->arguments.empty()) continue;
    ranks_without_program_ = ranks_without_program_ - ranks;
    programs_.push_back({.ranks = std::move(ranks), .arguments = program->arguments});
  }
}

std::optional<LaunchError> RankSpawner::resolve_programs() {
  if (!ranks_without_program_.empty()) {
    return LaunchError{kLaunchFailureStatus,
                       "no program is given for ranks " + ranks_without_program_.to_string()};
  }
  if (!working_directory_.empty() && ::access((working_directory_ + "/.").c_str(), X_OK) != 0) {
    const std::string cause = std::generic_category().message(errno);
    return LaunchError{kLaunchFailureStatus,
                       "cannot enter the working directory '" + working_directory_ + "': " + cause};
  }
  try {
    descriptor_slots_.reserve_slots(kTypicalDescriptorCount);  // before ranks take the low numbers
    for (Program& program : programs_) {
      program.executable =
          os::find_executable(program.arguments.front(), job_environment_, working_directory_);
    }
  } catch (const std::system_error& error) {
    return make_launch_error(error);
  }
  return std::nullopt;
}

RankSpawner::Result RankSpawner::spawn_rank(Rank rank, uint32_t local_rank,
                                            const RankInheritance& inheritance) {
  try {
    auto stdout_pipe = os::create_pipe();
    auto stderr_pipe = os::create_pipe();
    auto options = make_options(rank, local_rank, inheritance);
    options.descriptors.push_back({stdout_pipe.write_end.get(), STDOUT_FILENO});
    options.descriptors.push_back({stderr_pipe.write_end.get(), STDERR_FILENO});
    return SpawnedRank{descriptor_slots_.spawn_process(std::move(options)),
                       std::move(stdout_pipe.read_end), std::move(stderr_pipe.read_end)};
  } catch (const std::system_error& error) {
    return make_launch_error(error);
  }
}

os::ProcessOptions RankSpawner::make_options(Rank rank, uint32_t local_rank,
                                             const RankInheritance& inheritance) const {
  const Program& program = *std::ranges::find_if(
      programs_, [rank](const Program& candidate) { return candidate.ranks.contains(rank); });
  os::ProcessOptions options{.executable = program.executable,
                             .arguments = program.arguments,
                             .environment = node_variables_,
                             .working_directory = working_directory_,
                             .parent_death_signal = SIGKILL,
                             .nice_increment = nice_increment_};
  options.environment.push_back(format_variable("BANYAN_RANK", rank));
  options.environment.push_back(format_variable("BANYAN_LOCAL_RANK", local_rank));
  int child_descriptor = kFirstInheritedDescriptor;
  for (const auto& inherited : inheritance.descriptors) {
    options.environment.push_back(format_variable(inherited.variable_name, child_descriptor));
    options.descriptors.push_back({inherited.descriptor->get(), child_descriptor++});
  }
  append_missing_variables(options.environment, inheritance.environment);
  append_missing_variables(options.environment, job_environment_);
  return options;
}

bool has_job_environment(pid_t pid, JobId job_id) {
  const std::string environment = os::read_proc_file("/proc/" + std::to_string(pid) + "/environ");
  return environment.find(format_variable(kJobIdVariable, job_id) + '\0') != std::string::npos;
}

}  // namespace banyan
