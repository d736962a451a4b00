#include "core/stream/stream_layout.hpp"

#include <gmock/gmock.h>

#include <set>

namespace banyan::test {
namespace {

Endpoint make_endpoint(uint32_t machine_index) { return {.addresses = {{0, machine_index}}}; }

NodeTable make_table(uint32_t node_count, uint32_t nodes_per_machine, bool is_round_robin) {
  std::vector<NodeEntry> entries(node_count);
  for (NodeIndex node = 0; node < node_count; ++node) {
    entries[node].machine_index =
        is_round_robin ? node % (1 + node_count / nodes_per_machine) : node / nodes_per_machine;
    entries[node].endpoint = make_endpoint(entries[node].machine_index);
  }
  return {2, NodeEntry{}, entries};
}

TEST(StreamLayoutTest, PossibleOwnersIncludeEveryOwnerOfAHolder) {
  for (const uint32_t node_count : {19, 24, 33, 64, 100, 130, 145, 300}) {
    for (const uint32_t nodes_per_machine : {1, 2, 3, 8, 9, 17, 1000}) {
      for (const bool is_round_robin : {false, true}) {
        const NodeTable table = make_table(node_count, nodes_per_machine, is_round_robin);
        const IndexSet nodes = IndexSet({0, node_count}) - IndexSet::from_indexes({0, 11});
        const HolderRing ring(table, nodes);
        for (const NodeIndex owner : nodes.to_vector()) {
          for (const NodeIndex holder : ring.select_holders(owner)) {
            ASSERT_TRUE(std::ranges::binary_search(ring.list_possible_owners(holder), owner))
                << node_count << " nodes, " << nodes_per_machine << " per machine, owner " << owner;
          }
        }
      }
    }
  }
}

TEST(StreamLayoutTest, LargeJobExaminesOnlyTheOwnersOfItsCopies) {
  const NodeTable table = make_table(16'000, 16, /*is_round_robin=*/false);
  const IndexSet nodes({0, 16'000});
  const NodeIndex gateway = StreamLayout(table, nodes, 64, /*self=*/0).routes.find_gateway(7'777);
  const StreamLayout layout(table, nodes, /*ranks_per_node=*/64, gateway);
  EXPECT_EQ(layout.ring.list_possible_owners(gateway).size(), kHolderCount);
  EXPECT_EQ(layout.copies.size(), 16 * kHolderCount - 1);
}

TEST(StreamLayoutTest, MachinesOfAMillionRanksHaveOneGatewayEach) {
  const NodeTable table = make_table(16'000, 32, /*is_round_robin=*/false);
  const StreamLayout layout(table, IndexSet({0, 16'000}), /*ranks_per_node=*/64, /*self=*/0);
  EXPECT_EQ(layout.gateways.size(), 500U);
}

TEST(StreamLayoutTest, LossOfEveryFourthNodeLeavesHoldersOfEveryValue) {
  for (const uint32_t node_count : {256, 512, 2000, 16'000}) {
    const NodeTable table = make_table(node_count, 8, /*is_round_robin=*/false);
    const StreamLayout layout(table, IndexSet({0, node_count}), /*ranks_per_node=*/64, /*self=*/0);
    for (NodeIndex owner = 0; owner < node_count; owner += 4) {
      IndexSet residues;
      for (const NodeIndex holder : layout.select_holders(owner)) residues.insert(holder % 4);
      ASSERT_GT(residues.size(), 1U) << node_count << " nodes, owner " << owner;
    }
  }
}

TEST(StreamLayoutTest, ScatteredSparesAreNoGateways) {
  constexpr uint32_t kNodeCount = 2000;
  constexpr uint32_t kSpareMachineIndex = kNodeCount / 8;
  std::vector<NodeEntry> entries(kNodeCount);
  IndexSet spares;
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (node % 125 == 5) spares.insert(node);
    entries[node].machine_index = spares.contains(node) ? kSpareMachineIndex : node / 8;
  }
  const StreamLayout layout({2, NodeEntry{}, entries}, IndexSet({0, kNodeCount}),
                            /*ranks_per_node=*/64, /*self=*/0);
  EXPECT_EQ((layout.gateways & spares).to_string(), "");
  EXPECT_EQ(layout.gateways.size(), kNodeCount / 8);
}

TEST(StreamLayoutTest, EveryHolderPullsItsCopyFromTheOwnerOrAnEarlierHolder) {
  for (const uint32_t node_count : {19, 130, 300, 601}) {
    for (const uint32_t nodes_per_machine : {1, 3, 8, 1000}) {
      const NodeTable table = make_table(node_count, nodes_per_machine, /*is_round_robin=*/false);
      const IndexSet nodes = IndexSet({0, node_count}) - IndexSet::from_indexes({0, 11});
      std::map<NodeIndex, std::map<NodeIndex, NodeIndex>> sources;  // by owner and holder
      for (const NodeIndex node : nodes.to_vector()) {
        const StreamLayout layout(table, nodes, /*ranks_per_node=*/4, node);
        EXPECT_TRUE(nodes.size() < 128 || layout.copies.size() < nodes.size() / 3);
        for (const auto& [owner, source] : layout.copies) sources[owner][node] = source;
      }
      const StreamLayout layout(table, nodes, /*ranks_per_node=*/4, /*self=*/1);
      for (const NodeIndex owner : nodes.to_vector()) {
        IndexSet holders = IndexSet::from_indexes({owner});
        for (const NodeIndex holder : layout.select_holders(owner)) {
          ASSERT_TRUE(holder == owner || holders.contains(sources[owner].at(holder)));
          holders.insert(holder);
        }
        ASSERT_EQ(sources[owner].size() + 1, holders.size());
        ASSERT_GE(holders.size(), kHolderCount);
      }
    }
  }
}

TEST(StreamLayoutTest, BackupMachineHoldsOnlyItsOwnGroups) {
  constexpr uint32_t kMachineCount = 140;
  constexpr uint32_t kRanksPerNode = 2048;  // for groups of two nodes
  for (const auto& [nodes_per_machine, backup_machine] :
       {std::pair(2U, 0U), std::pair(2U, kMachineCount - 1), std::pair(4U, 7U)}) {
    const IndexSet nodes({0, kMachineCount * nodes_per_machine});
    const NodeTable table = make_table(nodes.size(), nodes_per_machine, /*is_round_robin=*/false);
    const Endpoint endpoint = make_endpoint(backup_machine);
    const StreamLayout first_layout(table, nodes, kRanksPerNode, /*self=*/0, endpoint);
    std::map<NodeIndex, StreamLayout> layouts;
    std::map<NodeIndex, std::map<NodeIndex, NodeIndex>> sources;  // by owner and holder
    for (const NodeIndex node : first_layout.gateways.to_vector()) {
      const StreamLayout& layout =
          layouts.try_emplace(node, table, nodes, kRanksPerNode, node, endpoint).first->second;
      EXPECT_EQ(layout.copies.size() == 1, table.get_machine_index(node) == backup_machine);
      for (const auto& [owner, source] : layout.copies) sources[owner][node] = source;
    }
    for (const NodeIndex owner : nodes.to_vector()) {
      const std::vector<NodeIndex> holders = first_layout.select_holders(owner);
      IndexSet earlier_holders = IndexSet::from_indexes({owner});
      for (const NodeIndex holder : holders) {
        ASSERT_TRUE(holder == owner || earlier_holders.contains(sources[owner].at(holder)));
        earlier_holders.insert(holder);
      }
      ASSERT_EQ(sources[owner].size() + 1, earlier_holders.size());
      ASSERT_EQ(std::set(holders.begin(), holders.end()).size(), kHolderCount);
      for (const auto& [node, layout] : layouts) {
        const auto get_distance = std::bind_front(&FetchRoutes::get_distance, &layout.routes);
        ASSERT_LE(get_distance(std::ranges::min(holders, {}, get_distance)),
                  layout.ring.get_max_holder_distance(layout.backup_gateways.size()));
      }
    }
  }
}

TEST(StreamLayoutTest, RequestsAvoidASilentRelayOverTheOpenedLinks) {
  for (const uint32_t node_count : {2000, 16384}) {
    const NodeTable table = make_table(node_count, 1, /*is_round_robin=*/false);
    const StreamLayout layout(table, IndexSet({0, node_count}), /*ranks_per_node=*/1, /*self=*/0);
    const FetchRoutes& routes = layout.routes;
    for (NodeIndex target = 1; target < node_count; ++target) {
      const uint32_t distance = routes.get_distance(target);
      const NodeIndex relay = routes.select_next_hop(target, [](NodeIndex) { return false; });
      if (distance > layout.ring.get_max_holder_distance() || relay == target) continue;
      const NodeIndex next =
          routes.select_next_hop(target, [&](NodeIndex node) { return node == relay; });
      ASSERT_NE(next, relay);
      ASSERT_TRUE(routes.get_neighbours().contains(next)) << "target " << target;
      const uint32_t offset = (target + node_count - next) % node_count;
      ASSERT_LT(std::min(offset, node_count - offset), distance);
    }
  }
}

TEST(StreamLayoutTest, RequestsTakeFewHopsOverTheOpenedLinks) {
  struct Case {
    uint32_t node_count;
    uint32_t nodes_per_machine;
    uint32_t max_remote_hop_count;
    uint32_t max_successor_count;
  };
  for (const Case& test_case :
       {Case{17, 1, 1, 1}, Case{255, 1, 1, 9}, Case{2000, 8, 1, 8}, Case{2000, 2, 2, 8},
        Case{2000, 1, 2, 11}, Case{1999, 3, 2, 6}, Case{16384, 1, 3, 14}, Case{16000, 64, 1, 9}}) {
    const NodeTable table =
        make_table(test_case.node_count, test_case.nodes_per_machine, /*is_round_robin=*/false);
    const IndexSet nodes({0, test_case.node_count});
    const StreamLayout layout(table, nodes, /*ranks_per_node=*/1, /*self=*/0);
    std::vector<NodeGroup> groups;
    for (const NodeIndex gateway : layout.gateways.to_vector()) {
      groups.push_back({layout.routes.find_group_range(gateway).first, gateway});
    }
    const auto make_routes = [&](NodeIndex node) {
      return FetchRoutes(groups, node, layout.ring.get_max_holder_distance());
    };
    EXPECT_LE(make_routes(layout.routes.find_gateway(0)).get_neighbours().size(),
              2 * test_case.max_successor_count);
    const std::vector<NodeIndex> holders = layout.select_holders(5);
    for (NodeIndex reader = 0; reader < nodes.size(); reader += 1 + nodes.size() / 256) {
      uint32_t remote_hop_count = 0;
      for (NodeIndex node = reader; std::ranges::count(holders, node) == 0;) {
        const FetchRoutes routes = make_routes(node);
        const NodeIndex next = routes.select_next_hop(
            std::ranges::min(holders, {},
                             [&](NodeIndex holder) { return routes.get_distance(holder); }),
            [](NodeIndex) { return false; });
        ASSERT_TRUE(routes.get_neighbours().contains(next) ||
                    make_routes(next).get_neighbours().contains(node));
        if (table.get_machine_index(next) == table.get_machine_index(node)) {
          ASSERT_EQ(node, reader) << "only the first hop stays on a machine";
        } else {
          ASSERT_LE(++remote_hop_count, test_case.max_remote_hop_count);
        }
        node = next;
      }
    }
  }
}

}  // namespace
}  // namespace banyan::test
