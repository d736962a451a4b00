#include "daemon/ranks/rank_spawner.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <paths.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <system_error>

#include "core/base/placeholders.hpp"
#include "daemon/rank_environment/task_prolog.hpp"
#include "os/io/io.hpp"
#include "os/io/random.hpp"
#include "os/process/environment.hpp"
#include "os/process/shared_libraries.hpp"
#include "os/scheduling/scheduling.hpp"
#include "pmi/pmix/client_selection.hpp"

namespace banyan {
namespace {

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

// Appends the entries of `defaults` whose names `environment` lacks.
void append_missing_variables(std::vector<std::string>& environment,
                              std::span<const std::string> defaults) {
  if (defaults.empty()) return;
  environment.reserve(environment.size() + defaults.size());  // keeps `names` valid
  std::vector<std::string_view> names(environment.size());
  std::ranges::transform(environment, names.begin(), os::get_variable_name);
  std::ranges::sort(names);
  for (const std::string& entry : defaults) {
    if (!std::ranges::binary_search(names, os::get_variable_name(entry))) {
      environment.push_back(entry);
    }
  }
}

// Sets LD_LIBRARY_PATH to library_path, with `directory` as its first element.
void prepend_library_directory(const std::string& directory, std::string_view library_path,
                               std::vector<std::string>& environment) {
  std::string entry = "LD_LIBRARY_PATH=";
  if (library_path.substr(0, library_path.find(':')) != directory) {
    // An empty element would mean the working directory.
    entry.append(directory).append(library_path.empty() ? "" : ":");
  }
  os::set_variable(environment, entry.append(library_path));
}

// Ranks pass LD_LIBRARY_PATH on to programs that run after the job, when another user can create
// the private parent of `directory`. That user cannot learn the name of this link.
std::filesystem::path create_secret_link(const std::filesystem::path& directory) {
  const auto link = directory.parent_path() / fmt::format("lib-{:016x}", os::generate_random_id());
  std::error_code error;
  std::filesystem::create_symlink(directory.filename(), link, error);
  return error ? directory : link;
}

std::vector<std::string> get_rank_arguments(const wire::ProgramT& program, Rank rank) {
  std::vector<std::string> arguments = program.arguments;
  if (!program.has_placeholders) return arguments;
  const uint32_t offset = (IndexSet::from_wire(program.ranks) & IndexSet({0, rank})).size();
  for (std::string& argument : std::span(arguments).subspan(1)) {
    argument = expand_placeholders(argument, [&](char letter) -> std::optional<std::string> {
      if (letter == 't') return std::to_string(rank);
      if (letter == 'o') return std::to_string(offset);
      if (letter == '%') return "%";
      return std::nullopt;
    });
  }
  return arguments;
}

// Requires that the task prologs have run. Throws std::system_error.
std::string find_rank_executable(const os::ProcessOptions& options) {
  const std::string& name = options.arguments.front();
  return os::select_executable(
      name, os::list_executable_paths(name, options.environment, options.working_directory,
                                      /*searches_working_directory=*/true));
}

}  // namespace

RankSpawner::RankSpawner(const Job& job, NodeIndex node, uint32_t machine_node_count,
                         const NodeEnvironment& node_environment)
    : nice_increment_(os::get_rank_nice_increment(job.local_ranks.size(), machine_node_count)),
      timer_slack_(os::get_rank_timer_slack(job.local_ranks.size() * machine_node_count)),
      local_ranks_(job.local_ranks),
      ranks_without_program_(job.local_ranks),
      settings_(job, node),
      output_(job, node),
      job_environment_(node_environment.make_job_environment(job.spec)),
      programs_(list_local_programs(job)),
      variables_(job, node, job_environment_),
      gpus_(job, job_environment_, node_environment.gpu_scope),
      task_prolog_(job.spec.task_prolog),
      needs_port_(job.spec.framework != wire::Framework::None && job.local_ranks.contains(0)) {
  if (!job.spec.binding || !ranks_without_program_.empty()) return;
  for (const Rank rank : job.local_ranks.to_vector()) {
    cpu_counts_.push_back(get_program(rank).spec.cpus_per_rank);
  }
}

std::vector<RankSpawner::Program> RankSpawner::list_local_programs(const Job& job) {
  std::vector<Program> programs;
  for (const auto& program : job.spec.programs) {
    IndexSet ranks = IndexSet::from_wire(program->ranks) & ranks_without_program_;
    if (ranks.empty() || program->arguments.empty()) continue;
    ranks_without_program_ = ranks_without_program_ - ranks;
    programs.push_back({.ranks = std::move(ranks),
                        .spec = *program,
                        .origins = {job.spec.launch_host, job.spec.environment, job_environment_,
                                    program->environment}});
    std::string& directory = programs.back().spec.working_directory;
    if (directory.empty()) directory = job.spec.working_directory;
  }
  return programs;
}

void RankSpawner::use_broadcast_files(const std::string& directory) {
  for (Program& program : programs_) {
    const auto executable = std::filesystem::path(directory) / program.spec.broadcast_path;
    program.executable = executable;
    const std::string_view library_path =
        os::find_variable(program.spec.environment, "LD_LIBRARY_PATH")
            .value_or(os::find_variable(job_environment_, "LD_LIBRARY_PATH").value_or(""));
    program.library_directory =
        create_secret_link(executable.parent_path().replace_filename("lib"));
    prepend_library_directory(program.library_directory, library_path, program.spec.environment);
  }
}

std::optional<LaunchError> RankSpawner::prepare_ranks(os::DescriptorSlots& slots) {
  if (!ranks_without_program_.empty()) {
    return LaunchError{kLaunchFailureStatus,
                       "no program is given for ranks " + ranks_without_program_.to_string()};
  }
  for (Program& program : programs_) {
    if (auto error = resolve_program(program)) return error;
  }
  try {
    warnings_ = settings_.acquire_resources(cpu_counts_);
    gpus_.assign_gpus(settings_.get_cpu_masks());
    if (!gpus_.get_warning().empty()) warnings_.push_back(gpus_.get_warning());
    if (needs_port_) port_reservation_ = reserve_port();
    for (const Program& program : programs_) {
      if (!program.needs_prolog_path) continue;
      if (auto error = check_prolog_path(program, slots)) return error;
    }
    output_.create_files();
  } catch (const ShortageError& error) {
    warnings_.clear();
    settings_.release_cpus();
    return LaunchError{kLaunchFailureStatus, error.what(), error.shortage};
  } catch (const std::runtime_error& error) {
    return LaunchError{kLaunchFailureStatus, error.what()};
  }
  return std::nullopt;
}

std::vector<std::string> RankSpawner::list_executable_paths(const Program& program) const {
  const wire::ProgramT& spec = program.spec;
  const bool has_own_path = os::find_variable(spec.environment, "PATH").has_value();
  return os::list_executable_paths(spec.arguments.front(),
                                   has_own_path ? spec.environment : job_environment_,
                                   spec.working_directory, /*searches_working_directory=*/true);
}

std::optional<LaunchError> RankSpawner::resolve_program(Program& program) const {
  const std::string& directory = program.spec.working_directory;
  if (!directory.empty() && ::access((directory + "/.").c_str(), X_OK) != 0) {
    const std::string cause = std::generic_category().message(errno);
    return LaunchError{kLaunchFailureStatus,
                       "cannot enter the working directory '" + directory + "': " + cause};
  }
  if (!program.executable.empty()) return std::nullopt;  // a copy of --broadcast
  const bool is_searched = program.spec.arguments.front().find('/') == std::string::npos;
  const bool is_searched_after_prologs = is_searched && !task_prolog_.empty();
  try {
    std::string executable =
        os::select_executable(program.spec.arguments.front(), list_executable_paths(program));
    program.is_native = task_prolog_.empty() &&
                        os::uses_glibc_loader(std::filesystem::path(directory) / executable);
    if (!is_searched_after_prologs) program.executable = std::move(executable);
  } catch (const std::system_error& error) {
    if (!is_searched_after_prologs) return make_launch_error(error);
    program.needs_prolog_path = true;
  }
  return std::nullopt;
}

std::optional<LaunchError> RankSpawner::check_prolog_path(const Program& program,
                                                          os::DescriptorSlots& slots) const {
  const Rank rank = program.ranks.to_vector().front();
  const uint32_t local_rank = (local_ranks_ & IndexSet({0, rank})).size();
  const os::FileDescriptor null_device(::open(_PATH_DEVNULL, O_WRONLY | O_CLOEXEC));
  os::ProcessOptions options{.arguments = program.spec.arguments,
                             .working_directory = program.spec.working_directory,
                             .parent_death_signal = SIGKILL};
  options.descriptors = {{null_device.get(), STDOUT_FILENO}, {null_device.get(), STDERR_FILENO}};
  variables_.append_rank_variables(program.spec, rank, local_rank, gpus_.get_own_devices(rank),
                                   options.environment);
  gpus_.append_rank_variables(rank, options.environment);
  const auto shared_environment = make_shared_environment(program, {}, options.environment);
  options.shared_environment = shared_environment;
  try {
    run_task_prologs(task_prolog_, options, slots, prolog_stop_source_.get_token());
    find_rank_executable(options);
  } catch (const std::system_error& error) {
    return make_launch_error(error);
  } catch (const std::runtime_error&) {
    // A prolog has failed. It fails again at the start, where its stderr reaches the user.
    return std::nullopt;
  }
  return std::nullopt;
}

RankSpawner::Program& RankSpawner::get_program(Rank rank) {
  return *std::ranges::find_if(
      programs_, [rank](const Program& candidate) { return candidate.ranks.contains(rank); });
}

StagedRank RankSpawner::stage_rank(Rank rank, uint32_t local_rank, RankInheritance inheritance) {
  StagedRank staged{.options = make_options(rank, local_rank, inheritance),
                    .task_prolog = task_prolog_,
                    .library_directory = get_program(rank).library_directory,
                    .prolog_stop_token = prolog_stop_source_.get_token()};
  staged.inheritance = std::move(inheritance);
  // Only the disposition of SIGCHLD changes later.
  if (changed_signals_ == 0) {
    changed_signals_ = os::find_changed_signals() | os::get_signal_bit(SIGCHLD);
  }
  staged.options.signals_to_reset = changed_signals_;
  staged.streams = output_.open_streams(local_rank);
  const int stdout_end = staged.streams[kStdout].pipe.write_end.get();
  const os::FileDescriptor& stderr_end = staged.streams[kStderr].pipe.write_end;
  staged.options.descriptors.push_back({stdout_end, STDOUT_FILENO});
  staged.options.descriptors.push_back({stderr_end ? stderr_end.get() : stdout_end, STDERR_FILENO});
  return staged;
}

RankSpawner::Result RankSpawner::spawn_rank(StagedRank staged, os::DescriptorSlots& slots) {
  try {
    for (const RankStream& stream : staged.streams) {
      if (stream.file) stream.file->create_spool(stream.pipe.read_end.get());
    }
    if (!staged.task_prolog.empty()) {
      const bool had_python_module =
          OutputSettings::has_python_module(staged.options.shared_environment);
      run_task_prologs(staged.task_prolog, staged.options, slots, staged.prolog_stop_token);
      if (had_python_module) OutputSettings::add_python_module(staged.options.environment);
      pmi::update_loader_variables(staged.options.environment, staged.inheritance.hook_entry);
      if (auto& environment = staged.options.environment; !staged.library_directory.empty()) {
        prepend_library_directory(staged.library_directory,
                                  os::find_variable(environment, "LD_LIBRARY_PATH").value_or(""),
                                  environment);
      }
    }
    if (staged.options.executable.empty()) {
      staged.options.executable = find_rank_executable(staged.options);
    }
    os::Process process = slots.spawn_process(std::move(staged.options));
    staged.group_killer.set_group(process.get_pid());
    for (RankStream& stream : staged.streams) stream.pipe.write_end.reset();
    return SpawnedRank{std::move(process), std::move(staged.streams),
                       std::move(staged.group_killer)};
  } catch (const std::system_error& error) {
    return make_launch_error(error);
  } catch (const std::runtime_error& error) {
    return LaunchError{kLaunchFailureStatus, error.what()};
  }
}

std::vector<std::string> RankSpawner::make_shared_environment(
    const Program& program, const RankInheritance& inheritance,
    std::vector<std::string> rank_variables) const {
  const auto rank_variable_count = std::ssize(rank_variables);
  std::vector<std::string> all = std::move(rank_variables);
  variables_.append_shared_variables(program.spec, all);
  for (const auto& variables : inheritance.shared_environments) {
    all.insert(all.end(), variables.begin(), variables.end());
  }
  append_missing_variables(all, program.spec.environment);
  append_missing_variables(all, job_environment_);
  append_missing_variables(all, inheritance.default_environment);
  append_missing_variables(all, OutputSettings::get_default_variables());
  OutputSettings::add_python_variables(all);
  all.erase(all.begin(), all.begin() + rank_variable_count);
  const std::string hook_entry(inheritance.hook_entry);
  pmi::update_loader_variables(all,
                               program.is_native ? pmi::make_native_entry(hook_entry) : hook_entry);
  return all;
}

os::ProcessOptions RankSpawner::make_options(Rank rank, uint32_t local_rank,
                                             RankInheritance& inheritance) {
  Program& program = get_program(rank);
  os::ProcessOptions options{.executable = program.executable,
                             .arguments = get_rank_arguments(program.spec, rank),
                             .environment = std::move(inheritance.environment),
                             .working_directory = program.spec.working_directory,
                             .parent_death_signal = SIGKILL,
                             .nice_increment = nice_increment_,
                             .uses_batch_policy = nice_increment_ > 0,
                             .timer_slack = timer_slack_};
  variables_.append_rank_variables(program.spec, rank, local_rank, gpus_.get_own_devices(rank),
                                   options.environment);
  if (inheritance.standard_input) {
    options.descriptors.push_back({inheritance.standard_input->get(), STDIN_FILENO});
  }
  int child_descriptor = os::kFirstFreeDescriptor;
  for (const auto& inherited : inheritance.descriptors) {
    options.environment.push_back(format_variable(inherited.variable_name, child_descriptor));
    options.descriptors.push_back({inherited.descriptor->get(), child_descriptor++});
  }
  const size_t launch_variable_count = options.environment.size();
  gpus_.append_rank_variables(rank, options.environment);
  if (!program.shared_environment) {
    program.shared_environment = make_shared_environment(program, inheritance, options.environment);
    os::remove_variable(*program.shared_environment, os::kOriginsVariable);
    program.origins.add_shared_environment(*program.shared_environment, options.environment);
  }
  const std::span<const std::string> variables = options.environment;
  options.environment.push_back(program.origins.make_variable(
      variables.first(launch_variable_count), variables.subspan(launch_variable_count)));
  options.shared_environment = *program.shared_environment;
  settings_.apply_to_options(local_rank, options);
  return options;
}

}  // namespace banyan
