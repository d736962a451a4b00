#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/hosts/placement.hpp"
#include "cli/request/spawn_faults.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/scheduler.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan::cli {

// What the command line says about a tree.
struct TreeRequest {
  HostList hosts;                          // empty: this machine, on loopback
  bool has_local_nodes = false;            // --local-nodes, which ignores the allocation
  bool has_slurm_hosts = false;            // all hosts are in the enclosing Slurm allocation
  bool has_unknown_gpus = false;           // as in the Allocation that has given `hosts`
  std::vector<HostList> slurm_components;  // of a heterogeneous Slurm job
  std::optional<wire::SpawnMethod> spawn_method;
  Duration launch_timeout = std::chrono::seconds(30);
  uint32_t nodes_per_host = 1;
  std::optional<std::vector<std::string>> ssh_command;
  std::vector<std::string> default_ssh_command{"ssh"};  // unlike ssh_command, does not select ssh
  uint16_t agent_port = 0;
  std::vector<uint8_t> agent_key;
  Duration spawn_delay{};
  SpawnFaultRequest spawn_faults;
  uint32_t spawn_concurrency = 0;
  uint32_t radix = wire::TreeOptionsT{}.radix;
  PortRange port_range;
  std::string interface;
};

// Takes the hosts from the scheduler's allocation, unless `request` names some. Throws UsageError.
void apply_allocation(TreeRequest& request, uint32_t cpus_per_rank = 1);

// The hosts that ranks may be placed on.
HostList get_available_hosts(const TreeRequest& request);

// Adds the hosts that only programs name to `request`. Returns the hosts for the other programs:
// those that `request` had, else those of the first program, else this machine. In the second case
// they stop being the first program's own, unless another program names hosts too.
HostList add_program_hosts(TreeRequest& request, PlacementRequest& placement);

// Throws UsageError if the options contradict each other.
wire::TreeSpecT make_tree_spec(const TreeRequest& request, std::vector<std::string> node_hosts);

// Whether `tree` is one node on this machine, and `request` says nothing about its spawn or
// network.
bool can_fork_node(const TreeRequest& request, const wire::TreeSpecT& tree);

}  // namespace banyan::cli
