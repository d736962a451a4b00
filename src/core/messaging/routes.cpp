#include "core/messaging/routes.hpp"

#include <algorithm>

#include "core/base/digits.hpp"

namespace banyan::messaging {
namespace {

// More links would exceed the memory budget, and make batches smaller.
constexpr uint32_t kMaxRadix = 8;

}  // namespace

Routes::Routes(uint32_t node_count, uint32_t radix, Lane lane)
    : node_count_(node_count), base_(node_count) {
  radix = std::min(radix, kMaxRadix);
  // A relay saves packets by merging small ones, but only adds a copy for large ones.
  if (lane == Lane::Bulk && node_count <= radix * radix) return;
  while (base_ > 2 * radix) base_ = find_base(node_count, ++digit_count_);
}

NodeIndex Routes::choose_next_hop(NodeIndex node, NodeIndex destination,
                                  const IndexSet& dead_nodes) const {
  if (node + 1 == destination || destination + 1 == node) return destination;
  if (digit_count_ == 1) return destination;
  // No later node relays, so a join changes no route.
  const uint32_t node_count = std::max({node_count_, node + 1, destination + 1});
  uint32_t modulus = base_;
  while (node % modulus == destination % modulus) modulus *= base_;
  const uint32_t low_digits = destination % modulus;
  // The destination is one of the candidates.
  for (NodeIndex hop = node - node % modulus + low_digits;; hop += modulus) {
    if (hop >= node_count) hop = low_digits;
    if (hop == destination || !dead_nodes.contains(hop)) return hop;
  }
}

std::vector<NodeIndex> Routes::get_route(NodeIndex source, NodeIndex destination,
                                         const IndexSet& dead_nodes) const {
  std::vector<NodeIndex> route;
  for (NodeIndex node = source; node != destination;) {
    node = choose_next_hop(node, destination, dead_nodes);
    route.push_back(node);
  }
  return route;
}

}  // namespace banyan::messaging
