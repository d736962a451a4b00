#include "cli/inherited/inherited_settings.hpp"

#include <algorithm>
#include <filesystem>

#include "cli/inherited/lsf_affinity.hpp"
#include "cli/inherited/setting_sources.hpp"
#include "cli/inherited/setting_values.hpp"
#include "cli/inherited/slurm_configuration.hpp"
#include "cli/request/binding_values.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/usage_error.hpp"
#include "cli/text/value_parsers.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

// They do not take ssh's options.
constexpr auto kSchedulerShells =
    std::to_array<std::string_view>({"rsh", "pbs_tmrsh", "blaunch", "qrsh", "srun", "llspawn"});

void apply_value(const std::optional<Setting>& setting,
                 const std::function<void(const std::string&)>& apply) {
  try {
    if (setting) apply(setting->value);
  } catch (const std::runtime_error& error) {
    if (setting->path.empty()) throw UsageError("{}: {}", setting->to_string(), error.what());
    // The user may be unable to edit a site's file.
    throw UsageError("{}: {}; `export {}=` overrides the file", setting->to_string(), error.what(),
                     setting->name);
  }
}

class SettingApplier {
 public:
  SettingApplier(CLI::App& command, RunRequest& request)
      : command_(command), request_(request), sources_(request.job, !is_srun()) {}

  void apply_settings() {
    for (const RefusedSetting& row : get_refused_settings()) check_refusal(row);
    for (const InheritedSetting& row : get_inherited_settings()) apply_row(row);
    apply_program_defaults();
    apply_ssh_command();
    check_open_mode();
    check_rank_hosts();
    apply_variable_lists();
    apply_cpu_unit();
    if (find_setting("SLURM_JOB_ID") && !has_option("--local-nodes --ssh-command")) {
      const std::string path = find_site_task_prolog(sources_.get_environment());
      request_.job.has_site_task_prolog = !path.empty();
      // The daemons' step runs it once per node, as that of mpirun does.
      if (!path.empty() && is_srun() && !has_option("--spawn")) {
        request_.job.task_prolog.insert(0, path + '\n');
      }
    }
    // A rank's own CPUs limit the jobs that it launches, and a step has those of its member.
    if (!request_.tree.has_local_nodes && !is_in_enclosing_rank()) {
      apply_setting("LSB_AFFINITY_HOSTFILE", [this](const std::string& path) {
        request_.job.binding.assigned_cpus = read_lsf_affinity_file(path);
      });
    }
  }

 private:
  bool is_srun() const { return command_.get_name() == "srun.banyan"; }

  std::optional<Setting> find_setting(std::string_view names) const {
    return sources_.find_setting(names);
  }

  void apply_setting(std::string_view names,
                     const std::function<void(const std::string&)>& apply) const {
    apply_value(find_setting(names), apply);
  }

  // An option that an earlier setting has given counts too, and so does the part of --map-by or
  // --bind-to that has the same meaning.
  bool has_option(std::string_view options) const {
    return std::ranges::any_of(split_fields(options, " "), [this](std::string_view option) {
      return command_.count(std::string(option)) != 0 ||
             (option == "--on-failure" && request_.job.uses_ulfm) ||
             (option == "--ppn" && request_.placement.ranks_per_node) ||
             (option == "--distribution" && request_.placement.has_distribution) ||
             (option == "--cpus-per-rank" && request_.job.binding.cpus_per_rank);
    });
  }

  void check_refusal(const RefusedSetting& row) const {
    if (!sources_.has_setting(row.names) || has_option(row.overriding_options)) return;
    for (const std::string_view name : split_fields(row.names, " ")) {
      apply_setting(name, [&](const std::string& value) {
        const auto is_prefix = [&](std::string_view prefix) { return value.starts_with(prefix); };
        if ((!is_disabled_value(value) || (row.is_numeric && value == "0")) &&
            std::ranges::none_of(split_fields(row.accepted_prefixes, " "), is_prefix)) {
          throw UsageError("this setting is not supported, so remove it; {}", row.advice);
        }
      });
    }
  }

  void apply_row(const InheritedSetting& row) {
    if (!sources_.has_setting(row.names) || has_option(row.option) ||
        has_option(row.overriding_options)) {
      return;
    }
    if (row.option == "--cpus-per-rank") {
      apply_cpu_counts(row);
      return;
    }
    const auto setting = find_setting(row.names);
    apply_value(setting, [&](const std::string& text) {
      const OptionValue value = translate_value(row, text, sources_.get_environment());
      if (!value) return;
      if (row.option == "-n") {
        // The parser has already consumed the target of the option's callback.
        ProgramRequest& program = request_.job.programs.front();
        auto& count = program.has_placeholders ? request_.placement.rank_count : program.rank_count;
        count = parse_integer(*value, 1, uint64_t{kMaxNodeCount} * kMaxRanksPerNode);
        return;
      }
      apply_option(row.option, *value);
      // mpirun and Hydra ignore Slurm's variable.
      if (row.option == "--mpi" && !request_.job.has_mpi_world && !is_srun()) {
        print_diagnostic(
            "banyan: each rank is an MPI world of its own, as {} says; --mpi pmix overrides it\n",
            setting->to_string());
      }
    });
  }

  static OptionValue translate_value(const InheritedSetting& row, const std::string& text,
                                     Environment environment) {
    return row.translate != nullptr ? row.translate(text, environment) : text;
  }

  std::optional<uint32_t> find_cpu_count(const InheritedSetting& row,
                                         Environment environment) const {
    std::optional<uint32_t> count;
    apply_value(sources_.find_setting(row.names, environment), [&](const std::string& text) {
      const OptionValue value = translate_value(row, text, environment);
      if (value) count = parse_integer(*value, 1, kMaxCpusPerRank);
    });
    return count;
  }

  // The CPU count is the only setting in which programs may differ.
  void apply_cpu_counts(const InheritedSetting& row) {
    std::optional<uint32_t>& job_count = request_.job.binding.cpus_per_rank;
    if (!sources_.has_program_settings()) {
      job_count = find_cpu_count(row, sources_.get_environment());
      return;
    }
    bool is_count_missing = false;
    for (ProgramRequest& program : request_.job.programs) {
      if (program.cpus_per_rank) continue;
      program.cpus_per_rank = find_cpu_count(row, sources_.make_program_environment(program));
      is_count_missing |= !program.cpus_per_rank;
      if (program.cpus_per_rank) job_count = program.cpus_per_rank;
    }
    if (job_count && is_count_missing) {
      throw UsageError("{} gives only some programs a CPU count; give each program --cpus-per-rank",
                       row.names);
    }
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

  // They give a cold launch its size and order, but a resident tree selects the nodes itself.
  void check_rank_hosts() const {
    if (!request_.tree_path || request_.is_step) return;
    check_refusal({"SLURM_HOSTFILE SLURM_ARBITRARY_NODELIST LSB_DJOB_RANKFILE",
                   "a resident tree selects each rank's host; or give --distribution", "",
                   "--distribution --map-by --ppn --nodes"});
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

  // mca_base_env_list is NAME=VALUE;NAME;... Options override these variables.
  void apply_variable_lists() {
    std::vector<std::string> entries = sources_.get_exported_variables();
    apply_setting("mca_base_env_list", [&](const std::string& list) {
      const auto delimiter = find_setting("mca_base_env_list_delimiter");
      for (const std::string_view entry : split_fields(list, delimiter ? delimiter->value : ";")) {
        entries.emplace_back(entry);
      }
    });
    std::vector<std::string> variables;
    for (const std::string& entry : entries) {
      if (entry.find('=') != std::string::npos) {
        variables.push_back(entry);
      } else if (const auto value = os::find_variable(sources_.get_environment(), entry);
                 value && !is_rank_variable(entry)) {
        variables.push_back(fmt::format("{}={}", entry, *value));
      }
    }
    auto& environment = request_.job.environment;
    environment.insert(environment.begin(), variables.begin(), variables.end());
  }

  // These say which CPUs a bound rank gets, and do not request binding.
  void apply_cpu_unit() {
    BindingRequest& binding = request_.job.binding;
    const bool has_cpu_counts = std::ranges::any_of(request_.job.programs, [](const auto& program) {
      return program.cpus_per_rank.has_value();
    });
    if (!make_binding(binding, has_cpu_counts)) return;
    if (!binding.spread_level && !binding.fills_sockets &&
        find_setting("SLURM_NTASKS_PER_SOCKET")) {
      binding.spread_level = wire::TopologyLevel::Socket;
    }
    if (binding.unit) return;
    apply_setting("hwloc_base_use_hwthreads_as_cpus", [&](const std::string& value) {
      if (!is_disabled_value(value)) binding.unit = wire::CpuUnit::HardwareThread;
    });
    apply_setting("I_MPI_PIN_CELL I_MPI_PIN_UNIT", [&](const std::string& value) {
      binding.unit = parse_choice<wire::CpuUnit>(
          value, {{"core", wire::CpuUnit::Core}, {"unit", wire::CpuUnit::HardwareThread}});
    });
    apply_setting("SLURM_NTASKS_PER_CORE", [&](const std::string& value) {
      if (value != "1") binding.unit = wire::CpuUnit::HardwareThread;
    });
    apply_setting("SLURM_THREADS_PER_CORE", [&](const std::string& value) {
      if (value == "1") binding.unit = wire::CpuUnit::FirstThreadOfCore;
    });
  }

  CLI::App& command_;
  RunRequest& request_;
  SettingSources sources_;
};

}  // namespace

void apply_inherited_settings(CLI::App& command, RunRequest& request) {
  SettingApplier(command, request).apply_settings();
}

}  // namespace banyan::cli
