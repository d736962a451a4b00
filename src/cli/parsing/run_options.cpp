#include "cli/parsing/run_options.hpp"

#include "cli/hosts/host_pattern.hpp"
#include "cli/parsing/option_spellings.hpp"
#include "cli/parsing/placement_options.hpp"
#include "cli/parsing/text_file.hpp"
#include "cli/resident/command_options.hpp"
#include "cli/stdio/output_keywords.hpp"
#include "core/base/types.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

constexpr uint32_t kMaxRankCount = kMaxNodeCount * kMaxRanksPerNode;
constexpr const char* kProgramGroup = "Each program";

// `text` is NAME=VALUE, or NAME for the launcher's value.
void add_variable(std::string_view text, std::vector<std::string>& environment) {
  if (text.empty() || text.starts_with('=')) throw UsageError("{:?} has no variable name", text);
  const std::vector<std::string> own_environment = os::get_environment();
  if (text.find('=') != std::string_view::npos) {
    environment.emplace_back(text);
  } else if (const auto value = os::find_variable(own_environment, text)) {
    environment.push_back(fmt::format("{}={}", text, *value));
  } else if (text.find_first_of("[,.-") != std::string_view::npos) {
    throw UsageError("{:?} is not a variable name; this option does not exclude hosts", text);
  } else {
    fmt::print(stderr, "banyan: cannot export the variable {}: it is not set\n", text);
  }
}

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

// ALL or NONE, or variables, or ALL and variables, separated by commas.
void apply_export(std::string_view text, JobRequest& job) {
  const auto fields = split_export_list(text);
  job.inherits_environment = std::ranges::count(fields, "ALL") != 0;
  for (const std::string_view field : fields) {
    if (field != "ALL" && field != "NONE") add_variable(field, job.environment);
  }
}

void add_program_options(CLI::App& command, ProgramRequest& program) {
  command.option_defaults()->group(kProgramGroup);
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

void add_job_options(CLI::App& command, RunRequest& request) {
  using enum wire::FailurePolicy;
  JobRequest& job = request.job;
  command.option_defaults()->group("Job");
  add_action_option(
      command, "--export", "LIST", [&](const std::string& text) { apply_export(text, job); },
      "ALL (default) or NONE, and NAME[=VALUE] entries");
  add_action_option(
      command, "--genv", "NAME=VALUE",
      [&](const std::string& text) { add_variable(text, job.environment); },
      "Set a variable for all programs")
      ->take_all();
  add_action_option(
      command, "--mca", "NAME VALUE",
      [&](const std::string& text) { add_variable("OMPI_MCA_" + text, job.environment); },
      "Set a parameter of Open MPI")
      ->take_all();
  command.add_option("--chdir", job.working_directory, "Working directory of all programs")
      ->type_name("DIRECTORY");
  add_option(command, "--time-limit", "TIME", job.time_limit, parse_positive_duration,
             "Limit on the whole job, such as 90s or 01:30:00");
  add_option(command, "--fence-data", "MODE", job.fence_data,
             make_choice_parser<wire::FenceData>(
                 {{"collect", wire::FenceData::Collect}, {"stream", wire::FenceData::Stream}}),
             "collect (default), or stream values after the fence");
  add_option(command, "--store-limit", "SIZE", job.store_limit_bytes, parse_size,
             "Limit on each node's key-value store, such as 4G");
  add_option(command, "--on-failure", "POLICY", job.failure_policy,
             make_choice_parser<wire::FailurePolicy>(
                 {{"auto", Auto}, {"continue", Continue}, {"abort", Abort}}),
             "After a rank's death: auto (default), continue or abort");
  command.add_flag("--dry-run", request.is_dry_run, "Print the placement and start nothing");
  command.add_flag("--allow-run-as-root,--genvall,--line-buffer")
      ->description("Accepted for compatibility; no effect");
}

void add_stream_options(CLI::App& command, RunRequest& request) {
  command.option_defaults()->group("Input and output");
  command.add_flag("-l,--label", request.has_labels, "Prefix each output line with its rank");
  command.add_flag("--unbuffered", request.job.is_unbuffered,
                   "Give each rank a terminal as stdout, and forward partial lines too");
  const auto add_output_option = [&](const std::string& name, std::string& pattern,
                                     const std::string& description) {
    const auto apply_value = [name, &pattern, &request](const std::string& value) {
      const OutputDirective directive = parse_output_directive(name, value);
      pattern = directive.pattern;
      request.has_labels |= directive.has_labels;
      request.job.is_unbuffered |= directive.is_unbuffered;
    };
    command.add_option_function<std::string>(name, apply_value, description)->type_name("PATTERN");
  };
  add_output_option("--output", request.job.stdout_pattern,
                    "Write output to files; %t is the rank");
  add_output_option("--error", request.job.stderr_pattern,
                    "The same for stderr (default: --output)");
  add_option(command, "--filter-timeout", "TIME", request.job.filter_timeout,
             parse_positive_duration,
             "Limit for output filters that outlast their rank (default: 60s)");
  add_option(command, "--stdin", "0|none", request.job.forwards_input,
             make_choice_parser<bool>({{"0", true}, {"none", false}}),
             "The rank that reads stdin (default: 0)");
  command.add_option("--report", request.report_path, "Write a JSON report")->type_name("FILE");
  command.add_option("--trace", request.trace_path, "Write the timeline in Chrome trace format")
      ->type_name("FILE");
}

class RunParser {
 public:
  explicit RunParser(const std::string& command_name)
      : command_("Run a program as a parallel job", command_name) {
    command_.set_version_flag("--version", "banyan " BANYAN_VERSION);
    add_program_options(command_, program_);
    add_job_options(command_, request_);
    command_
        .add_option("--configfile", config_path_, "File with one program and its options per line")
        ->type_name("FILE");
    command_.add_flag("--multi-prog", is_multi_program_,
                      "PROGRAM is a file with lines of RANKS PROGRAM");
    add_stream_options(command_, request_);
    add_placement_options(command_, request_);
    add_tree_options(command_, request_.tree);
    add_warm_launch_options(command_, request_);
    command_.footer(
        "The options are followed by [--] PROGRAM [ARGUMENT...].\n"
        "Without --, a colon starts the options of a further program.");
  }

  std::optional<RunRequest> parse_arguments(std::span<const std::string> arguments) {
    try {
      parse_segments(arguments);
      read_program_files();
    } catch (const CLI::Success& success) {
      command_.exit(success);
      return std::nullopt;
    }
    if (request_.job.programs.empty()) {
      throw UsageError("a program is required: {} [OPTIONS] [--] PROGRAM [ARGUMENT...]",
                       command_.get_name());
    }
    resolve_counts();
    request_.placement.nodes_per_host = request_.tree.nodes_per_host;
    request_.placement.can_queue_members = request_.tree_path.has_value();
    return std::move(request_);
  }

 private:
  void parse_segments(std::span<const std::string> arguments) {
    while (!arguments.empty()) {
      const bool is_first = segment_count_++ == 0;
      parse_options(take_options(command_, arguments), is_first);
      const bool is_verbatim = !arguments.empty() && arguments.front() == "--";
      const auto end = is_verbatim ? arguments.end() : std::ranges::find(arguments, ":");
      program_.arguments.assign(arguments.begin() + (is_verbatim ? 1 : 0), end);
      if (!program_.arguments.empty()) {
        request_.job.programs.push_back(program_);
      } else if (!is_first || end != arguments.end()) {
        throw UsageError(
            "program {} is missing after its options; use -- before a program that has ':' as an "
            "argument",
            request_.job.programs.size() + 1);
      }
      if (end == arguments.end()) return;
      arguments = {end + 1, arguments.end()};
      if (arguments.empty() && !config_path_) {
        throw UsageError(
            "no program follows the last ':'; use -- before a program that has it as an argument");
      }
    }
  }

  void parse_options(const Arguments& options, bool allows_job_options) {
    program_ = default_program_;
    CLI::App program_command;
    if (!allows_job_options) {
      add_program_options(program_command, program_);
      // Each of these options has one value.
      for (size_t index = 0; index < options.size(); index += 2) {
        if (program_command.get_option_no_throw(options[index]) != nullptr) continue;
        throw UsageError(
            "{} applies to the whole job; put it on the command line before the first program",
            options[index]);
      }
    }
    try {
      (allows_job_options ? command_ : program_command)
          .parse(Arguments(options.rbegin(), options.rend()));
    } catch (const CLI::Success&) {
      throw;
    } catch (const CLI::ParseError& error) {
      throw UsageError("{}; see --help", error.what());
    }
  }

  // The program options of the command line are the defaults of a file's programs, and -n is their
  // total.
  void read_program_files() {
    std::vector<ProgramRequest>& programs = request_.job.programs;
    if (!config_path_ && !is_multi_program_) return;
    if (config_path_ && (is_multi_program_ || !programs.empty())) {
      throw UsageError("--configfile excludes --multi-prog and a program on the command line");
    }
    request_.placement.rank_count = std::exchange(program_.rank_count, std::nullopt);
    default_program_ = program_;
    if (config_path_) {
      parse_lines(read_text_file(*config_path_), *config_path_,
                  [this](std::string_view line) { parse_segments(split_words(line)); });
      if (programs.empty()) throw UsageError("{} contains no program", *config_path_);
      return;
    }
    if (programs.size() != 1) {
      throw UsageError("--multi-prog requires one FILE in place of the program");
    }
    const Arguments& arguments = program_.arguments;
    programs = parse_multi_program_file(read_text_file(arguments[0]), arguments[0],
                                        std::span(arguments).subspan(1));
    for (ProgramRequest& program : programs) {
      program.environment = program_.environment;
      program.working_directory = program_.working_directory;
      program.cpus_per_rank = program_.cpus_per_rank;
    }
  }

  // The -n of a single program counts the ranks of all members; several programs describe one
  // member.
  void resolve_counts() {
    std::vector<ProgramRequest>& programs = request_.job.programs;
    PlacementRequest& placement = request_.placement;
    if (programs.size() == 1 && !config_path_ && !is_multi_program_) {
      placement.rank_count = std::exchange(programs.front().rank_count, std::nullopt);
      return;
    }
    for (ProgramRequest& program : programs) {
      if (!is_multi_program_ && !program.rank_count) program.rank_count = 1;
    }
    const auto member_size = count_program_ranks(programs);
    if (!member_size || placement.rank_count) return;
    const uint64_t rank_count = *member_size * placement.member_count;
    if (rank_count > kMaxRankCount) {
      throw UsageError("{} ranks exceed the limit of {}", rank_count, kMaxRankCount);
    }
    placement.rank_count = static_cast<uint32_t>(rank_count);
  }

  RunRequest request_;
  ProgramRequest program_;  // of the segment that is being parsed
  ProgramRequest default_program_;
  size_t segment_count_ = 0;
  std::optional<std::string> config_path_;
  bool is_multi_program_ = false;
  CLI::App command_;
};

}  // namespace

std::optional<RunRequest> parse_run_arguments(const std::string& command_name,
                                              std::span<const std::string> arguments) {
  return RunParser(command_name).parse_arguments(arguments);
}

}  // namespace banyan::cli
