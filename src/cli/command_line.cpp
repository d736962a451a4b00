// Declares the subcommands and their options. The only file that includes CLI11.
#include "cli/command_line.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <ranges>

#include "cli/resident/commands.hpp"
#include "cli/run_command.hpp"
#include "cli/usage_error.hpp"
#include "cli/value_parsers.hpp"
#include "core/base/types.hpp"
#include "spawn/agent.hpp"

namespace banyan::cli {
namespace {

using Arguments = std::vector<std::string>;

// Adds an option that sets `target` to parse(text). A parser's error is reported with the option.
template <typename Target, typename Parser>
CLI::Option* add_option(CLI::App& command, const std::string& name, const std::string& value_name,
                        Target& target, const Parser& parse, const std::string& description) {
  const auto assign = [name, &target, parser = parse](const std::string& text) {
    try {
      target = parser(text);
    } catch (const std::runtime_error& error) {
      throw UsageError("{}: {}", name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, assign, description)->type_name(value_name);
}

auto make_count_parser(uint32_t minimum, uint32_t maximum) {
  return [=](std::string_view text) {
    return static_cast<uint32_t>(parse_integer(text, minimum, maximum));
  };
}

template <typename Value>
auto make_choice_parser(std::map<std::string_view, Value> choices) {
  return [choices = std::move(choices)](std::string_view text) {
    if (!choices.contains(text)) {
      throw UsageError("{:?} is not one of {}", text, fmt::join(std::views::keys(choices), ", "));
    }
    return choices.at(text);
  };
}

void add_host_options(CLI::App& command, TreeRequest& tree) {
  command.option_defaults()->group("Nodes");
  const auto parse_node_count = make_count_parser(1, kMaxNodeCount);
  auto* hosts = add_option(command, "--hosts", "LIST", tree.hosts, parse_host_list,
                           "Hosts, such as node[001-100],gpu7:4 (default: this machine)");
  auto* host_file = add_option(command, "--hostfile", "FILE", tree.hosts, read_host_file,
                               "File with one host or one slot per line");
  auto* nodes_per_host = add_option(command, "--nodes-per-host", "K", tree.nodes_per_host,
                                    parse_node_count, "Separate daemon nodes on each host");
  auto* local_nodes = add_option(command, "--local-nodes", "N", tree.nodes_per_host,
                                 parse_node_count, "Daemon nodes on this machine, on loopback");
  hosts->excludes(host_file);
  local_nodes->excludes(hosts, host_file, nodes_per_host);
  // Keeps the lists of exclusions out of the help text.
  for (auto* option : {hosts, host_file, nodes_per_host, local_nodes}) {
    option->option_text(option->get_type_name());
  }
}

void add_spawn_options(CLI::App& command, TreeRequest& tree) {
  using enum wire::SpawnMethod;
  command.option_defaults()->group("Starting daemons");
  add_option(
      command, "--spawn", "METHOD", tree.spawn_method,
      make_choice_parser<wire::SpawnMethod>({{"local", Local}, {"ssh", Ssh}, {"agent", Agent}}),
      "local, ssh or agent (default: ssh for remote hosts)");
  add_option(command, "--ssh-command", "CMD", tree.ssh_command, parse_command,
             "The ssh client and its options (default: ssh)");
  add_option(command, "--agent-port", "PORT", tree.agent_port, parse_port, "The agents' port");
  add_option(command, "--key-file", "FILE", tree.agent_key, spawn::read_key_file,
             "The agents' key");
  add_option(command, "--spawn-delay", "TIME", tree.spawn_delay, parse_duration,
             "Emulated cost of one spawn, such as 50ms");
  add_option(command, "--spawn-concurrency", "N", tree.spawn_concurrency,
             make_count_parser(1, kMaxNodeCount), "Spawns in flight per parent");
  add_option(command, "--launch-timeout", "TIME", tree.launch_timeout, parse_positive_duration,
             "Limit until every rank has started (default: 30s)");
}

void add_network_options(CLI::App& command, TreeRequest& tree) {
  command.option_defaults()->group("Network");
  add_option(command, "--radix", "N", tree.radix, make_count_parser(2, kMaxNodeCount),
             fmt::format("Radix of the control tree (default: {})", tree.radix));
  add_option(command, "--port-range", "A-B", tree.port_range, parse_port_range,
             "Ports that daemons may listen on (default: any)");
  command.add_option("--interface", tree.interface, "Interface that daemons listen on")
      ->type_name("NAME|CIDR");
}

void add_job_options(CLI::App& command, RunRequest& request) {
  using enum wire::FailurePolicy;
  command.option_defaults()->group("Job");
  add_option(command, "-n", "N", request.rank_count,
             make_count_parser(1, kMaxNodeCount * kMaxRanksPerNode),
             "Total number of ranks (default: one per slot)");
  add_option(command, "--ppn", "N", request.ranks_per_node, make_count_parser(1, kMaxRanksPerNode),
             "Ranks per node; overrides the hosts' slot counts");
  add_option(command, "--time-limit", "TIME", request.job.time_limit, parse_positive_duration,
             "Limit on the whole job, such as 90s or 01:30:00");
  add_option(command, "--fence-data", "MODE", request.job.fence_data,
             make_choice_parser<wire::FenceData>(
                 {{"collect", wire::FenceData::Collect}, {"stream", wire::FenceData::Stream}}),
             "collect (default), or stream values after the fence");
  add_option(command, "--store-limit", "SIZE", request.job.store_limit_bytes, parse_size,
             "Limit on each node's key-value store, such as 4G");
  add_option(command, "--on-failure", "POLICY", request.job.failure_policy,
             make_choice_parser<wire::FailurePolicy>(
                 {{"auto", Auto}, {"continue", Continue}, {"abort", Abort}}),
             "After a rank's death: auto (default), continue or abort");
  command.add_flag("-l,--label", request.has_labels, "Prefix each output line with its rank");
  command.add_option("--report", request.report_path, "Write a JSON report")->type_name("FILE");
}

CLI::App* add_run_command(CLI::App& application, RunRequest& request) {
  CLI::App* command = application.add_subcommand("run", "Run a program as a parallel job");
  add_job_options(*command, request);
  add_host_options(*command, request.tree);
  add_spawn_options(*command, request.tree);
  add_network_options(*command, request.tree);
  auto* tree =
      command->add_option("--tree", request.tree_path, "Run on a resident tree")->type_name("FILE");
  command->add_flag("--detach", request.is_detached, "Print the job id and return")->needs(tree);
  command->footer("The options are followed by [--] PROGRAM [ARGUMENT...].");
  return command;
}

CLI::App* add_agent_command(CLI::App& application, spawn::AgentOptions& options) {
  CLI::App* command =
      application.add_subcommand("agent", "Start daemons on this host for holders of a key");
  add_option(*command, "--port", "PORT", options.port, parse_port, "Port to listen on")->required();
  command->add_option("--key-file", options.key_file, "The key, readable only by its owner")
      ->type_name("FILE")
      ->required();
  command->add_option("--interface", options.interface, "Interface to listen on (default: all)")
      ->type_name("NAME|CIDR");
  return command;
}

// Removes the program and its arguments from `arguments`, which start with the name of `command`.
// CLI11 must not see them: it would interpret options, subcommand names and "[a,b]".
Arguments extract_program(const CLI::App& command, Arguments& arguments) {
  auto position = arguments.begin() + 1;
  while (position != arguments.end() && position->starts_with('-') && *position != "--") {
    const CLI::Option* option = command.get_option_no_throw(*position++);
    const bool has_value = option != nullptr && option->get_items_expected_min() > 0;
    if (has_value && position != arguments.end()) ++position;
  }
  const bool has_separator = position != arguments.end() && *position == "--";
  Arguments program(position + (has_separator ? 1 : 0), arguments.end());
  arguments.erase(position, arguments.end());
  return program;
}

int run_subcommand(Arguments arguments, const EntryPoints& entry_points) {
  RunRequest run_request;
  spawn::AgentOptions agent_options;
  CLI::App application("Launches parallel jobs along a tree of daemons.", "banyan");
  application.set_version_flag("--version", "banyan " BANYAN_VERSION);
  application.require_subcommand(0, 1);
  const CLI::App* run_command = add_run_command(application, run_request);
  const CLI::App* agent_command = add_agent_command(application, agent_options);

  StartRequest start;
  std::vector<JobId> job_ids;
  bool is_json = false;
  for (const std::string name : {"start", "stop", "wait", "kill", "status"}) {
    CLI::App& command = *application.add_subcommand(name);
    command.add_option("--tree", start.tree_path, "The tree file")->required(name != "status");
    if (name == "wait" || name == "kill") command.add_option("JOB", job_ids)->required();
    if (name == "status") command.add_flag("--json", is_json);
    if (name != "start") continue;
    add_option(command, "--ppn", "N", start.slots_per_node, make_count_parser(1, kMaxRanksPerNode),
               "Slots per node");
    add_host_options(command, start.tree);
    add_spawn_options(command, start.tree);
    add_network_options(command, start.tree);
  }

  if (!arguments.empty() && arguments.front() == run_command->get_name()) {
    run_request.job.arguments = extract_program(*run_command, arguments);
  }
  try {
    application.parse(Arguments(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::Success& request) {
    return application.exit(request);
  } catch (const CLI::ParseError& error) {
    throw UsageError("{}; see --help", error.what());
  }

  if (application.got_subcommand("start")) return execute_start_command(start, entry_points);
  if (application.got_subcommand("stop")) return execute_stop_command(start.tree_path);
  if (application.got_subcommand("wait")) return execute_wait_command(start.tree_path, job_ids);
  if (application.got_subcommand("kill")) return execute_kill_command(start.tree_path, job_ids);
  if (application.got_subcommand("status")) {
    return execute_status_command(
        start.tree_path.empty() ? std::nullopt : std::optional(start.tree_path), is_json);
  }
  if (agent_command->parsed()) return spawn::run_agent(agent_options);
  if (!run_command->parsed()) throw UsageError("a subcommand is required; see --help");
  if (run_request.job.arguments.empty()) {
    throw UsageError("a program is required: banyan run [OPTIONS] [--] PROGRAM [ARGUMENT...]");
  }
  return execute_run_command(run_request, entry_points);
}

// Keeps sockets and files from taking the number of a standard stream that the caller has closed.
void open_standard_streams() {
  os::FileDescriptor descriptor(::open("/dev/null", O_RDWR));
  while (descriptor && descriptor.get() <= STDERR_FILENO) {
    descriptor = os::FileDescriptor(::dup(descriptor.release()));
  }
}

}  // namespace

int run_command_line(int argument_count, char** arguments, const EntryPoints& entry_points) {
  open_standard_streams();
  try {
    return run_subcommand({arguments + 1, arguments + argument_count}, entry_points);
  } catch (const UsageError& error) {
    fmt::print(stderr, "banyan: {}\n", error.what());
    return kUsageErrorStatus;
  } catch (const std::exception& error) {
    fmt::print(stderr, "banyan: {}\n", error.what());
    return kLaunchFailureStatus;
  }
}

}  // namespace banyan::cli
