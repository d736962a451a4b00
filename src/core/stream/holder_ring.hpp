// Where a stream keeps the copies that shorten the routes of gets. Every node computes the same
// result.
//
// The n nodes form a ring. The holders of a contribution follow its owner at the sums of the
// distances n/16, n/8, n/4 and n/2. A holder moves on along the ring if its machine already has its
// share of the copies.
#pragma once

#include <algorithm>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/topology/node_table.hpp"

namespace banyan {

inline constexpr uint32_t kHolderCount = 16;

class HolderRing {
 public:
  // `nodes` has more than kHolderCount members.
  HolderRing(const NodeTable& table, const IndexSet& nodes);

  // The first is `owner`. Holder i receives its copy from holder i & (i - 1). An owner outside
  // the ring replaces the next node of the ring.
  std::vector<NodeIndex> select_holders(NodeIndex owner) const;
  // A superset of the owners whose holders include `node`.
  std::vector<NodeIndex> list_possible_owners(NodeIndex node) const;

  // The largest distance on the ring from any node to the nearest holder, unless holders have
  // moved. It counts outsider_count further nodes, which may be anywhere between those of the ring.
  uint32_t get_max_holder_distance(uint32_t outsider_count = 0) const;

 private:
  uint32_t get_node_count() const { return static_cast<uint32_t>(nodes_.size()); }
  // index / kHolderCount of the ring, rounded to nearest.
  uint32_t get_step(uint32_t index) const {
    return (get_node_count() * index + kHolderCount / 2) / kHolderCount;
  }
  // From an owner to its holder `index`, unless that has moved.
  uint32_t get_holder_distance(uint32_t index) const;
  NodeIndex get_successor(NodeIndex node, uint64_t distance) const {
    return nodes_[(get_position(node) + distance) % nodes_.size()];
  }
  uint32_t get_position(NodeIndex node) const {
    return std::ranges::lower_bound(nodes_, node) - nodes_.begin();
  }
  void add_holder(std::vector<uint32_t>& positions, uint32_t preferred_position) const;

  std::vector<NodeIndex> nodes_;
  std::vector<uint32_t> machine_indexes_;  // by position; empty if no two nodes share a machine
  uint32_t max_copies_per_machine_ = 0;
  // The largest difference between the positions of two nodes of one machine.
  uint32_t max_machine_span_ = 0;
};

}  // namespace banyan
