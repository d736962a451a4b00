#include "core/stream/stream_layout.hpp"

namespace banyan {

StreamLayout::StreamLayout(const NodeTable& table, const IndexSet& nodes, NodeIndex self)
    : nodes(nodes), ring(table, nodes), routes(table, nodes, self, ring.get_max_holder_distance()) {
  for (const NodeIndex owner : ring.list_possible_owners(self)) {
    const std::vector<NodeIndex> holders = ring.select_holders(owner);
    for (size_t index = 1; index < holders.size(); ++index) {
      const NodeIndex source = holders[index & (index - 1)];
      if (source == self) copy_peers.insert(holders[index]);
      if (holders[index] != self) continue;
      copies.push_back({owner, source});
      copy_peers.insert(source);
    }
  }
}

}  // namespace banyan
