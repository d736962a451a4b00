#pragma once

#include "cli/hosts/host_list.hpp"
#include "core/base/scheduler.hpp"

namespace banyan::cli {

struct AddNodesRequest {
  // Each gets the nodes that it lacks.
  HostList hosts;
  // In place of `hosts`: this many further nodes on the machine of an emulated tree.
  std::optional<uint32_t> local_node_count;
  std::optional<uint32_t> slots_per_node;
  Duration launch_timeout = std::chrono::seconds(30);
};

// `banyan nodes add`. It starts the daemons as a root does, and passes them to the tree.
int execute_add_nodes_command(const std::string& tree_path, const AddNodesRequest& request);

}  // namespace banyan::cli
