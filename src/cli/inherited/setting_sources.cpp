#include "cli/inherited/setting_sources.hpp"

#include <algorithm>
#include <fstream>

#include "cli/inherited/setting_values.hpp"
#include "cli/request/launcher_environment.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/usage_error.hpp"
#include "os/mpi/mca_files.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

// mpirun and Intel's Hydra also read these from their own --mca, -genv and -env options.
constexpr auto kOptionPatterns =
    std::to_array<std::string_view>({"OMPI_MCA_*", "PRTE_MCA_*", "I_MPI_*", "OMP_NUM_THREADS"});
constexpr auto kParameterPrefixes = std::to_array<std::string_view>({"OMPI_MCA_", "PRTE_MCA_"});

void add_option_settings(std::span<const std::string> variables,
                         std::vector<std::string>& environment) {
  for (const std::string& entry : variables) {
    if (os::match_variable_name(os::get_variable_name(entry), kOptionPatterns)) {
      os::set_variable(environment, entry);
    }
  }
}

// srun and PALS report some of a step's options in the variables from which they read them.
void remove_enclosing_step(std::vector<std::string>& environment) {
  const auto get_value = [&](std::string_view name) {
    return std::string(os::find_variable(environment, name).value_or(""));
  };
  if (!get_value("PALS_RANKID").empty()) {
    for (const char* name : {"PALS_NRANKS", "PALS_PPN", "PALS_DEPTH"}) {
      os::remove_variable(environment, name);
    }
  }
  // The task's own mask follows the value of SLURM_CPU_BIND_VERBOSE.
  if (const std::string verbosity = get_value("SLURM_CPU_BIND_VERBOSE");
      !verbosity.empty() && get_value("SLURM_CPU_BIND").starts_with(verbosity)) {
    os::remove_variable(environment, "SLURM_CPU_BIND");
  }
  const std::string task_count = get_value("SLURM_STEP_NUM_TASKS");
  if (task_count.empty()) return;
  os::remove_variable(environment, "SLURM_LABELIO");
  if (!get_value("SLURM_MEM_BIND_VERBOSE").empty()) {
    os::remove_variable(environment, "SLURM_MEM_BIND");
  }
  // srun selects cyclic by itself for a step with one task per node.
  if (get_value("SLURM_DISTRIBUTION") == "cyclic" && !is_submitted_by_step(environment) &&
      task_count == get_value("SLURM_STEP_NUM_NODES")) {
    os::remove_variable(environment, "SLURM_DISTRIBUTION");
  }
}

// Whether a host's lines in the file, which has one per rank, are not adjacent.
bool has_interleaved_hosts(const std::string& path) {
  std::ifstream file(path);
  std::set<std::string> hosts;
  for (std::string previous_host, host; file >> host; previous_host = host) {
    if (host != previous_host && !hosts.insert(host).second) return true;
  }
  return false;
}

void remove_inactive_settings(std::vector<std::string>& environment) {
  // LSF gives every job this file. Only bsub -hostfile gives it an order that the allocation lacks.
  if (const auto path = os::find_variable(environment, "LSB_DJOB_RANKFILE");
      path && !has_interleaved_hosts(std::string(*path))) {
    os::remove_variable(environment, "LSB_DJOB_RANKFILE");
  }
  if (is_disabled_value(std::string(os::find_variable(environment, "I_MPI_PIN").value_or("")))) {
    std::erase_if(environment,
                  [](const std::string& entry) { return entry.starts_with("I_MPI_PIN_"); });
  }
}

}  // namespace

std::string Setting::to_string() const {
  if (path.empty()) return fmt::format("{}={}", name, value);
  return fmt::format("{}={} in {}", name.substr(kParameterPrefixes.front().size()), value, path);
}

// Slurm sets SLURM_UMASK in the tasks of srun, and removes it from a batch script's environment.
bool is_submitted_by_step(Environment environment) {
  const auto job_id = os::find_variable(environment, "SLURM_JOB_ID");
  if (os::find_variable(environment, "BANYAN_RANK")) {
    return job_id && job_id != os::find_variable(environment, "BANYAN_SLURM_JOB_ID");
  }
  return os::find_variable(environment, "SLURM_STEP_NUM_TASKS") &&
         os::find_variable(environment, "ENVIRONMENT") == "BATCH" &&
         !os::find_variable(environment, "SLURM_UMASK");
}

bool is_in_enclosing_rank() {
  const std::vector<std::string> environment = os::get_environment();
  return os::find_variable(environment, "BANYAN_RANK") && !is_submitted_by_step(environment) &&
         !get_user_environment().is_in_submitted_job;
}

SettingSources::SettingSources(const JobRequest& job, bool reads_parameter_files)
    : environment_(get_setting_environment(job.is_queued)) {
  remove_enclosing_step(environment_);
  add_option_settings(job.environment, environment_);
  add_program_settings(job.programs);
  remove_inactive_settings(environment_);
  if (reads_parameter_files) add_parameter_files();
  for (const auto* entries : {&environment_, &program_specific_names_}) {
    for (std::string_view entry : *entries) {
      for (const std::string_view prefix : kParameterPrefixes) {
        if (entry.starts_with(prefix)) entry.remove_prefix(prefix.size());
      }
      names_.emplace(os::get_variable_name(entry));
    }
  }
}

bool SettingSources::has_setting(std::string_view names) const {
  return std::ranges::any_of(split_fields(names, " "),
                             [this](std::string_view name) { return names_.contains(name); });
}

std::vector<std::string> SettingSources::make_program_environment(
    const ProgramRequest& program) const {
  std::vector<std::string> environment = environment_;
  add_option_settings(program.environment, environment);
  return environment;
}

// A value that all programs have is the job's.
void SettingSources::add_program_settings(const std::vector<ProgramRequest>& programs) {
  std::vector<std::vector<std::string>> settings(programs.size());
  std::set<std::string> names;
  for (size_t index = 0; index < programs.size(); ++index) {
    add_option_settings(programs[index].environment, settings[index]);
    for (const std::string& entry : settings[index]) names.emplace(os::get_variable_name(entry));
  }
  for (const std::string& name : names) {
    std::set<std::string> values;
    for (const std::vector<std::string>& own_settings : settings) {
      values.emplace(os::find_variable(own_settings, name)
                         .value_or(os::find_variable(environment_, name).value_or("")));
    }
    if (values.size() > 1) {
      program_specific_names_.push_back(name);
    } else {
      os::set_variable(environment_, fmt::format("{}={}", name, *values.begin()));
    }
  }
}

// A variable overrides the files, also with an empty value.
void SettingSources::add_parameter_files() {
  for (const std::string& path : os::list_mca_files(environment_)) {
    const os::McaFile file = os::read_mca_file(path);
    exported_variables_.insert(exported_variables_.begin(), file.variables.begin(),
                               file.variables.end());
    for (const std::string& parameter : file.parameters) {
      const std::string_view name = os::get_variable_name(parameter);
      if (std::ranges::any_of(kParameterPrefixes, [&](std::string_view prefix) {
            return os::find_variable(environment_, std::string(prefix).append(name)).has_value();
          })) {
        continue;
      }
      environment_.push_back(std::string(kParameterPrefixes.front()).append(parameter));
      file_paths_.emplace(os::get_variable_name(environment_.back()), path);
    }
  }
}

std::optional<Setting> SettingSources::find_setting(std::string_view names) const {
  for (const std::string& variable : program_specific_names_) {
    if (!find_setting(names, std::array{variable + "=1"})) continue;
    throw UsageError("{} differs between the programs, but applies to the whole job; use --genv",
                     variable);
  }
  return find_setting(names, environment_);
}

std::optional<Setting> SettingSources::find_setting(std::string_view names,
                                                    Environment environment) const {
  std::optional<Setting> file_setting;
  for (const std::string_view name : split_fields(names, " ")) {
    const bool is_parameter = std::islower(static_cast<unsigned char>(name.front())) != 0;
    for (const std::string_view prefix :
         std::span(kParameterPrefixes).first(is_parameter ? 2 : 1)) {
      std::string variable = std::string(is_parameter ? prefix : "").append(name);
      const std::string value(os::find_variable(environment, variable).value_or(""));
      if (value.empty()) continue;
      const auto path = file_paths_.find(variable);
      if (path == file_paths_.end()) return Setting{std::move(variable), value};
      if (!file_setting) file_setting = Setting{std::move(variable), value, path->second};
    }
  }
  return file_setting;
}

}  // namespace banyan::cli
