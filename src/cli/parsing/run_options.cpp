#include "cli/parsing/run_options.hpp"
#include "cli/inherited/inherited_settings.hpp"

#include "cli/parsing/command_options.hpp"
#include "cli/parsing/default_options.hpp"
#include "cli/parsing/placement_options.hpp"
#include "cli/parsing/program_counts.hpp"
#include "cli/parsing/program_options.hpp"
#include "cli/parsing/step_options.hpp"
#include "cli/text/member_placeholder.hpp"
#include "cli/text/output_keywords.hpp"
#include "cli/text/text_file.hpp"

namespace banyan::cli {
namespace {

// Returns whether ranks form one MPI world. srun's pmi2 plugin also serves PMI-1, which MPICH and
// Intel MPI use.
bool parse_mpi_type(const std::string& text) {
  if (text != "none" && text != "pmi2" && text != "pmix" && !text.starts_with("pmix_v")) {
    throw UsageError("{:?} is not none, pmix or pmi2; omit it: ranks are offered PMI-1 and PMIx",
                     text);
  }
  return text != "none";
}

void add_job_options(CLI::App& command, RunRequest& request) {
  using enum wire::FailurePolicy;
  JobRequest& job = request.job;
  command.option_defaults()->group("Job");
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
  add_option(command, "--attempt-time-limit", "TIME", job.attempt_time_limit,
             parse_positive_duration,
             "Limit on each attempt of a member, from its start; --retries applies");
  add_option(command, "--signal", "SIGNAL[@TIME]", job.warning_signal, parse_warning_signal,
             "Send the ranks a signal that long before a time limit (default: 60s)");
  add_option(command, "--kill-timeout", "TIME", job.kill_timeout, parse_duration,
             "From the signal that ends a job to SIGKILL (default: 5s, or Slurm's KillWait)");
  add_option(command, "--fence-data", "MODE", job.fence_data,
             make_choice_parser<wire::FenceData>({{"auto", wire::FenceData::Auto},
                                                  {"collect", wire::FenceData::Collect},
                                                  {"stream", wire::FenceData::Stream}}),
             "auto (default), collect every value on every node, or stream a table of any size");
  add_option(command, "--pmix-client", "CLIENT", job.pmix_client,
             make_choice_parser<wire::PmixClient>(
                 {{"auto", wire::PmixClient::Auto}, {"system", wire::PmixClient::System}}),
             "auto (default): banyan's own where it is tested; system: that of the ranks' libpmix");
  add_option(command, "--framework", "NAME", job.framework,
             make_choice_parser<wire::Framework>(
                 {{"torch", wire::Framework::Torch}, {"jax", wire::Framework::Jax}}),
             "torch or jax: set the variables of its rendezvous, with a free port for each job");
  add_option(command, "--store-limit", "SIZE", job.store_limit_bytes, parse_size,
             "Limit on each node's key-value store, such as 4G");
  command.add_flag("--broadcast", job.broadcasts_programs,
                   "Send the program and its non-system shared libraries to every node");
  add_option(
      command, "--on-failure", "POLICY", job.failure_policy,
      make_choice_parser<wire::FailurePolicy>(
          {{"auto", Auto}, {"continue", Continue}, {"tolerate", Tolerate}, {"abort", Abort}}),
      "After a rank's death: auto (default), continue, tolerate (and succeed) or abort");
  add_option(command, "--with-ft", "ulfm|no", job.uses_ulfm,
             make_choice_parser<bool>({{"ulfm", true},
                                       {"mpi", true},
                                       {"yes", true},
                                       {"true", true},
                                       {"no", false},
                                       {"false", false}}),
             "ulfm: Open MPI's fault tolerance, and by default --on-failure tolerate");
  command.add_flag("--kill-on-bad-exit")
      ->description("--on-failure abort, or with =0 --on-failure continue");
  add_option(command, "--mpi", "TYPE", job.has_mpi_world, parse_mpi_type,
             "none: each rank is an MPI world of its own; pmix and pmi2 mean the default");
  command
      .add_option("--task-prolog", job.task_prolog,
                  "Program that sets each rank's variables, as in srun")
      ->type_name("PROGRAM");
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
             "Wait for descendants that hold a rank's output (default: 60s)");
  if (command.get_name() == "srun.banyan") request.job.input_ranks = InputRanks::kAll;
  add_option(
      command, "--stdin", "0|all|none", request.job.input_ranks,
      make_choice_parser<InputRanks>(
          {{"0", InputRanks::kFirst}, {"all", InputRanks::kAll}, {"none", InputRanks::kNone}}),
      "The ranks that read stdin (default: 0, and all for srun.banyan)");
  command.add_option("--report", request.report_path, "Write a JSON report")->type_name("FILE");
  command.add_option("--trace", request.trace_path, "Write the timeline in Chrome trace format")
      ->type_name("FILE");
}

bool has_option(const Options& options, std::string_view name) {
  return std::ranges::count(options, name, &Option::name) != 0;
}

// A placeholder that nothing expands would make all runs share a directory, a file or a seed.
void check_member_placeholders(const RunRequest& request, bool has_verbatim_arguments) {
  const auto check_texts = [](const Arguments& texts, std::string_view advice) {
    const auto text = std::ranges::find_if(texts, has_member_placeholder);
    if (text != texts.end()) throw UsageError("{:?} contains {{member}}, {}", *text, advice);
  };
  check_texts({request.report_path.value_or(""), request.trace_path.value_or("")},
              "but --report and --trace write one file for all members");
  const JobRequest& job = request.job;
  if (job.is_ensemble) return;
  constexpr std::string_view kAdvice = "which requires --members";
  check_texts({job.working_directory, job.stdout_pattern, job.stderr_pattern}, kAdvice);
  check_texts(job.environment, kAdvice);
  for (const ProgramRequest& program : job.programs) {
    check_texts({program.working_directory}, kAdvice);
    check_texts(program.environment, kAdvice);
    if (has_verbatim_arguments) continue;
    check_texts(program.arguments,
                "which requires --members; put -- before the program to pass it unchanged");
  }
}

// An inherited --signal needs no limit: it may be meant for the allocation's.
void check_warning_signal(const JobRequest& job, bool is_explicit) {
  if (!job.warning_signal) return;
  if (is_explicit && job.time_limit == Duration() && job.attempt_time_limit == Duration()) {
    throw UsageError("--signal requires --time-limit or --attempt-time-limit");
  }
  for (const auto& [name, limit] : {std::pair{"--time-limit", job.time_limit},
                                    std::pair{"--attempt-time-limit", job.attempt_time_limit}}) {
    if (limit == Duration() || job.warning_signal->lead_time < limit) continue;
    const auto to_seconds = [](Duration time) {
      return std::chrono::duration<double>(time).count();
    };
    throw UsageError("the time of --signal, {} s, must be shorter than {}, which is {} s",
                     to_seconds(job.warning_signal->lead_time), name, to_seconds(limit));
  }
}

class RunParser {
 public:
  explicit RunParser(const std::string& command_name)
      : command_("Run a program as a parallel job", command_name) {
    command_.set_version_flag("--version", "banyan " BANYAN_VERSION);
    add_program_options(command_, program_);
    add_job_options(command_, request_);
    add_action_option(
        command_, "--export", "LIST",
        [this](const std::string& text) {
          request_.job.inherits_environment = add_exported_variables(text, exported_variables_);
        },
        "ALL (default) or NONE, and NAME[=VALUE] entries");
    command_
        .add_option("--configfile", config_path_, "File with one program and its options per line")
        ->type_name("FILE");
    command_.add_option("--app", config_path_, "The same, in the syntax of Open MPI")
        ->type_name("FILE")
        ->excludes("--configfile");
    command_.add_flag("--multi-prog", is_multi_program_,
                      "PROGRAM is a file with lines of RANKS PROGRAM");
    add_stream_options(command_, request_);
    add_placement_options(command_, request_);
    add_reserve_option(command_, request_.job);
    add_tree_options(command_, request_.tree);
    add_warm_launch_options(command_, request_);
    command_.footer(
        "The options are followed by [--] PROGRAM [ARGUMENT...].\n"
        "Without --, a colon starts the options of a further program.");
  }

  std::optional<RunRequest> parse_arguments(std::span<const std::string> arguments) {
    try {
      parse_segments(split_segments(command_, arguments, /*is_file_line=*/false));
    } catch (const CLI::Success& success) {
      command_.exit(success);
      return std::nullopt;
    }
    if (request_.job.programs.empty()) {
      throw UsageError("a program is required: {} [OPTIONS] [--] PROGRAM [ARGUMENT...]",
                       command_.get_name());
    }
    request_.job.is_queued = request_.tree_path.has_value();
    apply_reserved_slot_count(request_);
    apply_gpu_options(request_.job);
    if (request_.job.uses_ulfm) enable_ulfm();
    apply_inherited_settings(command_, request_);
    apply_exported_variables();
    check_warning_signal(request_.job, has_option(job_options_, "--signal"));
    check_member_placeholders(request_, has_verbatim_arguments_);
    if (request_.job.framework == wire::Framework::Jax && !request_.job.has_mpi_world) {
      throw UsageError("--framework jax needs the variables of one MPI world; add --mpi pmix");
    }
    if (command_.get_name() == "srun.banyan") {
      request_.job.exported_ranks_per_node = request_.placement.ranks_per_node;
    }
    request_.has_program_file = config_path_ || is_multi_program_;
    request_.placement.nodes_per_host = request_.tree.nodes_per_host;
    request_.placement.can_queue_members = request_.tree_path.has_value();
    // The size of a job on a resident tree depends on the tree.
    if (HostList no_hosts; !request_.tree_path) resolve_job_size(request_, no_hosts);
    return std::move(request_);
  }

 private:
  void parse_segments(const std::vector<Segment>& segments) {
    const Segment& first = segments.front();
    const auto later_segments = std::span(segments).subspan(1);
    job_options_ = first.options;
    const Options first_placement = take_first_placement(later_segments);
    for (const Segment& segment : later_segments) add_global_variables(segment);
    const std::string config_text = read_config_file();
    apply_step_options(command_, job_options_, request_);
    add_default_options(command_, job_options_);
    parse_options(command_, job_options_);
    has_verbatim_arguments_ = first.is_verbatim;
    if (config_path_ && (is_multi_program_ || !first.arguments.empty())) {
      throw UsageError(
          "--configfile and --app exclude --multi-prog and a program on the command line");
    }
    if (config_path_ || is_multi_program_) {
      // The program options of the command line are the defaults of a file's programs.
      request_.placement.rank_count = std::exchange(program_.rank_count, std::nullopt);
      config_path_ ? add_config_programs(config_text) : add_multi_programs(segments);
    } else if (!first.arguments.empty()) {
      add_program({first_placement, first.arguments}, program_);
      for (const Segment& segment : later_segments) add_program(segment, {});
    }
  }

  // The placement options before the first program apply to the job, unless a later program has its
  // own, or they select hosts from a host file. Then this returns them, and the job keeps only
  // those that can be defaults.
  Options take_first_placement(std::span<const Segment> later_segments) {
    const auto is_own_placement = [this](const Option& option) {
      const bool is_order = option.name == "--distribution" || option.name == "--map-by";
      return is_placement_option(option) &&
             (!is_order || std::ranges::count(job_options_, option) == 0);
    };
    const bool selects_hosts =
        has_option(job_options_, "--hosts") && has_option(job_options_, "--hostfile");
    if (std::ranges::none_of(later_segments, [&](const Segment& segment) {
          return selects_hosts || std::ranges::any_of(segment.options, is_own_placement);
        })) {
      return {};
    }
    Options placement;
    std::ranges::copy_if(job_options_, std::back_inserter(placement), [](const Option& option) {
      return is_placement_option(option) && option.name != "--hostfile";
    });
    std::erase_if(job_options_, [](const Option& option) {
      return option.name == "--hosts" || option.name == "--nodes";
    });
    return placement;
  }

  void add_global_variables(const Segment& segment) {
    std::ranges::copy_if(segment.options, std::back_inserter(job_options_),
                         [](const Option& option) { return option.name == "--genv"; });
  }

  // Returns the content of the --configfile, if any. Its first line may have options of the job,
  // and needs no program.
  std::string read_config_file() {
    const auto option = std::ranges::find_if(job_options_, [](const Option& candidate) {
      return candidate.name == "--configfile" || candidate.name == "--app";
    });
    if (option == job_options_.end()) return "";
    const std::string path = option->value.value_or("");
    if (option->name == "--app") config_syntax_ = WordSyntax::kAppFile;
    std::string text = read_text_file(path);
    bool is_first = true;
    parse_word_lines(text, path, config_syntax_, [&](const Arguments& words) {
      for (const Segment& segment : split_segments(command_, words, /*is_file_line=*/true)) {
        if (segment.arguments.empty() && (!is_first || has_option(segment.options, "-n"))) {
          throw UsageError("a program is missing after the options");
        }
        if (!std::exchange(is_first, false)) {
          add_global_variables(segment);
          continue;
        }
        for (const Option& line_option : segment.options) {
          if ((segment.arguments.empty() || !is_program_option(line_option)) &&
              std::ranges::count(job_options_, line_option) == 0) {
            job_options_.push_back(line_option);
          }
        }
      }
    });
    return text;
  }

  void add_config_programs(std::string_view text) {
    const std::string path = config_path_.value_or("");
    parse_word_lines(text, path, config_syntax_, [this](const Arguments& words) {
      for (const Segment& segment : split_segments(command_, words, /*is_file_line=*/true)) {
        if (!segment.arguments.empty()) add_program(segment, program_);
      }
    });
    if (request_.job.programs.empty()) throw UsageError("{} contains no program", path);
  }

  void add_multi_programs(const std::vector<Segment>& segments) {
    const Arguments& arguments = segments.front().arguments;
    if (segments.size() != 1 || arguments.empty()) {
      throw UsageError("--multi-prog requires one FILE in place of the program");
    }
    request_.job.programs = parse_multi_program_file(read_text_file(arguments[0]), arguments[0],
                                                     std::span(arguments).subspan(1));
    for (ProgramRequest& program : request_.job.programs) {
      program.environment = program_.environment;
      program.working_directory = program_.working_directory;
      program.cpus_per_rank = program_.cpus_per_rank;
    }
  }

  // An option of the job may be repeated with the same value.
  void add_program(const Segment& segment, ProgramRequest program) {
    for (const Option& option : segment.options) {
      if (is_program_option(option) || std::ranges::count(job_options_, option) != 0) continue;
      throw UsageError(
          "{} applies to the whole job; put it on the command line before the first program",
          option.name);
    }
    if (!segment.options.empty()) apply_program_options(segment.options, request_, program);
    program.arguments = segment.arguments;
    has_verbatim_arguments_ |= segment.is_verbatim;
    request_.job.programs.push_back(std::move(program));
  }

  void enable_ulfm() {
    JobRequest& job = request_.job;
    job.environment.insert(job.environment.begin(), "OMPI_MCA_mpi_ft_enable=1");
    if (!has_option(job_options_, "--on-failure")) {
      job.failure_policy = wire::FailurePolicy::Tolerate;
    }
  }

  // As in srun, the first --export also applies to the later programs that have none.
  void apply_exported_variables() {
    const auto prepend_to = [this](std::vector<std::string>& environment) {
      environment.insert(environment.begin(), exported_variables_.begin(),
                         exported_variables_.end());
    };
    if (std::ranges::none_of(request_.job.programs, &ProgramRequest::has_export_list)) {
      prepend_to(request_.job.environment);
      return;
    }
    for (ProgramRequest& program : request_.job.programs) {
      if (!program.has_export_list) prepend_to(program.environment);
    }
  }

  RunRequest request_;
  Options job_options_;
  ProgramRequest program_;  // the program options among job_options_
  std::vector<std::string> exported_variables_;
  bool has_verbatim_arguments_ = false;
  std::optional<std::string> config_path_;
  WordSyntax config_syntax_ = WordSyntax::kConfigFile;
  bool is_multi_program_ = false;
  CLI::App command_;
};

}  // namespace

std::optional<RunRequest> parse_run_arguments(const std::string& command_name,
                                              std::span<const std::string> arguments) {
  auto request = RunParser(command_name).parse_arguments(arguments);
  if (request) request->is_mpiexec = command_name.starts_with("mpi");
  return request;
}

}  // namespace banyan::cli
