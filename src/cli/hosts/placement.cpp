#include "cli/hosts/placement.hpp"

#include <algorithm>
#include <numeric>
#include <span>

#include "cli/usage_error.hpp"
#include "core/job/slot_allocation.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

using Counts = std::vector<uint32_t>;

// A member's rank counts on consecutive nodes.
struct MemberNodes {
  NodeIndex first_node = 0;
  Counts rank_counts;
};

// When a member may start on a node that has ranks of the previous one.
enum class NodeSharing : uint8_t { kNever, kIfMemberFits, kAlways };

uint32_t sum_counts(std::span<const uint32_t> counts) {
  return std::reduce(counts.begin(), counts.end());
}

// Equal counts, as far as slot_counts allow; the first nodes take the remainder.
Counts spread_ranks(std::span<const uint32_t> slot_counts, uint32_t rank_count) {
  Counts counts(slot_counts.size());
  while (rank_count > 0) {
    for (size_t node = 0; node < counts.size() && rank_count > 0; ++node) {
      if (counts[node] == slot_counts[node]) continue;
      ++counts[node];
      --rank_count;
    }
  }
  return counts;
}

// Gives each member an equal share of the nodes, or each node an equal share of the members.
// Returns fewer than member_count entries if the slots do not allow that.
std::vector<MemberNodes> spread_members(Counts free_counts, uint32_t member_count,
                                        uint32_t member_size) {
  std::vector<MemberNodes> members;
  for (uint64_t member = 0; member < member_count; ++member) {
    const size_t first = member * free_counts.size() / member_count;
    const size_t end = std::max((member + 1) * free_counts.size() / member_count, first + 1);
    const auto nodes = std::span(free_counts).subspan(first, end - first);
    if (sum_counts(nodes) < member_size) break;
    members.push_back({static_cast<NodeIndex>(first), spread_ranks(nodes, member_size)});
    std::ranges::transform(nodes, members.back().rank_counts, nodes.begin(), std::minus<>());
  }
  return members;
}

// Fills nodes in order. Returns fewer than member_count entries if the nodes run out.
std::vector<MemberNodes> fill_nodes(const Counts& slot_counts, uint32_t member_count,
                                    uint32_t member_size, NodeSharing sharing) {
  std::vector<MemberNodes> members;
  Counts free_counts = slot_counts;
  for (NodeIndex node = 0; members.size() < member_count;) {
    MemberNodes member{.first_node = node};
    for (uint32_t remaining_count = member_size; remaining_count > 0; ++node) {
      if (node == free_counts.size()) return members;
      const uint32_t count = std::min(free_counts[node], remaining_count);
      member.rank_counts.push_back(count);
      free_counts[node] -= count;
      remaining_count -= count;
    }
    members.push_back(std::move(member));
    if (sharing == NodeSharing::kAlways ||
        (sharing == NodeSharing::kIfMemberFits && free_counts[node - 1] >= member_size)) {
      --node;
    }
  }
  return members;
}

RankMap make_rank_map(const MemberNodes& member, bool is_cyclic) {
  RankMap map;
  const uint32_t round_count = is_cyclic ? std::ranges::max(member.rank_counts) : 1;
  for (uint32_t round = 0; round < round_count; ++round) {
    for (uint32_t index = 0; index < member.rank_counts.size(); ++index) {
      const uint32_t count = member.rank_counts[index];
      if (count > round) append_node_ranks(map, member.first_node + index, is_cyclic ? 1 : count);
    }
  }
  return map;
}

// The number of nodes that may get ranks.
uint32_t count_usable_nodes(const HostList& hosts, const PlacementRequest& request) {
  const uint64_t total_count = uint64_t{request.nodes_per_host} * hosts.size();
  if (total_count > kMaxNodeCount) {
    throw UsageError("{} hosts with --nodes-per-host {} exceed the limit of {} nodes", hosts.size(),
                     request.nodes_per_host, kMaxNodeCount);
  }
  if (request.spare_node_count >= total_count) {
    throw UsageError("--spare-nodes {} leaves none of the {} node(s) for ranks",
                     request.spare_node_count, total_count);
  }
  const auto count = static_cast<uint32_t>(total_count - request.spare_node_count);
  if (request.node_count.value_or(count) > count) {
    throw UsageError("--nodes {} exceeds the {} available node(s)", *request.node_count, count);
  }
  return request.node_count.value_or(count);
}

// Raises `slot_counts` evenly, up to `max_counts`, until they hold rank_count ranks.
void add_slots(Counts& slot_counts, const Counts& max_counts, uint32_t rank_count) {
  if (rank_count > slot_counts.size() * kMaxRanksPerNode) {
    throw UsageError("-n {} on {} node(s) exceeds the limit of {} ranks per node", rank_count,
                     slot_counts.size(), kMaxRanksPerNode);
  }
  if (rank_count > sum_counts(max_counts)) {
    throw UsageError("-n {} exceeds the hosts' max_slots, which add up to {}", rank_count,
                     sum_counts(max_counts));
  }
  while (sum_counts(slot_counts) < rank_count) {
    for (size_t node = 0; node < slot_counts.size(); ++node) {
      slot_counts[node] = std::min(slot_counts[node] + 1, max_counts[node]);
    }
  }
}

// Renumbers the nodes of `maps` without gaps, and returns their previous indexes.
std::vector<NodeIndex> remove_unused_nodes(std::vector<RankMap>& maps) {
  IndexSet used_nodes;
  for (const RankMap& map : maps) used_nodes |= JobMap::from_blocks(map).value().get_all_nodes();
  const std::vector<NodeIndex> nodes = used_nodes.to_vector();
  for (RankMap& map : maps) {
    map = renumber_nodes(map, [&](NodeIndex node) {
      return static_cast<NodeIndex>(std::ranges::lower_bound(nodes, node) - nodes.begin());
    });
  }
  return nodes;
}

// A spare takes all ranks of the node that it replaces.
void check_spare_host(const Host& host, const std::vector<RankMap>& maps) {
  if (host.max_slot_count == kMaxRanksPerNode) return;
  Counts rank_counts;
  for (const RankMap& map : maps) add_rank_counts(JobMap::from_blocks(map).value(), rank_counts);
  if (const uint32_t count = std::ranges::max(rank_counts); count > host.max_slot_count) {
    throw UsageError("spare host {} has max_slots={}, but may replace a node with {} ranks",
                     host.name, host.max_slot_count, count);
  }
}

}  // namespace

std::vector<RankMap> map_members(const Counts& slot_counts, uint32_t rank_count,
                                 const PlacementRequest& request, bool is_spread) {
  using enum NodeSharing;
  if (rank_count % request.member_count != 0) {
    throw UsageError("--members {} does not divide the {} rank(s); set -n to a multiple",
                     request.member_count, rank_count);
  }
  const uint32_t member_size = rank_count / request.member_count;
  const uint32_t member_count =
      std::min(request.member_count, sum_counts(slot_counts) / member_size);
  std::vector<MemberNodes> members;
  if (is_spread) members = spread_members(slot_counts, member_count, member_size);
  for (const NodeSharing sharing : {kNever, kIfMemberFits, kAlways}) {
    if (members.size() == member_count) break;
    members = fill_nodes(slot_counts, member_count, member_size, sharing);
  }
  std::vector<RankMap> maps;
  maps.reserve(request.member_count);
  for (uint32_t index = 0; index < request.member_count; ++index) {
    maps.push_back(make_rank_map(members[index % members.size()], request.is_cyclic));
  }
  return maps;
}

Placement place_ranks(const HostList& hosts, const PlacementRequest& request) {
  const auto get_host = [&](size_t node) -> const Host& {
    return hosts[node / request.nodes_per_host];
  };
  const bool is_unlimited =
      request.rank_count && !request.ranks_per_node &&
      std::ranges::none_of(hosts, [](const Host& host) { return host.slot_count.has_value(); });
  Counts slot_counts(count_usable_nodes(hosts, request), kMaxRanksPerNode);
  Counts max_counts = slot_counts;
  for (size_t node = 0; node < slot_counts.size() && !is_unlimited; ++node) {
    slot_counts[node] = request.ranks_per_node.value_or(get_host(node).slot_count.value_or(1));
    max_counts[node] = get_host(node).max_slot_count;
    if (slot_counts[node] > max_counts[node]) {
      throw UsageError("--ppn {} exceeds max_slots={} of host {}", slot_counts[node],
                       max_counts[node], get_host(node).name);
    }
  }
  Placement placement{.rank_count = request.rank_count.value_or(sum_counts(slot_counts))};
  if (is_unlimited || request.allows_oversubscription) {
    add_slots(slot_counts, max_counts, placement.rank_count);
  }
  if (placement.rank_count / (request.can_queue_members ? request.member_count : 1) >
      sum_counts(slot_counts)) {
    throw UsageError(
        "-n {} exceeds the {} slot(s) of {} node(s){}; add nodes or raise --ppn",
        placement.rank_count, sum_counts(slot_counts), slot_counts.size(),
        request.can_queue_members && request.member_count > 1 ? ", even for one member" : "");
  }
  placement.member_maps = map_members(
      slot_counts, placement.rank_count, request,
      is_unlimited || request.is_cyclic || (request.node_count && !request.ranks_per_node));
  placement.node_indexes = remove_unused_nodes(placement.member_maps);
  for (const NodeIndex node : placement.node_indexes) {
    placement.node_hosts.push_back(get_host(node).name);
  }
  const size_t node_count = hosts.size() * request.nodes_per_host;
  for (size_t node = node_count - request.spare_node_count; node < node_count; ++node) {
    check_spare_host(get_host(node), placement.member_maps);
    placement.spare_hosts.push_back(get_host(node).name);
  }
  return placement;
}

}  // namespace banyan::cli
