// Chooses the nodes of a child job's ranks.
#pragma once

#include <optional>
#include <span>

#include "core/topology/job_map.hpp"

namespace banyan {

// In the order of use.
enum class SlotKind : uint8_t {
  kHeld,       // by the child's owner, such as that of a dead rank
  kOwnNode,    // free, on a node of the owner
  kOtherNode,  // free, on another node with a slot count
  kUnlimited,  // on a node without a slot count
  kSpareNode,
  kDrainedNode,  // of the owner, for which the drain must wait anyway
  kSilentNode,
};

// A node may have several entries.
struct FreeSlots {
  SlotKind kind;
  NodeIndex node;
  uint32_t count;
  uint32_t node_rank_count = 0;  // of all jobs
};

struct RankDemand {
  uint32_t rank_count;
  std::optional<IndexSet> nodes;  // none: any
};

// Ranks fill one entry of `slots` after the other, except that they even out the load of kUnlimited
// nodes, and are spread over the nodes that their demand names. The ranks of a demand are
// consecutive, and in the order of their nodes. Returns nullopt if they do not fit.
std::optional<std::vector<wire::MapBlock>> place_child_ranks(std::span<const RankDemand> demands,
                                                             std::vector<FreeSlots> slots);

}  // namespace banyan
