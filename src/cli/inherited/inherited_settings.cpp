#include "cli/inherited/inherited_settings.hpp"

#include <algorithm>
#include <filesystem>

#include "cli/inherited/setting_values.hpp"
#include "cli/inherited/slurm_counts.hpp"
#include "cli/request/binding_values.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

constexpr auto kLauncherPrefixes =
    std::to_array<std::string_view>({"SLURM_*", "SRUN_*", "OMPI_MCA_*", "PRTE_MCA_*", "HYDRA_*",
                                     "I_MPI_*", "MPIEXEC_*", "MPICH_*", "MPIR_CVAR_*"});
// mpirun and Intel's Hydra also read these from their own --mca and -genv options.
constexpr auto kOptionPatterns =
    std::to_array<std::string_view>({"OMPI_MCA_*", "PRTE_MCA_*", "I_MPI_*", "OMP_NUM_THREADS"});
// They do not take ssh's options.
constexpr auto kSchedulerShells =
    std::to_array<std::string_view>({"rsh", "pbs_tmrsh", "blaunch", "qrsh", "srun", "llspawn"});

struct Setting {
  std::string name;
  std::string value;
};

class SettingApplier {
 public:
  SettingApplier(CLI::App& command, RunRequest& request) : command_(command), request_(request) {
    auto variables = request.job.environment;
    if (request.job.programs.size() == 1) {
      std::ranges::copy(request.job.programs.front().environment, std::back_inserter(variables));
    }
    for (std::string& entry : variables) {
      if (!os::match_variable_name(os::get_variable_name(entry), kOptionPatterns)) continue;
      os::set_variable(environment_, std::move(entry));
    }
  }

  void apply_settings() {
    if (std::ranges::none_of(environment_, [](std::string_view entry) {
          return os::match_variable_name(os::get_variable_name(entry), kLauncherPrefixes);
        })) {
      return;
    }
    for (const RefusedSetting& row : get_refused_settings()) check_refusal(row);
    for (const InheritedSetting& row : get_inherited_settings()) apply_row(row);
    apply_program_defaults();
    apply_ssh_command();
    check_open_mode();
    apply_variable_list();
    apply_slurm_counts(environment_, request_);
    apply_cpu_unit();
  }

 private:
  // The first of `names` that has a value.
  std::optional<Setting> find_setting(std::string_view names) const {
    for (const std::string_view name : split_fields(names, " ")) {
      const bool is_parameter = std::islower(static_cast<unsigned char>(name.front())) != 0;
      for (const std::string_view prefix : {"OMPI_MCA_", "PRTE_MCA_"}) {
        std::string variable = std::string(is_parameter ? prefix : "").append(name);
        const std::string_view value = os::find_variable(environment_, variable).value_or("");
        if (!value.empty()) return Setting{std::move(variable), std::string(value)};
      }
    }
    return std::nullopt;
  }

  void apply_setting(std::string_view names,
                     const std::function<void(const std::string&)>& apply) const {
    const auto setting = find_setting(names);
    try {
      if (setting) apply(setting->value);
    } catch (const std::runtime_error& error) {
      throw UsageError("{}={}: {}", setting->name, setting->value, error.what());
    }
  }

  // An option that an earlier setting has given counts too, and so does the part of --map-by or
  // --bind-to that has the same meaning.
  bool has_option(std::string_view options) const {
    return std::ranges::any_of(split_fields(options, " "), [this](std::string_view option) {
      return command_.count(std::string(option)) != 0 ||
             (option == "--ppn" && request_.placement.ranks_per_node) ||
             (option == "--distribution" && request_.placement.has_distribution) ||
             (option == "--cpus-per-rank" && request_.job.binding.cpus_per_rank);
    });
  }

  void check_refusal(const RefusedSetting& row) const {
    if (has_option(row.overriding_options)) return;
    for (const std::string_view name : split_fields(row.names, " ")) {
      apply_setting(name, [&](const std::string& value) {
        const auto is_prefix = [&](std::string_view prefix) { return value.starts_with(prefix); };
        if (!is_disabled_value(value) &&
            std::ranges::none_of(split_fields(row.accepted_prefixes, " "), is_prefix)) {
          throw UsageError("this setting is not supported, so remove it; {}", row.advice);
        }
      });
    }
  }

  void apply_row(const InheritedSetting& row) {
    if (has_option(row.option) || has_option(row.overriding_options)) return;
    apply_setting(row.names, [&](const std::string& text) {
      const OptionValue value = row.translate != nullptr ? row.translate(text, environment_) : text;
      if (!value) return;
      // The option's own callback describes only the first program.
      if (row.option == "--cpus-per-rank") {
        request_.job.binding.cpus_per_rank = parse_integer(*value, 1, kMaxCpusPerRank);
        return;
      }
      apply_option(row.option, *value);
    });
  }

  // Several options set these fields. The command line or an earlier setting keeps them.
  void apply_option(std::string_view name, const std::string& value) {
    BindingRequest& binding = request_.job.binding;
    const BindingRequest earlier = binding;
    const auto ranks_per_node = std::exchange(request_.placement.ranks_per_node, std::nullopt);
    CLI::Option* option = command_.get_option(std::string(name));
    option->add_result(value);
    option->run_callback();
    if (ranks_per_node) request_.placement.ranks_per_node = ranks_per_node;
    if (earlier.cpus_per_rank) binding.cpus_per_rank = earlier.cpus_per_rank;
    if (earlier.spread_level) binding.spread_level = earlier.spread_level;
    if (earlier.unit) binding.unit = earlier.unit;
  }

  // The programs' own placements were parsed before the job got these defaults.
  void apply_program_defaults() {
    const PlacementRequest& defaults = request_.placement;
    // Such an order is that of the job's hosts.
    if (defaults.distribution == Distribution::kArbitrary) return;
    for (ProgramRequest& program : request_.job.programs) {
      if (!program.placement || program.placement->has_distribution) continue;
      program.placement->distribution = defaults.distribution;
      program.placement->plane_size = defaults.plane_size;
    }
  }

  // sbatch --open-mode sets the variable too, so it matters only with an output file.
  void check_open_mode() const {
    if (has_option("--output --error")) {
      check_refusal({"SLURM_OPEN_MODE", "output files are truncated; append with >>", "t T"});
    }
  }

  // Unlike --ssh-command, these apply only if the hosts select ssh.
  void apply_ssh_command() {
    std::vector<std::string>& command = request_.tree.default_ssh_command;
    bool is_ssh = true;
    apply_setting(
        "plm_rsh_agent plm_ssh_agent orte_rsh_agent HYDRA_LAUNCHER_EXEC HYDRA_BOOTSTRAP_EXEC "
        "I_MPI_HYDRA_BOOTSTRAP_EXEC",
        [&](const std::string& value) {
          // Open MPI takes alternatives, as in "ssh : rsh".
          auto words = split_words(std::string_view(value).substr(0, value.find(" :")));
          is_ssh = !words.empty() &&
                   std::ranges::count(kSchedulerShells,
                                      std::filesystem::path(words[0]).filename().string()) == 0;
          if (is_ssh) command = std::move(words);
        });
    const auto append_arguments = [&](const std::string& value) {
      std::ranges::copy(split_words(value), std::back_inserter(command));
    };
    if (!is_ssh) return;
    apply_setting("plm_rsh_args plm_ssh_args", append_arguments);
    // Slurm sets these for Hydra's srun.
    const auto launcher = find_setting("HYDRA_LAUNCHER HYDRA_BOOTSTRAP I_MPI_HYDRA_BOOTSTRAP");
    if (launcher ? launcher->value != "ssh" : find_setting("SLURM_JOB_ID").has_value()) return;
    apply_setting("HYDRA_LAUNCHER_EXTRA_ARGS I_MPI_HYDRA_BOOTSTRAP_EXEC_EXTRA_ARGS",
                  [&](const std::string& value) {
                    if (value != "--external-launcher") append_arguments(value);
                  });
  }

  // NAME=VALUE;NAME;... Options override these variables.
  void apply_variable_list() {
    apply_setting("mca_base_env_list", [this](const std::string& list) {
      const auto delimiter = find_setting("mca_base_env_list_delimiter");
      std::vector<std::string> variables;
      for (const std::string_view entry : split_fields(list, delimiter ? delimiter->value : ";")) {
        if (entry.find('=') != std::string_view::npos) {
          variables.emplace_back(entry);
        } else if (const auto value = os::find_variable(environment_, entry)) {
          variables.push_back(fmt::format("{}={}", entry, *value));
        }
      }
      auto& environment = request_.job.environment;
      environment.insert(environment.begin(), variables.begin(), variables.end());
    });
  }

  // These say what a CPU is, and do not request binding.
  void apply_cpu_unit() {
    BindingRequest& binding = request_.job.binding;
    const bool has_cpu_counts = std::ranges::any_of(request_.job.programs, [](const auto& program) {
      return program.cpus_per_rank.has_value();
    });
    if (!make_binding(binding, has_cpu_counts) || binding.unit) return;
    apply_setting("hwloc_base_use_hwthreads_as_cpus", [&](const std::string& value) {
      if (!is_disabled_value(value)) binding.unit = wire::CpuUnit::HardwareThread;
    });
    apply_setting("SLURM_THREADS_PER_CORE", [&](const std::string& value) {
      if (value == "1") binding.unit = wire::CpuUnit::FirstThreadOfCore;
    });
  }

  CLI::App& command_;
  RunRequest& request_;
  std::vector<std::string> environment_ = os::get_environment();
};

}  // namespace

void apply_inherited_settings(CLI::App& command, RunRequest& request) {
  SettingApplier(command, request).apply_settings();
}

}  // namespace banyan::cli
