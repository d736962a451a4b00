#include "cli/parsing/program_options.hpp"

#include "cli/parsing/placement_options.hpp"
#include "cli/request/launcher_environment.hpp"
#include "cli/text/diagnostic.hpp"
#include "os/process/environment.hpp"
#include "spawn/step_variables.hpp"

namespace banyan::cli {
namespace {

constexpr auto kPlacementOptions = std::to_array<std::string_view>(
    {"--hosts", "--hostfile", "--nodes", "--ppn", "--distribution", "--map-by"});
constexpr auto kOtherProgramOptions =
    std::to_array<std::string_view>({"-n", "--cpus-per-rank", "--env", "-x", "--wdir", "--export"});

// As in srun, a comma between quotes does not separate, and the quotes remain in the field.
std::vector<std::string_view> split_export_list(std::string_view text) {
  std::vector<std::string_view> fields;
  for (size_t end = 0; !text.empty();) {
    end = std::min(text.find_first_of(",'\"", end), text.size());
    if (end < text.size() && text[end] != ',') {
      const size_t closing_quote = text.find(text[end], end + 1);
      end = (closing_quote == std::string_view::npos ? end : closing_quote) + 1;
      continue;
    }
    if (end > 0) fields.push_back(text.substr(0, end));
    text.remove_prefix(std::min(std::exchange(end, 0) + 1, text.size()));
  }
  return fields;
}

// --map-by and --distribution also describe the binding, of which only the CPU count may differ.
void apply_program_binding(const BindingRequest& binding, const BindingRequest& job_binding,
                           ProgramRequest& program) {
  if (binding.spread_level != job_binding.spread_level || binding.unit != job_binding.unit) {
    throw UsageError(
        "the binding of --map-by or --distribution applies to the whole job; put it on the command "
        "line before the first program");
  }
  if (binding.cpus_per_rank != job_binding.cpus_per_rank) {
    program.cpus_per_rank = binding.cpus_per_rank;
  }
}

}  // namespace

void add_variable(std::string_view text, std::vector<std::string>& environment) {
  if (text.empty() || text.starts_with('=')) throw UsageError("{:?} has no variable name", text);
  const std::vector<std::string> own_environment = os::get_environment();
  if (text.find('=') != std::string_view::npos) {
    environment.emplace_back(text);
  } else if (text.ends_with('*')) {
    std::ranges::copy_if(
        get_user_environment().variables, std::back_inserter(environment), [&](const auto& entry) {
          const std::string_view name = os::get_variable_name(entry);
          return os::match_variable_name(name, {&text, 1}) && !is_rank_variable(name);
        });
  } else if (is_rank_variable(text)) {
    return;  // the launcher's value is not that of the ranks
  } else if (const auto value = os::find_variable(own_environment, text)) {
    environment.push_back(fmt::format("{}={}", text, *value));
  } else if (text.find_first_of("[,.-") != std::string_view::npos) {
    throw UsageError("{:?} is not a variable name; this option does not exclude hosts", text);
  } else {
    print_diagnostic("banyan: cannot export the variable {}: it is not set\n", text);
  }
}

bool add_exported_variables(std::string_view text, std::vector<std::string>& environment) {
  bool has_all = false;
  for (const std::string_view field : split_export_list(text)) {
    const std::string keyword = CLI::detail::to_lower(std::string(field));
    has_all |= keyword == "all";
    // As in srun, the list cannot replace the variables that describe a rank.
    if (keyword != "all" && keyword != "none" && keyword != "nil" &&
        (field.ends_with('*') || !spawn::is_layout_variable(os::get_variable_name(field)))) {
      add_variable(field, environment);
    }
  }
  return has_all;
}

void add_program_options(CLI::App& command, ProgramRequest& program) {
  command.option_defaults()->group("Each program");
  add_option(command, "-n", "N", program.rank_count, make_count_parser(1, kMaxRankCount),
             "Number of ranks (default: one per slot)");
  add_option(command, "--cpus-per-rank", "N", program.cpus_per_rank,
             make_count_parser(1, kMaxCpusPerRank), "Bind each rank to N CPUs");
  const auto add_program_variable = [&](const std::string& text) {
    add_variable(text, program.environment);
  };
  add_action_option(command, "--env", "NAME=VALUE", add_program_variable, "Set a variable")
      ->take_all();
  add_action_option(command, "-x", "NAME[=VALUE]", add_program_variable, "Export a variable")
      ->take_all();
  command.add_option("--wdir", program.working_directory, "Working directory")
      ->type_name("DIRECTORY");
}

bool is_placement_option(const Option& option) {
  return std::ranges::count(kPlacementOptions, option.name) != 0;
}

bool is_program_option(const Option& option) {
  return is_placement_option(option) || std::ranges::count(kOtherProgramOptions, option.name) != 0;
}

void apply_program_options(const Options& options, const RunRequest& request,
                           ProgramRequest& program) {
  RunRequest own;
  own.job.binding = request.job.binding;
  PlacementRequest& placement = own.placement;
  placement.distribution = request.placement.distribution;
  placement.plane_size = request.placement.plane_size;
  CLI::App command;
  add_action_option(
      command, "--export", "LIST",
      [&](const std::string& text) {
        if (add_exported_variables(text, program.environment) != request.job.inherits_environment) {
          throw UsageError("either every program or none must have ALL");
        }
        program.has_export_list = true;
      },
      "");
  add_program_options(command, program);
  if (std::ranges::any_of(options, is_placement_option)) {
    add_placement_options(command, own);
    add_option(command, "--hosts", "LIST", placement.hosts, read_host_list_or_file, "")
        ->excludes(add_option(command, "--hostfile", "FILE", placement.hosts, read_host_file, ""));
  }
  Options own_options;
  std::ranges::copy_if(options, std::back_inserter(own_options), is_program_option);
  parse_options(command, own_options);
  apply_program_binding(own.job.binding, request.job.binding, program);
  if (!placement.hosts.empty() || placement.node_count || placement.ranks_per_node ||
      placement.distribution != request.placement.distribution ||
      placement.plane_size != request.placement.plane_size) {
    program.placement = std::move(placement);
  }
}

}  // namespace banyan::cli
