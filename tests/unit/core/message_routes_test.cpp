#include <gtest/gtest.h>

#include <random>
#include <set>

#include "core/messaging/routes.hpp"

namespace banyan::messaging {
namespace {

TEST(MessageRoutes, OppositeRoutesCrossTheSameRelays) {
  for (NodeIndex node = 1; node < kMaxNodeCount; ++node) {
    std::vector<NodeIndex> ascending = get_route(0, node, {});
    std::vector<NodeIndex> descending = get_route(node, 0, {});
    ASSERT_LE(ascending.size(), 7);
    ascending.pop_back();
    descending.pop_back();
    std::ranges::reverse(descending);
    ASSERT_EQ(ascending, descending);
  }
}

TEST(MessageRoutes, HopsApproachTheDestinationOverFewLinksAfterAnyDeaths) {
  constexpr uint32_t kNodeCount = 150;
  std::mt19937 random(1);
  IndexSet previous_dead_nodes;
  IndexSet dead_nodes;
  for (int round = 0; round < 20; ++round) {
    const auto nodes = (IndexSet({0, kNodeCount}) - dead_nodes).to_vector();
    std::vector<std::set<NodeIndex>> neighbours(kNodeCount);
    for (const NodeIndex node : nodes) {
      for (const NodeIndex destination : nodes) {
        if (node == destination) continue;
        const NodeIndex hop = choose_next_hop(node, destination, dead_nodes);
        ASSERT_FALSE(dead_nodes.contains(hop));
        ASSERT_TRUE(node < destination ? node < hop && hop <= destination
                                       : destination <= hop && hop < node);
        const NodeIndex previous_hop = choose_next_hop(node, destination, previous_dead_nodes);
        ASSERT_TRUE(hop == previous_hop || dead_nodes.contains(previous_hop));
        neighbours[node].insert(hop);
        neighbours[hop].insert(node);
      }
    }
    for (const auto& links : neighbours) {
      ASSERT_LE(links.size(), get_max_link_count(kNodeCount) + 2);
    }
    previous_dead_nodes = dead_nodes;
    const NodeIndex first = random() % (kNodeCount - 10);
    dead_nodes.insert(IndexRange{first, static_cast<NodeIndex>(first + 1 + random() % 10)});
  }
}

}  // namespace
}  // namespace banyan::messaging
