#include "core/topology/tree.hpp"

#include <algorithm>
#include <bit>

#include "core/topology/node_table.hpp"

namespace banyan {
namespace {

// The part that contains `node` when `range` is split into at most `radix` near-equal parts.
IndexRange find_group(IndexRange range, uint32_t radix, NodeIndex node) {
  const uint64_t size = range.size();
  const uint64_t group_count = std::min<uint64_t>(radix, size);
  const uint64_t index = ((node - range.first + 1) * group_count - 1) / size;
  return {static_cast<uint32_t>(range.first + index * size / group_count),
          static_cast<uint32_t>(range.first + (index + 1) * size / group_count)};
}

}  // namespace

Tree::Tree(uint32_t node_count, uint32_t radix, IndexSet dead_nodes, const IndexSet& bypassed_nodes,
           const IndexSet& leaf_nodes)
    : node_count_(node_count),
      launch_node_count_(node_count),
      radix_(radix),
      dead_nodes_(std::move(dead_nodes)),
      ineligible_heads_(dead_nodes_ | leaf_nodes),
      avoided_heads_(ineligible_heads_ | bypassed_nodes) {}

Tree::Tree(const NodeTable& table, const IndexSet& dead_nodes, const IndexSet& bypassed_nodes,
           const IndexSet& leaf_nodes)
    : Tree(table.get_node_count(), table.get_radix(), dead_nodes, bypassed_nodes, leaf_nodes) {
  launch_node_count_ = table.get_launch_node_count();
  if (node_count_ == launch_node_count_) return;
  const IndexRange unused_indexes{node_count_, find_root_group(node_count_ - 1).end};
  dead_nodes_.insert(unused_indexes);
  ineligible_heads_.insert(unused_indexes);
  avoided_heads_.insert(unused_indexes);
}

IndexRange Tree::find_root_group(NodeIndex node) const {
  if (node < launch_node_count_) return find_group({0, launch_node_count_}, radix_, node);
  const NodeIndex first = launch_node_count_ * std::bit_floor(node / launch_node_count_);
  return {first, 2 * first};
}

std::optional<NodeIndex> Tree::find_head(IndexRange group) const {
  NodeIndex head = avoided_heads_.find_next_absent(group.first);
  if (head >= group.end) head = ineligible_heads_.find_next_absent(group.first);
  return head < group.end ? std::optional(head) : std::nullopt;
}

Tree::Position Tree::find_position(NodeIndex node) const {
  NodeIndex parent = kRootNode;
  for (IndexRange range{0, node_count_}; range.contains(node);) {
    const IndexRange group =
        range.first == 0 ? find_root_group(node) : find_group(range, radix_, node);
    const auto head = find_head(group);
    if (head == node) return {parent, group};
    parent = head.value_or(parent);
    range = {group.first + 1, group.end};
  }
  return {parent, {node, node + 1}};
}

NodeIndex Tree::get_parent(NodeIndex node) const { return find_position(node).parent; }

IndexRange Tree::get_subtree(NodeIndex node) const {
  if (node == kRootNode) return {0, node_count_};
  const IndexRange subtree = find_position(node).subtree;
  return {subtree.first, std::min(subtree.end, std::max(node_count_, node + 1))};
}

void Tree::append_children(NodeIndex node, IndexRange group,
                           std::vector<NodeIndex>& children) const {
  if (const auto head = find_head(group); head && *head != node) {
    children.push_back(*head);
    return;
  }
  if (dead_nodes_.find_next_absent(group.first) >= group.end) return;
  if (group.first != node && !dead_nodes_.contains(group.first)) children.push_back(group.first);
  const IndexRange rest{group.first + 1, group.end};
  for (IndexRange part{0, rest.first}; part.end < rest.end;) {
    part = find_group(rest, radix_, part.end);
    append_children(node, part, children);
  }
}

std::vector<NodeIndex> Tree::get_children(NodeIndex node) const {
  std::vector<NodeIndex> children;
  if (node != kRootNode) {
    append_children(node, find_position(node).subtree, children);
    return children;
  }
  for (IndexRange group; group.end < node_count_;) {
    group = find_root_group(group.end);
    append_children(node, group, children);
  }
  return children;
}

NodeIndex Tree::get_next_hop(NodeIndex node, NodeIndex destination) const {
  for (NodeIndex hop = destination; hop != kRootNode;) {
    const NodeIndex parent = get_parent(hop);
    if (parent == node) return hop;
    hop = parent;
  }
  return get_parent(node);
}

}  // namespace banyan
