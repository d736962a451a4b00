// Block placement of ranks on nodes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/host_list.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

struct PlacementRequest {
  std::optional<uint32_t> rank_count;
  std::optional<uint32_t> ranks_per_node;  // overrides the hosts' slot counts
  uint32_t nodes_per_host = 1;
};

struct Placement {
  std::vector<std::string> node_hosts;  // the host of each node that has a rank
  std::vector<wire::MapBlock> blocks;
  uint32_t rank_count = 0;
};

// Returns the number of nodes. Throws UsageError if it exceeds the limit.
uint32_t check_node_count(const HostList& hosts, uint32_t nodes_per_host);

// Fills each node's slots in order. If neither `request` nor any host gives a slot count, spreads
// the ranks evenly. Throws UsageError if the ranks do not fit or a limit is exceeded.
Placement place_ranks(const HostList& hosts, const PlacementRequest& request);

}  // namespace banyan::cli
