// The placement of ranks on nodes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/hosts/host_list.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

struct PlacementRequest {
  std::optional<uint32_t> rank_count;      // of all members together
  std::optional<uint32_t> ranks_per_node;  // overrides the hosts' slot counts
  uint32_t nodes_per_host = 1;
  std::optional<uint32_t> node_count;  // spreads the ranks over the first nodes
  uint32_t spare_node_count = 0;
  uint32_t member_count = 1;
  bool is_cyclic = false;
  bool allows_oversubscription = false;
  bool can_queue_members = false;  // they need not all fit at once
};

using RankMap = std::vector<wire::MapBlock>;

struct Placement {
  std::vector<std::string> node_hosts;  // the host of each node that has a rank
  std::vector<uint32_t> node_indexes;   // of those nodes, among all that were available
  std::vector<std::string> spare_hosts;
  std::vector<RankMap> member_maps;
  uint32_t rank_count = 0;  // of all members together
};

// Returns each member's ranks on nodes with `slot_counts`, which may be 0 and must suffice for
// one member. Members that do not fit beside the others repeat their maps. Members
// share a node only if there are too few nodes. is_spread: use all nodes evenly; otherwise fill
// each node before the next.
std::vector<RankMap> map_members(const std::vector<uint32_t>& slot_counts, uint32_t rank_count,
                                 const PlacementRequest& request, bool is_spread);

// Spreads the ranks if the request is cyclic or has a node_count, or if nothing gives a slot count.
// Throws UsageError if the ranks do not fit or a limit is exceeded.
Placement place_ranks(const HostList& hosts, const PlacementRequest& request);

}  // namespace banyan::cli
