// The placement of ranks on nodes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/hosts/host_list.hpp"
#include "core/base/index_set.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

enum class Distribution : uint8_t {
  kBlock,
  kPackedBlock,  // with a node_count, one rank on each node before the first is filled
  kSpreadBlock,  // equal counts on all nodes
  kCyclic,       // plane_size ranks to each node in turn
  kArbitrary,    // in the order of the hosts' entries, one rank per slot of an entry
  kSequential,   // likewise, one rank per entry
};

struct CpuDemand {
  uint32_t rank_count = 0;
  uint32_t cpus_per_rank = 1;
};

struct ProgramPlacement;

struct PlacementRequest {
  std::optional<uint32_t> rank_count;      // of all members together
  std::optional<uint32_t> ranks_per_node;  // overrides the hosts' slot counts
  uint32_t nodes_per_host = 1;
  std::optional<uint32_t> node_count;  // spreads the ranks over the first nodes
  uint32_t spare_node_count = 0;
  uint32_t member_count = 1;
  Distribution distribution = Distribution::kBlock;
  uint32_t plane_size = 1;
  bool has_distribution = false;  // an option or variable has selected it
  bool allows_oversubscription = false;
  bool keeps_rank_counts = false;  // a resident tree may not change the nodes' counts
  bool can_queue_members = false;  // they need not all fit at once
  std::vector<CpuDemand>
      cpu_demands;  // of a member's programs; empty if their CPU counts are equal
  HostList excluded_hosts;
  IndexSet member_indexes;                 // the members to place; empty: all
  HostList hosts;                          // only in a ProgramPlacement
  std::vector<ProgramPlacement> programs;  // empty unless one is separate
};

struct ProgramPlacement {
  PlacementRequest request;  // only its rank_count and cpu_demands unless is_separate
  bool is_separate = false;  // the program has placement options of its own
};

using RankMap = std::vector<wire::MapBlock>;

struct Placement {
  std::vector<std::string> node_hosts;  // the host of each node that has a rank
  std::vector<uint32_t> node_indexes;   // of those nodes, unless only a program names them
  std::vector<std::string> spare_hosts;
  HostList used_hosts;  // of node_hosts
  HostList idle_hosts;  // of each other node that the request would allow ranks on
  std::vector<RankMap> member_maps;
  std::vector<uint32_t> member_indexes;  // of member_maps
  uint32_t rank_count = 0;               // of all members together
};

// Throws UsageError unless member_count divides rank_count.
uint32_t get_member_size(uint32_t rank_count, uint32_t member_count);

// `rank_nodes` has the node of each rank.
RankMap compress_rank_nodes(std::span<const NodeIndex> rank_nodes);

// The request's node_count, or that of `nodes`. Throws UsageError if it exceeds them.
uint32_t count_requested_nodes(std::span<const Host> nodes, const PlacementRequest& request);

// Returns each member's ranks on `nodes`, which has the host of each node. Members share a node
// only if there are too few nodes, and those that do not fit beside the others repeat their maps.
// Spreads the ranks if the request is cyclic or has a node_count, or if nothing gives a slot count.
// Throws UsageError if the ranks do not fit or a limit is exceeded.
std::vector<RankMap> map_ranks(std::span<const Host> nodes, const PlacementRequest& request);

// Leaves out the excluded hosts and the spares, and calls map_ranks or map_programs.
Placement place_ranks(const HostList& hosts, const PlacementRequest& request);

// The hosts without a rank that retry_count retries can use, with their slots. Empty if the request
// fixes the nodes or has spares.
HostList select_retry_hosts(const HostList& hosts, const PlacementRequest& request,
                            const Placement& placement, uint32_t retry_count);

}  // namespace banyan::cli
