#include "cli/parsing/command_options.hpp"

#include <csignal>

#include "cli/parsing/options.hpp"
#include "cli/queue/resume.hpp"
#include "cli/resident/job_list.hpp"
#include "cli/resident/node_commands.hpp"

namespace banyan::cli {
namespace {

void refuse_start_options(const CLI::App& run_command) {
  CLI::App tree_command;
  TreeRequest unused_request;
  add_tree_options(tree_command, unused_request);
  tree_command.add_option("--spare-nodes");
  for (const CLI::Option* option : tree_command.get_options()) {
    const std::string name = option->get_name();
    if (name == "--launch-timeout" || name == "--help" || run_command.count(name) == 0) continue;
    throw UsageError("{} does not apply to a running tree; give it to banyan start", name);
  }
}

}  // namespace

void add_warm_launch_options(CLI::App& command, RunRequest& request) {
  constexpr uint32_t kMaxRetryCount = 100;
  command.option_defaults()->group("Job queue");
  add_option(command, "--retries", "N", request.max_retry_count,
             make_count_parser(0, kMaxRetryCount),
             "Rerun a failed member up to N times, on other nodes if the tree has enough");
  command
      .add_option("--log", request.log_path, "Write the events of the jobs and nodes as JSON lines")
      ->type_name("FILE");
  command.option_defaults()->group("Resident tree");
  const auto set_tree_path = [&](const std::string& path) {
    refuse_start_options(command);
    request.tree_path = path;
  };
  CLI::Option* tree = add_action_option(command, "--tree", "FILE", set_tree_path,
                                        "Run on the tree that banyan start has started");
  command.add_flag("--detach", request.is_detached, "Print the job id, and return once it runs")
      ->needs(tree)
      ->excludes("--report", "--trace", "--log")
      ->option_text(" ");
  command
      .add_flag("--no-wait", request.returns_once_queued, "With --detach: return once it is queued")
      ->needs("--detach")
      ->option_text(" ");
  command.add_option("--job-name", request.job_name, "The name in banyan jobs and banyan log")
      ->type_name("NAME")
      ->needs(tree);
  const auto add_dependencies = [&](const std::string& text) {
    std::ranges::copy(parse_job_ids(text), std::back_inserter(request.dependency_ids));
    request.returns_once_queued = true;
  };
  add_action_option(
      command, "--after", "JOB,...", add_dependencies,
      "Start once these jobs have succeeded, and fail if one has not; implies --no-wait")
      ->take_all()
      ->needs(tree);
  add_option(command, "--priority", "N", request.priority, parse_priority,
             "Queued jobs with a higher priority start first (default: 0)")
      ->needs(tree);
}

TreeSubcommands::TreeSubcommands(CLI::App& application) : application_(application) {
  add_start_options(add_command("start", "Start a resident tree of daemons, for run --tree"));
  add_command("stop", "End a resident tree and its jobs")
      .add_flag("--keep-queue", keeps_queue_, "Keep the queued detached jobs, for start --resume");
  CLI::App& wait_command =
      add_command("wait", "Wait for detached jobs and return their exit status");
  wait_command.add_option("--report", report_path_, "Write the job's result as JSON")
      ->type_name("FILE");
  wait_command.add_flag("--any", waits_for_any_, "Wait for one of the jobs, and print its id");
  add_job_ids(wait_command)->required();
  CLI::App& kill_command = add_command("kill", "End or signal jobs of a resident tree");
  add_option(kill_command, "-s,--signal", "SIGNAL", signal_number_, parse_signal,
             "TERM (default), INT, QUIT and KILL end the job; any other is only sent");
  kill_command.add_option("--name", job_name_, "The unfinished jobs with this name")
      ->type_name("NAME");
  add_job_ids(kill_command);
  add_command("jobs", "List the queued, running and finished jobs")
      .add_flag("--json", is_json_, "Print JSON");
  CLI::App& log_command = add_command(
      "log", "Print the events of a resident tree, also after its end", /*requires_tree=*/false);
  log_command.add_flag("--json", is_json_, "Print JSON lines");
  log_command.add_flag("-f,--follow", follows_log_,
                       "Also print new events, until the tree has ended");
  log_command.add_option("FILE", log_path_, "The file of run --log")->excludes("--tree");
  add_node_commands();
  add_command("status", "Show nodes, jobs and open fences (default: all of yours on this machine)",
              /*requires_tree=*/false)
      .add_flag("--json", is_json_, "Print JSON");
  CLI::App& status_command = *application_.get_subcommand("status");
  status_command.add_flag("--ranks", status_detail_.has_ranks,
                          "Show each rank's host, process id and state");
  status_command.add_flag("--stacks", status_detail_.has_stacks,
                          "Group the ranks by their stack traces");
}

CLI::App& TreeSubcommands::add_command(const std::string& name, const std::string& description,
                                       bool requires_tree) {
  CLI::App& command = *application_.add_subcommand(name, description);
  command.add_option("--tree", tree_path_, "The tree file")
      ->type_name("FILE")
      ->required(requires_tree);
  return command;
}

void TreeSubcommands::add_start_options(CLI::App& command) {
  add_option(command, "--ppn", "N", start_.slots_per_node, make_count_parser(1, kMaxRanksPerNode),
             "Slots per node (default: the hosts' slot counts, or no limit)");
  add_option(command, "--spare-nodes", "K", start_.spare_node_count,
             make_count_parser(0, kMaxNodeCount),
             "The last K nodes replace those that fail to launch, or die later");
  command.add_flag("--resume", resumes_queue_,
                   "Continue the detached jobs of the file's previous tree");
  command
      .add_flag("--assume-ended", assumes_ended_,
                "With --resume: that tree's silent hosts are switched off")
      ->needs("--resume");
  add_tree_options(command, start_.tree);
}

void TreeSubcommands::add_node_commands() {
  CLI::App& nodes = *application_.add_subcommand("nodes", "Manage the nodes of a resident tree");
  nodes.require_subcommand(1);
  CLI::App& add = *nodes.add_subcommand("add", "Start nodes on repaired or new hosts");
  add.add_option("--tree", tree_path_, "The tree file")->type_name("FILE")->required();
  add_option(add, "HOSTS", "LIST", added_nodes_.hosts, read_host_list_or_file,
             "A host list, or a host file's path");
  add_option(add, "--local-nodes", "N", added_nodes_.local_node_count,
             make_count_parser(1, kMaxNodeCount), "Further nodes of a tree on this machine");
  add_option(
      add, "--ppn", "N", added_nodes_.slots_per_node, make_count_parser(1, kMaxRanksPerNode),
      "Slots per node (default: the host's count, or else its or the first node's last one)");
  add_option(add, "--launch-timeout", "TIME", added_nodes_.launch_timeout, parse_positive_duration,
             "Limit for the daemons' start (default: 30s)");
  const auto parse_nodes = [](const std::string& text) {
    return IndexSet::from_ranges(parse_index_ranges(text, kNodeIndexLimit - 1));
  };
  for (CLI::App* command : {nodes.add_subcommand("drain", "Place no further job on these hosts"),
                            nodes.add_subcommand("resume", "Place jobs on these hosts again")}) {
    command->add_option("--tree", tree_path_, "The tree file")->type_name("FILE")->required();
    add_option(*command, "HOSTS", "LIST", hosts_, read_excluded_hosts,
               "A host list, or a host file's path");
    add_option(*command, "--node-indexes", "LIST", node_indexes_, parse_nodes,
               "Nodes as status numbers them, such as 3,7-9");
  }
}

CLI::Option* TreeSubcommands::add_job_ids(CLI::App& command) {
  const auto add_job_id = [this](const std::string& text) {
    job_ids_.push_back(parse_integer(text, 1, UINT64_MAX));
  };
  return add_action_option(command, "JOB", "ID", add_job_id, "Job ids, from run --detach or status")
      ->expected(1, -1)
      ->allow_extra_args();
}

std::optional<int> TreeSubcommands::execute_parsed_command(const EntryPoints& entry_points) {
  if (application_.got_subcommand("status")) {
    return execute_status_command(tree_path_, status_detail_, is_json_);
  }
  if (application_.got_subcommand("log")) {
    return execute_log_command(tree_path_, log_path_, is_json_, follows_log_);
  }
  if (!tree_path_) return std::nullopt;
  if (application_.got_subcommand("jobs")) return execute_jobs_command(*tree_path_, is_json_);
  if (const CLI::App& nodes = *application_.get_subcommand("nodes"); nodes.parsed()) {
    if (nodes.got_subcommand("add")) return execute_add_nodes_command(*tree_path_, added_nodes_);
    return execute_drain_command(*tree_path_, hosts_, node_indexes_, nodes.got_subcommand("drain"));
  }
  if (application_.got_subcommand("stop")) return execute_stop_command(*tree_path_, keeps_queue_);
  if (application_.got_subcommand("wait")) {
    return execute_wait_command(*tree_path_, job_ids_, report_path_, waits_for_any_);
  }
  if (application_.got_subcommand("kill")) {
    return execute_kill_command(*tree_path_, job_ids_, job_name_, signal_number_);
  }
  if (!resumes_queue_) return execute_start_command(*tree_path_, start_, entry_points);
  return execute_start_command(*tree_path_, start_, entry_points, [this](const std::string& path) {
    return load_resumed_queue(path, assumes_ended_);
  });
}

}  // namespace banyan::cli
