#include "core/mesh/mesh.hpp"

namespace banyan {

Mesh::Mesh(Scheduler& scheduler, std::shared_ptr<const NodeTable> table, NodeIndex self)
    : scheduler_(scheduler),
      table_(std::move(table)),
      self_(self),
      control_tree_(table_->get_node_count(), table_->radix),
      data_tree_(control_tree_) {}

void Mesh::install_view(const View& view) {
  if (view.epoch <= view_.epoch) return;
  if (view.dead_nodes.contains(self_)) return report_fenced_out();
  const IndexSet newly_dead_nodes = view.dead_nodes - view_.dead_nodes;
  view_ = view;
  control_tree_ =
      Tree(table_->get_node_count(), table_->radix, view.dead_nodes, view.bypassed_nodes);
  data_tree_ = Tree(table_->get_node_count(), table_->radix, view.dead_nodes);
  for (const auto& observer : view_observers_) observer(newly_dead_nodes);
}

}  // namespace banyan
