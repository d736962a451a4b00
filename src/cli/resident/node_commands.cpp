#include "cli/resident/node_commands.hpp"

#include "cli/resident/tree_client.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {

IndexSet find_host_nodes(const wire::TreeDescriptionT& tree, const HostList& hosts) {
  IndexSet nodes;
  for (NodeIndex node = 0; node < tree.hosts.size() && !hosts.empty(); ++node) {
    if (contains_host(hosts, tree.hosts[node])) nodes.insert(node);
  }
  return nodes;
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
  for (const Host& host : hosts) {
    if (host.is_alias) continue;
    const IndexSet host_nodes =
        find_host_nodes(description, set_host_aliases({host}, description.launch_host));
    if (host_nodes.empty()) {
      throw UsageError("the tree has no node on the host {}", host.name);
    }
    nodes |= host_nodes;
  }
  tree.commit_requests(
      {make_frame(wire::DrainNodesT{.nodes = nodes.to_wire(), .is_drained = is_drained})});
  return 0;
}

}  // namespace banyan::cli
