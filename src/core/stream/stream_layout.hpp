#pragma once

#include "core/stream/fetch_routes.hpp"
#include "core/stream/holder_ring.hpp"

namespace banyan {

// What one node derives from the participating nodes alone, and so before the fence.
struct StreamLayout {
  struct Copy {
    NodeIndex owner;
    NodeIndex source;
  };

  // `nodes` contains `self` and has more than kHolderCount members.
  StreamLayout(const NodeTable& table, const IndexSet& nodes, NodeIndex self);

  IndexSet nodes;
  HolderRing ring;
  FetchRoutes routes;
  std::vector<Copy> copies;  // the other nodes' contributions of which this node is a holder
  IndexSet copy_peers;       // the sources and receivers of copies
};

}  // namespace banyan
