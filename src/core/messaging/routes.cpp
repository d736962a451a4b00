#include "core/messaging/routes.hpp"

#include <algorithm>

namespace banyan::messaging {
namespace {

// The longest link that is at most `distance`, or 0 if `distance` is 0.
uint32_t get_highest_step(uint32_t distance) {
  uint32_t power = 1;
  while (power * kRouteBase <= distance) power *= kRouteBase;
  return distance - distance % power;
}

uint32_t get_lowest_step(uint32_t distance) {
  uint32_t power = kRouteBase;
  while (distance % power == 0) power *= kRouteBase;
  return distance % power;
}

}  // namespace

NodeIndex choose_next_hop(NodeIndex node, NodeIndex destination, const IndexSet& dead_nodes) {
  const bool is_ascending = node < destination;
  const uint32_t distance = is_ascending ? destination - node : node - destination;
  const auto get_hop = [&](uint32_t step) { return is_ascending ? node + step : node - step; };
  const auto is_live = [&](uint32_t step) { return !dead_nodes.contains(get_hop(step)); };

  uint32_t step = is_ascending ? get_highest_step(distance) : get_lowest_step(distance);
  if (is_live(step)) return get_hop(step);
  for (step = get_highest_step(distance); step > 0; step = get_highest_step(step - 1)) {
    if (is_live(step)) return get_hop(step);
  }
  // Only a node next to a run of dead nodes needs a new link.
  step = 1;
  while (!is_live(step)) ++step;
  return get_hop(step);
}

std::vector<NodeIndex> get_route(NodeIndex source, NodeIndex destination,
                                 const IndexSet& dead_nodes) {
  std::vector<NodeIndex> route;
  for (NodeIndex node = source; node != destination;) {
    node = choose_next_hop(node, destination, dead_nodes);
    route.push_back(node);
  }
  return route;
}

uint32_t get_max_link_count(uint32_t node_count) {
  uint32_t link_count = 0;
  for (uint32_t step = node_count; step > 1;) {
    step = get_highest_step(step - 1);
    link_count += 2 * step < node_count ? 2 : 1;
  }
  return std::max(link_count, 1U);
}

}  // namespace banyan::messaging
