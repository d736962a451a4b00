// The part of placement.hpp that distributes ranks over a list of nodes.
#include <algorithm>
#include <numeric>
#include <span>
#include <tuple>
#include <utility>

#include "cli/hosts/placement.hpp"
#include "cli/text/usage_error.hpp"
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

// Gives each member an equal share of the nodes, or each node an equal share of the members.
// Returns fewer than member_count entries if the slots do not allow that.
std::vector<MemberNodes> spread_members(Counts free_counts, uint32_t member_count,
                                        uint32_t member_size, uint32_t plane_size) {
  std::vector<MemberNodes> members;
  for (uint64_t member = 0; member < member_count; ++member) {
    const size_t first = member * free_counts.size() / member_count;
    const size_t end = std::max((member + 1) * free_counts.size() / member_count, first + 1);
    const auto nodes = std::span(free_counts).subspan(first, end - first);
    if (sum_counts(nodes) < member_size) break;
    members.push_back(
        {static_cast<NodeIndex>(first), spread_ranks(nodes, member_size, plane_size)});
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

// slot_counts must suffice for one member. is_spread: use all nodes; otherwise fill each node
// before the next.
std::vector<RankMap> map_members(const Counts& slot_counts, uint32_t rank_count,
                                 const PlacementRequest& request, bool is_spread) {
  using enum NodeSharing;
  const bool is_cyclic = request.distribution == Distribution::kCyclic;
  const bool is_packed = request.distribution == Distribution::kPackedBlock && request.node_count;
  const uint32_t member_size = get_member_size(rank_count, request.member_count);
  const uint32_t member_count =
      std::min(request.member_count, sum_counts(slot_counts) / member_size);
  std::vector<MemberNodes> members;
  if (is_spread) {
    members = spread_members(slot_counts, member_count, member_size,
                             is_packed ? kMaxRanksPerNode : request.plane_size);
  }
  for (const NodeSharing sharing : {kNever, kIfMemberFits, kAlways}) {
    if (members.size() == member_count) break;
    members = fill_nodes(slot_counts, member_count, member_size, sharing);
  }
  std::vector<RankMap> maps;
  maps.reserve(request.member_count);
  for (uint32_t index = 0; index < request.member_count; ++index) {
    const MemberNodes& member = members[index % members.size()];
    maps.push_back(number_ranks(member.first_node, member.rank_counts,
                                is_cyclic ? request.plane_size : kMaxRanksPerNode));
  }
  return maps;
}

// Lowers `slot_counts` so that the ranks which fill a node have enough of its CPUs, and each member
// starts on a new node. Changes nothing if the nodes are too few for that.
void fit_slots_to_cpus(std::span<const Host> nodes, const PlacementRequest& request,
                       Counts& slot_counts) {
  Counts counts = slot_counts;
  size_t node = 0;
  for (uint32_t member = 0; member < request.member_count; ++member) {
    uint32_t rank_count = 0;
    uint32_t cpu_count = 0;
    for (const auto [demand_rank_count, cpus_per_rank] : request.cpu_demands) {
      for (uint32_t remaining_count = demand_rank_count; remaining_count > 0;) {
        if (node == counts.size() || !nodes[node].cpu_count) return;
        if (rank_count == 0 ||
            (rank_count < counts[node] && cpu_count + cpus_per_rank <= nodes[node].cpu_count)) {
          ++rank_count;
          cpu_count += cpus_per_rank;
          --remaining_count;
        } else {
          counts[node++] = std::exchange(rank_count, 0);
          cpu_count = 0;
        }
      }
    }
    counts[node++] = rank_count;
  }
  slot_counts = std::move(counts);
}

std::vector<RankMap> map_slots(std::span<const Host> nodes, const PlacementRequest& request) {
  const bool is_unlimited =
      request.rank_count && !request.ranks_per_node &&
      std::ranges::none_of(nodes, [](const Host& host) { return host.slot_count.has_value(); });
  Counts slot_counts(count_requested_nodes(nodes, request), kMaxRanksPerNode);
  Counts max_counts = slot_counts;
  for (size_t node = 0; node < slot_counts.size() && !is_unlimited; ++node) {
    slot_counts[node] = request.ranks_per_node.value_or(nodes[node].slot_count.value_or(1));
    max_counts[node] = nodes[node].max_slot_count;
    if (slot_counts[node] > max_counts[node]) {
      throw UsageError("--ppn {} exceeds max_slots={} of host {}", slot_counts[node],
                       max_counts[node], nodes[node].name);
    }
  }
  const uint32_t rank_count = request.rank_count.value_or(sum_counts(slot_counts));
  const uint32_t concurrent_rank_count =
      rank_count / (request.can_queue_members ? request.member_count : 1);
  if (is_unlimited || request.allows_oversubscription) {
    add_slots(slot_counts, max_counts, is_unlimited ? concurrent_rank_count : rank_count);
  }
  if (concurrent_rank_count > sum_counts(slot_counts)) {
    throw UsageError(
        "-n {} exceeds the {} slot(s) of {} node(s){}; add nodes or raise --ppn", rank_count,
        sum_counts(slot_counts), slot_counts.size(),
        request.can_queue_members && request.member_count > 1 ? ", even for one member" : "");
  }
  const bool is_spread = is_unlimited || request.distribution == Distribution::kCyclic ||
                         request.distribution == Distribution::kSpreadBlock ||
                         (request.node_count && !request.ranks_per_node);
  if (!is_spread && !request.ranks_per_node && !request.cpu_demands.empty()) {
    fit_slots_to_cpus(nodes, request, slot_counts);
  }
  return map_members(slot_counts, rank_count, request, is_spread);
}

// The node of each rank that the hosts' entries describe.
std::vector<NodeIndex> list_entry_nodes(std::span<const Host> nodes, Distribution distribution) {
  std::vector<std::tuple<uint32_t, NodeIndex, uint32_t>> entries;
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    for (const HostEntry& entry : nodes[node].entries) {
      entries.emplace_back(entry.index, node,
                           distribution == Distribution::kSequential ? 1 : entry.slot_count);
    }
  }
  std::ranges::sort(entries);
  std::vector<NodeIndex> rank_nodes;
  for (const auto& [index, node, rank_count] : entries) {
    rank_nodes.insert(rank_nodes.end(), rank_count, node);
  }
  return rank_nodes;
}

// The entries determine the placement, so --ppn and --nodes are only limits.
void check_entry_limits(std::span<const Host> nodes, std::span<const NodeIndex> rank_nodes,
                        const PlacementRequest& request) {
  Counts rank_counts(nodes.size());
  for (const NodeIndex node : rank_nodes) {
    if (++rank_counts[node] > request.ranks_per_node.value_or(kMaxRanksPerNode)) {
      throw UsageError("the host entries put more ranks on {} than --ppn {}", nodes[node].name,
                       rank_counts[node] - 1);
    }
  }
  const size_t node_count = nodes.size() - std::ranges::count(rank_counts, 0U);
  if (request.node_count && node_count > *request.node_count) {
    throw UsageError("the host entries put ranks on {} nodes, which exceeds --nodes {}", node_count,
                     *request.node_count);
  }
}

std::vector<RankMap> map_entries(std::span<const Host> nodes, const PlacementRequest& request) {
  std::vector<NodeIndex> rank_nodes = list_entry_nodes(nodes, request.distribution);
  const char* option = request.distribution == Distribution::kSequential
                           ? "--map-by seq"
                           : "--distribution arbitrary";
  if (rank_nodes.empty()) throw UsageError("{} requires --hosts or --hostfile", option);
  if (request.rank_count > rank_nodes.size()) {
    throw UsageError("{} requires a host entry for each of the {} ranks, but there are {}", option,
                     *request.rank_count, rank_nodes.size());
  }
  rank_nodes.resize(request.rank_count.value_or(rank_nodes.size()));
  check_entry_limits(nodes, rank_nodes, request);
  const uint32_t member_size = get_member_size(rank_nodes.size(), request.member_count);
  std::vector<RankMap> maps;
  for (size_t first = 0; first < rank_nodes.size(); first += member_size) {
    maps.push_back(compress_rank_nodes(std::span(rank_nodes).subspan(first, member_size)));
  }
  return maps;
}

}  // namespace

uint32_t get_member_size(uint32_t rank_count, uint32_t member_count) {
  if (rank_count % member_count != 0) {
    throw UsageError("--members {} does not divide the {} rank(s); set -n to a multiple",
                     member_count, rank_count);
  }
  return rank_count / member_count;
}

RankMap compress_rank_nodes(std::span<const NodeIndex> rank_nodes) {
  RankMap map;
  for (size_t first = 0, end = 1; first < rank_nodes.size(); ++end) {
    if (end < rank_nodes.size() && rank_nodes[end] == rank_nodes[first]) continue;
    append_node_ranks(map, rank_nodes[first], end - first);
    first = end;
  }
  return map;
}

uint32_t count_requested_nodes(std::span<const Host> nodes, const PlacementRequest& request) {
  if (request.node_count > nodes.size()) {
    throw UsageError("--nodes {} exceeds the {} available node(s)", *request.node_count,
                     nodes.size());
  }
  return request.node_count.value_or(nodes.size());
}

std::vector<RankMap> map_ranks(std::span<const Host> nodes, const PlacementRequest& request) {
  const bool follows_entries = request.distribution == Distribution::kArbitrary ||
                               request.distribution == Distribution::kSequential;
  return follows_entries ? map_entries(nodes, request) : map_slots(nodes, request);
}

}  // namespace banyan::cli
