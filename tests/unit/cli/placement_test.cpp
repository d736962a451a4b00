#include "cli/hosts/placement.hpp"

#include <gmock/gmock.h>

#include "cli/text/usage_error.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

using testing::ElementsAre;
using enum Distribution;

// Returns "HOST=RANKS" for each node.
std::vector<std::string> describe_nodes(std::string_view hosts, const PlacementRequest& request) {
  const Placement placement = place_ranks(parse_host_list(hosts), request);
  const JobMap map = JobMap::from_blocks(placement.member_maps.front()).value();
  EXPECT_EQ(map.get_rank_count(), placement.rank_count);
  std::vector<std::string> nodes;
  nodes.reserve(placement.node_hosts.size());
  for (NodeIndex node = 0; node < placement.node_hosts.size(); ++node) {
    nodes.push_back(placement.node_hosts[node] + "=" + map.get_ranks(node).to_string());
  }
  return nodes;
}

TEST(Placement, DefaultsToOneRankPerSlot) {
  EXPECT_THAT(describe_nodes("a,b", {}), ElementsAre("a=0", "b=1"));
  EXPECT_THAT(describe_nodes("a:3,b,c:2", {}), ElementsAre("a=0-2", "b=3", "c=4-5"));
}

TEST(Placement, SpreadsRanksOverHostsWithoutSlotCounts) {
  EXPECT_THAT(describe_nodes("a,b,c", {.rank_count = 7}), ElementsAre("a=0-2", "b=3-4", "c=5-6"));
}

TEST(Placement, OmitsNodesWithoutRanks) {
  EXPECT_THAT(describe_nodes("a,b,c", {.rank_count = 2}), ElementsAre("a=0", "b=1"));
  EXPECT_THAT(describe_nodes("a:4,b:4,c:4", {.rank_count = 5}), ElementsAre("a=0-3", "b=4"));
}

TEST(Placement, PrefersRanksPerNodeToSlotCounts) {
  EXPECT_THAT(describe_nodes("a:1,b:9", {.ranks_per_node = 2}), ElementsAre("a=0-1", "b=2-3"));
}

TEST(Placement, NumbersTheNodesOfAHostConsecutively) {
  EXPECT_THAT(describe_nodes("a:2,b", {.nodes_per_host = 2}),
              ElementsAre("a=0-1", "a=2-3", "b=4", "b=5"));
}

TEST(Placement, DescribesTheLargestJobWithOneBlock) {
  const Placement placement =
      place_ranks({{"a"}}, {.ranks_per_node = kMaxRanksPerNode, .nodes_per_host = kMaxNodeCount});
  EXPECT_EQ(placement.member_maps.front().size(), 1);
  EXPECT_EQ(placement.rank_count, kMaxNodeCount * kMaxRanksPerNode);
}

TEST(Placement, DealsCyclicRanksToNodesWithFreeSlots) {
  EXPECT_THAT(describe_nodes("a:3,b:1,c:2", {.distribution = kCyclic}),
              ElementsAre("a=0,3,5", "b=1", "c=2,4"));
}

TEST(Placement, DealsPlanesAsSrunDoes) {
  PlacementRequest request{.distribution = kCyclic, .plane_size = 2};
  EXPECT_THAT(describe_nodes("a:4,b:1,c:1", request), ElementsAre("a=0-1,4-5", "b=2", "c=3"));
  request.rank_count = 9;
  EXPECT_THAT(describe_nodes("a:4,b:4,c:4", request), ElementsAre("a=0-1,6-7", "b=2-3,8", "c=4-5"));
  request = {.rank_count = 6, .distribution = kCyclic, .plane_size = 4};
  EXPECT_THAT(describe_nodes("a:4,b:4,c:4", request), ElementsAre("a=0-3", "b=4", "c=5"));
}

TEST(Placement, PacksOrSpreadsBlocks) {
  EXPECT_THAT(describe_nodes("a:4,b:4,c:4", {.rank_count = 5, .distribution = kSpreadBlock}),
              ElementsAre("a=0-1", "b=2-3", "c=4"));
  EXPECT_THAT(describe_nodes("a:4,b:4,c:4",
                             {.rank_count = 5, .node_count = 2, .distribution = kPackedBlock}),
              ElementsAre("a=0-3", "b=4"));
}

TEST(Placement, FollowsTheOrderOfHostEntries) {
  EXPECT_THAT(describe_nodes("c,a,c,b", {.distribution = kArbitrary}),
              ElementsAre("c=0,2", "a=1", "b=3"));
  EXPECT_THAT(describe_nodes("a:2,b*2,a,c", {.rank_count = 5, .distribution = kArbitrary}),
              ElementsAre("a=0-1,4", "b=2-3"));
  EXPECT_THAT(describe_nodes("a:2,b*2,a", {.distribution = kSequential}),
              ElementsAre("a=0,3", "b=1-2"));
}

TEST(Placement, RefusesOptionsThatContradictTheHostEntries) {
  for (PlacementRequest request :
       std::vector<PlacementRequest>{{.rank_count = 4}, {.ranks_per_node = 1}, {.node_count = 1}}) {
    request.distribution = kArbitrary;
    EXPECT_THROW(describe_nodes("a,b,a", request), UsageError);
  }
  EXPECT_THROW(place_ranks({{"a"}}, {.distribution = kSequential}), UsageError);
}

TEST(Placement, OmitsExcludedHosts) {
  const PlacementRequest request{.spare_node_count = 1,
                                 .excluded_hosts = parse_host_list("a,c.x,w.1.x,f,absent")};
  const Placement placement = place_ranks(parse_host_list("u@a.x,b,c,w.1.x,w.2.x,e,f"), request);
  EXPECT_THAT(placement.node_hosts, ElementsAre("b", "w.2.x"));
  EXPECT_THAT(placement.node_indexes, ElementsAre(1, 4));
  EXPECT_THAT(placement.spare_hosts, ElementsAre("e"));
  EXPECT_THROW(describe_nodes("a,f", request), UsageError);
}

// Returns the hosts of each member's ranks.
std::vector<std::string> describe_members(std::string_view hosts, uint32_t rank_count,
                                          uint32_t member_count) {
  const Placement placement =
      place_ranks(parse_host_list(hosts), {.rank_count = rank_count, .member_count = member_count});
  std::vector<std::string> members;
  for (const RankMap& blocks : placement.member_maps) {
    const JobMap map = JobMap::from_blocks(blocks).value();
    std::string& member = members.emplace_back();
    for (Rank rank = 0; rank < map.get_rank_count(); ++rank) {
      member += placement.node_hosts.at(map.get_node(rank));
    }
  }
  return members;
}

TEST(Placement, LetsMembersShareANodeOnlyIfNodesAreTooFew) {
  EXPECT_THAT(describe_members("a:2,b:2,c:2,d:2", 6, 2), ElementsAre("aab", "ccd"));
  EXPECT_THAT(describe_members("a:2,b:2,c:2", 6, 2), ElementsAre("aab", "bcc"));
  EXPECT_THAT(describe_members("a:4,b:4", 4, 2), ElementsAre("aa", "bb"));
  EXPECT_THAT(describe_members("a:5,b:5", 6, 3), ElementsAre("aa", "aa", "bb"));
  EXPECT_THAT(describe_members("a,b,c", 8, 2), ElementsAre("aaaa", "bbcc"));
  EXPECT_THAT(describe_members("a,b,c,d,e,f", 4, 2), ElementsAre("ab", "de"));
  EXPECT_THAT(describe_members("a,b", 4, 4), ElementsAre("a", "a", "b", "b"));
}

TEST(Placement, RefusesWhatDoesNotFit) {
  EXPECT_THROW(describe_nodes("a:2,b", {.rank_count = 4}), UsageError);
  EXPECT_THROW(describe_nodes("a,b", {.rank_count = 5, .ranks_per_node = 2}), UsageError);
  EXPECT_THROW(describe_nodes("a", {.rank_count = kMaxRanksPerNode + 1}), UsageError);
  EXPECT_THROW(describe_nodes("a,b", {.nodes_per_host = kMaxNodeCount}), UsageError);
}

}  // namespace
}  // namespace banyan::cli
