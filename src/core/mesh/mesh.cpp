#include "core/mesh/mesh.hpp"

#include "core/base/event_log.hpp"

namespace banyan {

Mesh::Mesh(Scheduler& scheduler, const std::shared_ptr<const NodeTable>& table, NodeIndex self)
    : scheduler_(scheduler),
      table_(*table),
      self_(self),
      control_tree_(table_),
      data_tree_(control_tree_) {
  update_control_children();
}

void Mesh::update_control_children() {
  control_children_.clear();
  for (const NodeIndex child : control_tree_.get_children(self_)) {
    control_children_.emplace_back(child, control_tree_.get_subtree(child));
  }
}

std::vector<NodeIndex> Mesh::get_control_children(const IndexSet& nodes) const {
  std::vector<NodeIndex> children;
  if (control_children_.empty()) return children;
  const IndexSet live_nodes = nodes - view_.dead_nodes;
  for (const auto& [child, subtree] : control_children_) {
    if (live_nodes.intersects(subtree)) children.push_back(child);
  }
  return children;
}

bool Mesh::is_quorum(const IndexSet& nodes) const {
  return std::is_gteq(compare_sides(nodes, get_voter_end(), view_.dead_nodes));
}

NodeEntry Mesh::get_entry(NodeIndex node) const {
  return node == kRootNode && view_.root ? *view_.root : table_.get_entry(node);
}

bool Mesh::is_excluded_from(const View& view) const {
  if (!is_root()) return view.dead_nodes.contains(self_);
  return view.root && view.root->incarnation != table_.get_entry(kRootNode).incarnation;
}

void Mesh::report_fenced_out() const {
  log_event(scheduler_, "fenced_out", is_root() ? IndexSet() : IndexSet::from_indexes({self_}),
            "{}",
            is_root() ? "the root exits: it has been replaced"
                      : "the daemon kills its ranks and exits: it was declared dead");
  if (fenced_out_handler_) fenced_out_handler_();
}

void Mesh::install_view(const View& view) {
  if (view.epoch <= view_.epoch) return;
  if (is_excluded_from(view)) {
    report_fenced_out();
    return;
  }
  if (!view.joins.can_extend_table(table_)) return;
  table_ = view.joins.extend_table(table_);
  IndexSet newly_dead_nodes = view.dead_nodes - view_.dead_nodes;
  if (!is_root() && view.get_term() != view_.get_term()) newly_dead_nodes.insert(kRootNode);
  view_ = view;
  control_tree_ = view.make_control_tree(table_);
  data_tree_ = Tree(table_, view.dead_nodes);
  update_control_children();
  for (const auto& observer : view_observers_) observer(newly_dead_nodes);
}

}  // namespace banyan
