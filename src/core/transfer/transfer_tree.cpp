#include "core/transfer/transfer_tree.hpp"

#include <algorithm>
#include <numeric>

#include "core/topology/tree.hpp"

namespace banyan {
namespace {

constexpr uint32_t kTransferRadix = 2;

// A position is an index into the sorted nodes.
struct Links {
  std::optional<uint32_t> parent_position;
  std::vector<IndexRange> child_subtrees;  // of positions; each begins with the child
};

// Adds the links of `position` in a tree of the ranges between adjacent `bounds`. It is rooted at
// the first range, and each range is represented by its first position.
void add_links(std::span<const uint32_t> bounds, uint32_t position, Links& links) {
  if (bounds.size() < 3 || !std::ranges::binary_search(bounds, position)) return;
  const auto descendants = bounds.subspan(1);
  const Tree tree(static_cast<uint32_t>(descendants.size() - 1), kTransferRadix);
  NodeIndex index = kRootNode;
  if (position != bounds.front()) {
    index = static_cast<NodeIndex>(std::ranges::lower_bound(descendants, position) -
                                   descendants.begin());
    const NodeIndex parent = tree.get_parent(index);
    links.parent_position = parent == kRootNode ? bounds.front() : descendants[parent];
  }
  for (const NodeIndex child : tree.get_children(index)) {
    links.child_subtrees.push_back({descendants[child], descendants[tree.get_subtree(child).end]});
  }
}

}  // namespace

std::vector<TransferNeighbour> get_transfer_neighbours(const NodeTable& table,
                                                       const IndexSet& nodes, NodeIndex self) {
  const std::vector<NodeIndex> members = nodes.to_vector();
  std::vector<uint32_t> run_bounds;
  std::optional<uint32_t> previous_machine;
  for (uint32_t position = 0; position < members.size(); ++position) {
    const uint32_t machine = table.get_machine_index(members[position]);
    if (std::exchange(previous_machine, machine) != machine) run_bounds.push_back(position);
  }
  run_bounds.push_back(nodes.size());

  const auto position =
      static_cast<uint32_t>(std::ranges::lower_bound(members, self) - members.begin());
  const auto run_end = std::ranges::upper_bound(run_bounds, position);
  std::vector<uint32_t> node_bounds(*run_end - run_end[-1] + 1);
  std::iota(node_bounds.begin(), node_bounds.end(), run_end[-1]);
  Links links;
  add_links(run_bounds, position, links);
  add_links(node_bounds, position, links);

  std::vector<TransferNeighbour> neighbours;
  uint32_t remaining_count = nodes.size() - 1;
  for (const auto& [begin, end] : links.child_subtrees) {
    neighbours.push_back({members[begin], end - begin});
    remaining_count -= end - begin;
  }
  if (links.parent_position) {
    neighbours.push_back({members[*links.parent_position], remaining_count});
  }
  return neighbours;
}

}  // namespace banyan
