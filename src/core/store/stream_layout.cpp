#include "core/store/stream_layout.hpp"

#include <algorithm>

namespace banyan {

StreamLayout::StreamLayout(const NodeTable& table, const IndexSet& nodes, NodeIndex self)
    : nodes(nodes), ring(table, nodes), routes(table, nodes, self, ring.get_max_holder_distance()) {
  for (const NodeIndex owner : nodes.to_vector()) {
    const std::vector<NodeIndex> holders = ring.select_holders(owner);
    const size_t index = std::ranges::find(holders, self) - holders.begin();
    if (index > 0 && index < holders.size()) {
      copies.push_back({owner, holders[index & (index - 1)]});
    }
  }
}

}  // namespace banyan
