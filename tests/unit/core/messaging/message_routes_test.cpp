#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>
#include <set>

#include "core/messaging/routes.hpp"

namespace banyan::messaging {
namespace {

constexpr uint32_t kDefaultRadix = 8;

using Link = std::pair<NodeIndex, NodeIndex>;

bool has_cycle(std::map<Link, std::set<Link>> next_links) {
  const auto is_sink = [&](const auto& entry) {
    return std::ranges::none_of(entry.second, [&](Link link) { return next_links.contains(link); });
  };
  while (std::erase_if(next_links, is_sink) > 0) {
  }
  return !next_links.empty();
}

size_t find_max_hop_count(uint32_t node_count, Lane lane) {
  const Routes routes(node_count, kDefaultRadix, lane);
  size_t hop_count = 0;
  for (NodeIndex node = 0; node < node_count; ++node) {
    hop_count = std::max({hop_count, routes.get_route(0, node).size(),
                          routes.get_route(node_count - 1, node).size()});
  }
  return hop_count;
}

TEST(MessageRoutes, HopCountsAreAsDocumented) {
  const std::map<uint32_t, size_t> expected_counts{{1, 0},   {16, 1},   {17, 2},           {256, 2},
                                                   {257, 3}, {4096, 3}, {kMaxNodeCount, 4}};
  for (const auto& [node_count, hop_count] : expected_counts) {
    EXPECT_EQ(find_max_hop_count(node_count, Lane::Express), hop_count) << node_count;
  }
  EXPECT_EQ(find_max_hop_count(64, Lane::Bulk), 1);
  EXPECT_EQ(find_max_hop_count(65, Lane::Bulk), 2);
}

TEST(MessageRoutes, ReachAddedNodesThroughEarlierOnesAndWithoutACycle) {
  for (const uint32_t launch_node_count : {1, 10, 20}) {
    constexpr uint32_t kNodeCount = 60;
    const Routes routes(launch_node_count, kDefaultRadix, Lane::Express);
    std::map<Link, std::set<Link>> next_links;
    for (NodeIndex source = 0; source < kNodeCount; ++source) {
      for (NodeIndex destination = 0; destination < kNodeCount; ++destination) {
        std::vector<NodeIndex> route = routes.get_route(source, destination);
        route.insert(route.begin(), source);
        ASSERT_LE(std::ranges::max(route), std::max({source, destination, launch_node_count - 1}));
        for (size_t hop = 2; hop < route.size(); ++hop) {
          next_links[{route[hop - 2], route[hop - 1]}].insert({route[hop - 1], route[hop]});
        }
      }
    }
    EXPECT_FALSE(has_cycle(next_links));
  }
}

TEST(MessageRoutes, NoNodeRelaysMuchMoreThanTheMean) {
  constexpr uint32_t kNodeCount = 500;
  const Routes routes(kNodeCount, kDefaultRadix, Lane::Express);
  std::vector<uint32_t> route_counts(kNodeCount);
  for (NodeIndex source = 0; source < kNodeCount; ++source) {
    for (NodeIndex destination = 0; destination < kNodeCount; ++destination) {
      for (const NodeIndex hop : routes.get_route(source, destination)) ++route_counts[hop];
    }
  }
  EXPECT_LT(std::ranges::max(route_counts),
            std::reduce(route_counts.begin(), route_counts.end()) / kNodeCount * 5 / 4);
}

TEST(MessageRoutes, LinksPerNodeStayBoundedAfterAnyDeaths) {
  constexpr uint32_t kNodeCount = 150;
  constexpr uint32_t kBase = 13;
  const Routes routes(kNodeCount, kDefaultRadix, Lane::Express);
  std::mt19937 random(1);
  IndexSet dead_nodes;
  for (int round = 0; round < 20; ++round) {
    const auto nodes = (IndexSet({0, kNodeCount}) - dead_nodes).to_vector();
    for (const NodeIndex node : nodes) {
      std::set<NodeIndex> hops;
      for (const NodeIndex destination : nodes) {
        if (node != destination) hops.insert(routes.choose_next_hop(node, destination, dead_nodes));
      }
      // Near nodes on both sides, and the other values of the high digit.
      ASSERT_LE(hops.size(), 3 * (kBase - 1)) << "node " << node << ", round " << round;
    }
    const NodeIndex first = random() % (kNodeCount - 10);
    dead_nodes.insert(IndexRange{first, static_cast<NodeIndex>(first + 1 + random() % 10)});
  }
}

// The links of all views go into one graph, because a packet may meet relays with different views.
TEST(MessageRoutes, CreditHasNoCycleAndOnlyDeadHopsAreReplaced) {
  constexpr uint32_t kNodeCount = 150;
  for (const uint32_t radix : {2U, 3U, kDefaultRadix}) {
    const Routes routes(kNodeCount, radix, Lane::Express);
    std::mt19937 random(1);
    std::vector<IndexSet> views(1);
    while (views.size() < 12) {
      const NodeIndex first = random() % (kNodeCount - 10);
      const NodeIndex end = first + 1 + random() % 10;
      views.push_back(views.back() | IndexSet({first, end}));
    }
    const auto find_hops = [&](NodeIndex node, NodeIndex destination) {
      std::vector<NodeIndex> hops;
      for (const IndexSet& dead_nodes : views) {
        if (node == destination || dead_nodes.contains(destination)) break;
        const NodeIndex hop = routes.choose_next_hop(node, destination, dead_nodes);
        EXPECT_TRUE(hop < kNodeCount && !dead_nodes.contains(hop));
        if (hops.empty() || dead_nodes.contains(hops.back())) hops.push_back(hop);
        EXPECT_EQ(hop, hops.back());
      }
      return hops;
    };
    std::map<Link, std::set<Link>> next_links;
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      for (NodeIndex destination = 0; destination < kNodeCount; ++destination) {
        for (const NodeIndex relay : find_hops(node, destination)) {
          for (const NodeIndex hop : find_hops(relay, destination)) {
            next_links[{node, relay}].emplace(relay, hop);
          }
        }
      }
    }
    EXPECT_FALSE(next_links.empty() || has_cycle(next_links)) << "radix " << radix;
  }
}

}  // namespace
}  // namespace banyan::messaging
