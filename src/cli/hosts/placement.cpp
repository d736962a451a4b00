#include "cli/hosts/placement.hpp"

#include <algorithm>
#include <filesystem>
#include <set>

#include "cli/hosts/program_placement.hpp"
#include "cli/text/usage_error.hpp"
#include "core/job/slot_allocation.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

// An unknown host is allowed, so a file's name without a slash would silently exclude nothing.
void check_excluded_file(const HostList& hosts, const HostList& excluded_hosts) {
  if (excluded_hosts.size() != 1) return;
  const std::string& name = excluded_hosts.front().name;
  std::error_code error;
  if (contains_host(hosts, name) || !std::filesystem::is_regular_file(name, error)) return;
  throw UsageError("--exclude {0} names none of the job's hosts; for the file, write ./{0}", name);
}

// The nodes that are not excluded, numbered through all hosts.
std::vector<NodeIndex> list_available_nodes(const HostList& hosts,
                                            const PlacementRequest& request) {
  const uint64_t total_count = uint64_t{request.nodes_per_host} * hosts.size();
  if (total_count > kMaxNodeCount) {
    throw UsageError("{} hosts with --nodes-per-host {} exceed the limit of {} nodes", hosts.size(),
                     request.nodes_per_host, kMaxNodeCount);
  }
  check_excluded_file(hosts, request.excluded_hosts);
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < total_count; ++node) {
    const Host& host = hosts[node / request.nodes_per_host];
    if (!contains_host(request.excluded_hosts, host.name)) nodes.push_back(node);
  }
  if (nodes.empty() && total_count > 0) {
    throw UsageError("--exclude leaves none of the {} node(s)", total_count);
  }
  if (request.spare_node_count >= nodes.size()) {
    throw UsageError("--spare-nodes {} leaves none of the {} node(s) for ranks",
                     request.spare_node_count, nodes.size());
  }
  return nodes;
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

uint32_t count_max_node_ranks(const std::vector<RankMap>& maps) {
  std::vector<uint32_t> rank_counts;
  for (const RankMap& map : maps) add_rank_counts(JobMap::from_blocks(map).value(), rank_counts);
  return std::ranges::max(rank_counts);
}

// A spare takes all ranks of the node that it replaces.
void check_spare_host(const Host& host, const std::vector<RankMap>& maps) {
  if (host.max_slot_count == kMaxRanksPerNode) return;
  if (const uint32_t count = count_max_node_ranks(maps); count > host.max_slot_count) {
    throw UsageError("spare host {} has max_slots={}, but may replace a node with {} ranks",
                     host.name, host.max_slot_count, count);
  }
}

uint32_t count_ranks(const std::vector<RankMap>& maps) {
  return maps.size() * JobMap::from_blocks(maps.front()).value().get_rank_count();
}

// The request for an ensemble of only the selected members, each with its share of the ranks and of
// --nodes.
PlacementRequest select_members(std::span<const Host> nodes, PlacementRequest request) {
  if (request.member_indexes.empty()) return request;
  if (const auto index = request.member_indexes.find_next(request.member_count)) {
    throw UsageError("--member-indexes has {}, but --members {} has the indexes 0 to {}", *index,
                     request.member_count, request.member_count - 1);
  }
  const uint32_t count = request.member_indexes.size();
  if (!request.rank_count && request.node_count && request.ranks_per_node) {
    request.rank_count = *request.node_count * *request.ranks_per_node;
  }
  const uint32_t rank_count =
      request.rank_count ? *request.rank_count : count_ranks(map_ranks(nodes, request));
  request.rank_count = get_member_size(rank_count, request.member_count) * count;
  if (request.node_count) {
    request.node_count = (*request.node_count * count - 1) / request.member_count + 1;
  }
  request.member_count = count;
  return request;
}

bool has_slot_counts(std::span<const Host> hosts) {
  return std::ranges::any_of(hosts, [](const Host& host) { return host.slot_count.has_value(); });
}

// Fewer members would each be spread over more nodes. So the selected members are placed with as
// many of the others as the slots hold.
std::vector<RankMap> map_selected_members(std::span<const Host> nodes, PlacementRequest selection,
                                          uint32_t ensemble_size) {
  const bool is_spread = selection.distribution == Distribution::kCyclic ||
                         selection.distribution == Distribution::kSpreadBlock;
  const bool has_slots = selection.ranks_per_node || has_slot_counts(nodes);
  if (selection.member_indexes.empty() || selection.node_count || !is_spread || !has_slots) {
    return map_ranks(nodes, selection);
  }
  uint32_t slot_count = 0;
  for (const Host& host : nodes) {
    slot_count += selection.ranks_per_node.value_or(host.slot_count.value_or(1));
  }
  const uint32_t selected_count = selection.member_count;
  const uint32_t member_size = selection.rank_count.value_or(0) / selected_count;
  selection.member_count = std::clamp(slot_count / member_size, selected_count, ensemble_size);
  selection.rank_count = selection.member_count * member_size;
  const std::vector<RankMap> maps = map_ranks(nodes, selection);
  std::vector<RankMap> selected_maps;
  for (const uint32_t index : selection.member_indexes.to_vector()) {
    selected_maps.push_back(maps[maps.size() == ensemble_size ? index : selected_maps.size()]);
  }
  return selected_maps;
}

}  // namespace

Placement place_ranks(const HostList& hosts, const PlacementRequest& request) {
  std::vector<NodeIndex> node_indexes = list_available_nodes(hosts, request);
  const auto copy_nodes = [&] {
    HostList copies;
    copies.reserve(node_indexes.size());
    for (const NodeIndex node : node_indexes) {
      copies.push_back(hosts[node / request.nodes_per_host]);
    }
    return copies;
  };
  // A copy of a large tree's hosts costs more than the placement of a small job.
  const bool is_identity = request.nodes_per_host == 1 && node_indexes.size() == hosts.size();
  HostList copied_nodes = is_identity ? HostList() : copy_nodes();
  std::span<const Host> nodes =
      is_identity ? std::span(hosts) : std::span<const Host>(copied_nodes);
  const HostList spares(nodes.end() - request.spare_node_count, nodes.end());
  nodes = nodes.first(nodes.size() - spares.size());
  node_indexes.resize(nodes.size());

  if (!request.member_indexes.empty() && !request.rank_count && !request.node_count &&
      nodes.size() + spares.size() < hosts.size() * request.nodes_per_host) {
    throw UsageError(
        "--member-indexes needs -n, the ranks of all {} members, because --exclude would change "
        "their size",
        request.member_count);
  }
  PlacementRequest selection = select_members(nodes, request);
  std::ranges::copy(spares, std::back_inserter(selection.excluded_hosts));
  Placement placement;
  if (request.programs.empty()) {
    placement.member_maps = map_selected_members(nodes, selection, request.member_count);
  } else {
    copied_nodes = copy_nodes();
    placement.member_maps = map_programs(copied_nodes, selection);
    nodes = copied_nodes;  // with the programs' own hosts
  }
  placement.member_indexes = (request.member_indexes.empty() ? IndexSet({0, request.member_count})
                                                             : request.member_indexes)
                                 .to_vector();
  placement.rank_count = count_ranks(placement.member_maps);
  const std::vector<NodeIndex> used_nodes = remove_unused_nodes(placement.member_maps);
  for (NodeIndex node = 0; node < node_indexes.size() && !request.node_count; ++node) {
    if (!std::ranges::binary_search(used_nodes, node)) placement.idle_hosts.push_back(nodes[node]);
  }
  for (const NodeIndex node : used_nodes) {
    placement.used_hosts.push_back(nodes[node]);
    if (node < node_indexes.size()) placement.node_indexes.push_back(node_indexes[node]);
    placement.node_hosts.push_back(nodes[node].name);
  }
  for (const Host& host : spares) {
    check_spare_host(host, placement.member_maps);
    placement.spare_hosts.push_back(host.name);
  }
  return placement;
}

HostList select_retry_hosts(const HostList& hosts, const PlacementRequest& request,
                            const Placement& placement, uint32_t retry_count) {
  if (retry_count == 0 || request.node_count || request.spare_node_count != 0 ||
      request.nodes_per_host > 1 || !request.programs.empty() ||
      request.distribution == Distribution::kArbitrary ||
      request.distribution == Distribution::kSequential) {
    return {};
  }
  const std::set<std::string_view> used_hosts(placement.node_hosts.begin(),
                                              placement.node_hosts.end());
  const uint32_t default_slot_count =
      has_slot_counts(hosts) ? 1 : count_max_node_ranks(placement.member_maps);
  HostList retry_hosts;
  for (Host host : hosts) {
    if (retry_hosts.size() == uint64_t{retry_count} * used_hosts.size()) break;
    if (used_hosts.contains(host.name) || contains_host(request.excluded_hosts, host.name)) {
      continue;
    }
    host.slot_count =
        std::min(host.max_slot_count,
                 request.ranks_per_node.value_or(host.slot_count.value_or(default_slot_count)));
    retry_hosts.push_back(std::move(host));
  }
  return retry_hosts;
}

}  // namespace banyan::cli
