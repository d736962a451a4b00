#include "core/store/transfer_tree.hpp"

#include <algorithm>

#include "core/topology/tree.hpp"

namespace banyan {
namespace {

constexpr uint32_t kTransferRadix = 2;

// Appends the neighbours of `self` in the tree over the sorted `members`, rooted at the first.
void append_neighbours(std::span<const NodeIndex> members, NodeIndex self,
                       std::vector<NodeIndex>& neighbours) {
  if (members.size() < 2 || !std::ranges::binary_search(members, self)) return;
  const auto descendants = members.subspan(1);
  const Tree tree(static_cast<uint32_t>(descendants.size()), kTransferRadix);
  NodeIndex index = kRootNode;
  if (self != members.front()) {
    index =
        static_cast<NodeIndex>(std::ranges::lower_bound(descendants, self) - descendants.begin());
    const NodeIndex parent = tree.get_parent(index);
    neighbours.push_back(parent == kRootNode ? members.front() : descendants[parent]);
  }
  for (const NodeIndex child : tree.get_children(index)) neighbours.push_back(descendants[child]);
}

}  // namespace

std::vector<NodeIndex> get_transfer_neighbours(const NodeTable& table, const IndexSet& nodes,
                                               NodeIndex self) {
  std::vector<NodeIndex> run_heads;
  std::vector<NodeIndex> own_run;
  for (const NodeIndex node : nodes.to_vector()) {
    if (run_heads.empty() ||
        table.get_machine_index(node) != table.get_machine_index(run_heads.back())) {
      run_heads.push_back(node);
      if (node <= self) own_run.clear();
    }
    if (run_heads.back() <= self) own_run.push_back(node);
  }
  std::vector<NodeIndex> neighbours;
  append_neighbours(run_heads, self, neighbours);
  append_neighbours(own_run, self, neighbours);
  return neighbours;
}

}  // namespace banyan
