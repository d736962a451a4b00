#include "cli/parsing/options.hpp"

#include "core/base/types.hpp"
#include "spawn/key_file.hpp"

namespace banyan::cli {
namespace {

void add_host_options(CLI::App& command, TreeRequest& tree) {
  command.option_defaults()->group("Nodes");
  const auto parse_node_count = make_count_parser(1, kMaxNodeCount);
  auto* hosts = add_option(command, "--hosts", "LIST", tree.hosts, read_host_list_or_file,
                           "Hosts, such as node[001-100],gpu7:4 (default: the allocation)");
  auto* host_file = add_option(command, "--hostfile", "FILE", tree.hosts, read_host_file,
                               "File with one host or one slot per line");
  auto* nodes_per_host = add_option(command, "--nodes-per-host", "K", tree.nodes_per_host,
                                    parse_node_count, "Separate daemon nodes on each host");
  auto* local_nodes = add_option(command, "--local-nodes", "N", tree.nodes_per_host,
                                 parse_node_count, "Daemon nodes on this machine, on loopback");
  local_nodes->each([&tree](const std::string&) { tree.has_local_nodes = true; });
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
  add_option(command, "--spawn", "METHOD", tree.spawn_method,
             make_choice_parser<wire::SpawnMethod>(
                 {{"local", Local}, {"ssh", Ssh}, {"agent", Agent}, {"slurm", Slurm}}),
             "local, ssh, agent or slurm (default: by the hosts)");
  add_option(command, "--ssh-command", "CMD", tree.ssh_command, parse_command,
             "The ssh client and its options (default: ssh)");
  add_option(command, "--agent-port", "PORT", tree.agent_port, parse_port, "The agents' port");
  add_option(command, "--key-file", "FILE", tree.agent_key, spawn::read_key_file,
             "The agents' key");
  add_option(command, "--spawn-delay", "TIME", tree.spawn_delay, parse_duration,
             "Emulated cost of one spawn, such as 50ms");
  add_option(command, "--spawn-faults", "R,H,S,TIME", tree.spawn_faults, parse_spawn_faults,
             "Emulate R refusing nodes, H hung ones, and S up to TIME late");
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

}  // namespace

CLI::Option* add_action_option(CLI::App& command, const std::string& name,
                               const std::string& value_name,
                               std::function<void(const std::string&)> apply,
                               const std::string& description) {
  const auto apply_all = [name, apply = std::move(apply)](const CLI::results_t& values) {
    try {
      std::ranges::for_each(values, apply);
    } catch (const std::runtime_error& error) {
      throw UsageError("{}: {}", name, error.what());
    }
    return true;
  };
  return command.add_option(name, CLI::callback_t(apply_all), description)->type_name(value_name);
}

void add_tree_options(CLI::App& command, TreeRequest& tree) {
  add_host_options(command, tree);
  add_spawn_options(command, tree);
  add_network_options(command, tree);
}

}  // namespace banyan::cli
