#include "cli/resident/node_commands.hpp"

#include "cli/resident/tree_client.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/host_ranges.hpp"
#include "core/join/host_index.hpp"
#include "wire/job_end.hpp"

namespace banyan::cli {

std::vector<std::string> list_host_names(const HostList& hosts) {
  std::vector<std::string> names;
  std::ranges::transform(hosts, std::back_inserter(names), &Host::name);
  return names;
}

IndexSet find_host_nodes(const wire::TreeDescriptionT& tree, std::span<const std::string> hosts) {
  return hosts.empty() ? IndexSet() : HostIndex(tree.hosts).find_nodes(hosts);
}

int execute_drain_command(const std::string& tree_path, const HostList& hosts, IndexSet nodes,
                          bool is_drained) {
  if (hosts.empty() && nodes.empty()) throw UsageError("give HOSTS or --node-indexes");
  TreeClient tree(tree_path);
  const wire::TreeDescriptionT& description = tree.get_description();
  if (const auto node = nodes.find_next(description.hosts.size())) {
    throw UsageError("--node-indexes has {}, but the tree has the nodes 0 to {}", *node,
                     description.hosts.size() - 1);
  }
  const HostIndex host_index(description.hosts);
  for (const Host& host : hosts) {
    if (host.is_alias) continue;
    const IndexSet host_nodes =
        host_index.find_nodes(list_host_names(set_host_aliases({host}, description.launch_host)));
    if (host_nodes.empty()) {
      throw UsageError("the tree has no node on the host {}", host.name);
    }
    nodes |= host_nodes;
  }
  tree.commit_requests(
      {make_frame(wire::DrainNodesT{.nodes = nodes.to_wire(), .is_drained = is_drained})});
  if (is_drained) return 0;
  // The commit may have waited for a silent node's death, which only a new link tells.
  const IndexSet dead_nodes =
      (nodes & IndexSet::from_wire(TreeClient(tree_path).get_description().dead_nodes)) -
      IndexSet::from_wire(description.replaced_nodes);
  if (dead_nodes.empty()) return 0;
  std::vector<std::string> dead_hosts;
  for (const NodeIndex node : dead_nodes.to_vector()) dead_hosts.push_back(description.hosts[node]);
  constexpr size_t kMaxHostRangeCount = 4;
  print_diagnostic(
      "banyan: cannot resume {} (node(s) {}): a dead node returns only through `banyan nodes "
      "add`\n",
      format_host_ranges(dead_hosts, kMaxHostRangeCount), dead_nodes.to_short_string());
  return kLaunchFailureStatus;
}

}  // namespace banyan::cli
