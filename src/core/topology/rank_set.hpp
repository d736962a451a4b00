// The wire form of a set of lost ranks. The ranks of a random quarter of 16,000 nodes form 3,000
// ranges, or 64 times as many if they are placed cyclically, and those nodes fit in 2 KB.
#pragma once

#include "core/topology/job_map.hpp"
#include "core/topology/node_set.hpp"

namespace banyan {

struct EncodedRankSet {
  std::vector<wire::IndexRange> ranks;    // besides those of `nodes`
  std::unique_ptr<wire::NodeSetT> nodes;  // may be null
};

inline EncodedRankSet encode_rank_set(const IndexSet& ranks, const JobMap& map,
                                      const IndexSet& dead_nodes) {
  IndexSet nodes;
  for (const NodeIndex node : (dead_nodes & map.get_all_nodes()).to_vector()) {
    if (ranks.contains(map.get_ranks(node))) nodes.insert(node);
  }
  return {(ranks - map.get_ranks(nodes)).to_wire(), encode_node_set(nodes)};
}

inline IndexSet decode_rank_set(std::span<const wire::IndexRange> ranks,
                                const std::unique_ptr<wire::NodeSetT>& nodes, const JobMap& map) {
  if (!nodes) return IndexSet::from_wire(ranks);
  return IndexSet::from_wire(ranks) | map.get_ranks(decode_node_set(nodes));
}

}  // namespace banyan
