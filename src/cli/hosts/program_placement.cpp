#include "cli/hosts/program_placement.hpp"

#include <algorithm>
#include <map>

#include "cli/text/usage_error.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

// Places the programs of one member.
class ProgramMapper {
 public:
  // `job_nodes` are the indexes of those `nodes` that programs without hosts may use.
  ProgramMapper(std::vector<Host>& nodes, IndexRange job_nodes, const PlacementRequest& request)
      : nodes_(nodes),
        job_nodes_(job_nodes),
        request_(request),
        rank_nodes_(request.programs.size()) {}

  RankMap map_member() {
    const std::vector<ProgramPlacement>& programs = request_.programs;
    for (size_t index = 0; index < programs.size(); ++index) {
      if (!programs[index].request.hosts.empty()) place_program(index);
    }
    for (size_t index = 0; index < programs.size(); ++index) {
      if (rank_nodes_[index].empty()) place_program(index);
    }
    for (const auto& [node, count] : rank_counts_) {
      if (count <= nodes_[node].max_slot_count) continue;
      throw UsageError("the programs put {} ranks on {}, which exceeds its limit of {}", count,
                       nodes_[node].name, nodes_[node].max_slot_count);
    }
    std::vector<NodeIndex> all_nodes;
    for (const auto& nodes : rank_nodes_) std::ranges::copy(nodes, std::back_inserter(all_nodes));
    return compress_rank_nodes(all_nodes);
  }

 private:
  // The nodes that one call of map_ranks may use.
  struct Candidates {
    void add_node(NodeIndex node, Host host) {
      indexes.push_back(node);
      hosts.push_back(std::move(host));
    }

    std::vector<NodeIndex> indexes;
    std::vector<Host> hosts;
  };

  void place_program(size_t index) {
    const ProgramPlacement& program = request_.programs[index];
    try {
      if (!program.is_separate) {
        place_remaining_programs(index);
      } else if (program.request.hosts.empty()) {
        place_on_unused_nodes(index);
      } else {
        rank_nodes_[index] =
            map_candidates(list_named_nodes(program.request.hosts), program.request);
      }
    } catch (const UsageError& error) {
      throw UsageError("program {}: {}", index + 1, error.what());
    }
  }

  // Returns the node of each rank.
  std::vector<NodeIndex> map_candidates(const Candidates& candidates, PlacementRequest request) {
    if (candidates.hosts.empty()) {
      throw UsageError("no node is left for it; add nodes, or lower other programs' --nodes");
    }
    request.allows_oversubscription |= request_.allows_oversubscription;
    const JobMap map = JobMap::from_blocks(map_ranks(candidates.hosts, request).front()).value();
    std::vector<NodeIndex> nodes(map.get_rank_count());
    for (Rank rank = 0; rank < nodes.size(); ++rank) {
      nodes[rank] = candidates.indexes[map.get_node(rank)];
      ++rank_counts_[nodes[rank]];
    }
    return nodes;
  }

  Candidates list_named_nodes(const HostList& hosts) {
    std::map<std::string, NodeIndex> first_nodes;
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      first_nodes.emplace(nodes_[node].name, node);
    }
    Candidates candidates;
    for (const Host& host : hosts) {
      if (contains_host(request_.excluded_hosts, host.name)) continue;
      const NodeIndex first_node = first_nodes.emplace(host.name, nodes_.size()).first->second;
      if (first_node == nodes_.size()) nodes_.insert(nodes_.end(), request_.nodes_per_host, host);
      if (nodes_.size() > kMaxNodeCount) {
        throw UsageError("the programs' hosts exceed the limit of {} nodes", kMaxNodeCount);
      }
      for (NodeIndex node = first_node; node < nodes_.size() && nodes_[node].name == host.name;
           ++node) {
        candidates.add_node(node, host);
      }
    }
    if (candidates.hosts.empty()) throw UsageError("all of its hosts are excluded or spares");
    return candidates;
  }

  // Leaves enough nodes for the separate programs after program `index`.
  std::vector<NodeIndex> list_unused_nodes(size_t index) const {
    std::vector<NodeIndex> nodes;
    for (NodeIndex node = job_nodes_.first; node < job_nodes_.end; ++node) {
      if (!rank_counts_.contains(node)) nodes.push_back(node);
    }
    for (const auto& [request, is_separate] : std::span(request_.programs).subspan(index + 1)) {
      if (!is_separate || !request.hosts.empty()) continue;
      const uint32_t ranks_per_node = request.ranks_per_node.value_or(kMaxRanksPerNode);
      const size_t count =
          request.node_count.value_or((request.rank_count.value_or(1) - 1) / ranks_per_node + 1);
      if (count > nodes.size()) break;  // reported when that program is placed
      nodes.resize(nodes.size() - count);
    }
    return nodes;
  }

  void place_on_unused_nodes(size_t index) {
    Candidates candidates;
    for (const NodeIndex node : list_unused_nodes(index)) candidates.add_node(node, nodes_[node]);
    rank_nodes_[index] = map_candidates(candidates, request_.programs[index].request);
    for (const NodeIndex node : rank_nodes_[index]) exclusive_nodes_.insert(node);
  }

  Candidates list_free_slots(size_t index) const {
    const std::vector<NodeIndex> unused_nodes = list_unused_nodes(index);
    Candidates candidates;
    for (NodeIndex node = job_nodes_.first; node < job_nodes_.end; ++node) {
      if (exclusive_nodes_.contains(node)) continue;
      Host host = nodes_[node];
      if (request_.ranks_per_node) host.slot_count = request_.ranks_per_node;
      if (const auto used = rank_counts_.find(node); used == rank_counts_.end()) {
        if (!std::ranges::binary_search(unused_nodes, node)) continue;
      } else if (host.slot_count > used->second) {
        *host.slot_count -= used->second;
      } else if (!unused_nodes.empty() || (host.slot_count && !request_.allows_oversubscription)) {
        continue;
      }
      candidates.add_node(node, std::move(host));
    }
    return candidates;
  }

  void place_remaining_programs(size_t first_index) {
    PlacementRequest common{.distribution = request_.distribution,
                            .plane_size = request_.plane_size};
    for (const auto& [request, is_separate] : request_.programs) {
      if (is_separate) continue;
      common.rank_count = common.rank_count.value_or(0) + request.rank_count.value_or(1);
      if (request_.ranks_per_node) continue;
      std::ranges::copy(request.cpu_demands, std::back_inserter(common.cpu_demands));
    }
    const std::vector<NodeIndex> nodes = map_candidates(list_free_slots(first_index), common);
    auto next = nodes.begin();
    for (size_t index = first_index; index < request_.programs.size(); ++index) {
      const auto& [request, is_separate] = request_.programs[index];
      if (is_separate) continue;
      rank_nodes_[index].assign(next, next + request.rank_count.value_or(1));
      next += request.rank_count.value_or(1);
    }
  }

  std::vector<Host>& nodes_;
  IndexRange job_nodes_;
  const PlacementRequest& request_;
  std::vector<std::vector<NodeIndex>> rank_nodes_;  // by program and rank
  std::map<NodeIndex, uint32_t> rank_counts_;       // of the nodes that have ranks
  IndexSet exclusive_nodes_;
};

}  // namespace

std::vector<RankMap> map_programs(std::vector<Host>& nodes, const PlacementRequest& request) {
  const bool has_named_hosts = std::ranges::any_of(
      request.programs, [](const auto& program) { return !program.request.hosts.empty(); });
  if (has_named_hosts && (request.member_count > 1 || request.can_queue_members)) {
    throw UsageError("a program's own --hosts excludes --members and --tree; give it --nodes");
  }
  const uint64_t node_count = count_requested_nodes(nodes, request);
  // A resident tree moves each member to free nodes.
  const uint32_t share_count = request.can_queue_members ? 1 : request.member_count;
  std::vector<RankMap> maps;
  for (uint32_t share = 0; share < share_count; ++share) {
    const IndexRange job_nodes{static_cast<NodeIndex>(share * node_count / share_count),
                               static_cast<NodeIndex>((share + 1) * node_count / share_count)};
    maps.push_back(ProgramMapper(nodes, job_nodes, request).map_member());
  }
  maps.resize(request.member_count, RankMap(maps.front()));
  return maps;
}

}  // namespace banyan::cli
