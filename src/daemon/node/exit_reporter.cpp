#include "daemon/node/exit_reporter.hpp"

#include "net/address.hpp"
#include "wire/job_generated.h"

namespace banyan {
namespace {

// Neighbouring indexes often fail together. Returns this node if no other is live.
NodeIndex choose_second_receiver(const Mesh& mesh) {
  const uint32_t node_count = mesh.get_node_table().get_node_count();
  for (uint32_t offset = 0; offset < node_count; ++offset) {
    const NodeIndex node = (mesh.get_self() + node_count / 2 + offset) % node_count;
    if (node != mesh.get_self() && !mesh.get_view().dead_nodes.contains(node)) return node;
  }
  return mesh.get_self();
}

}  // namespace

bool have_same_addresses(const Mesh& mesh, NodeIndex first_node, NodeIndex second_node) {
  return net::get_addresses(mesh.get_entry(first_node).endpoint) ==
         net::get_addresses(mesh.get_entry(second_node).endpoint);
}

ExitReporter::ExitReporter(ControlTree& tree, net::Network& network, os::Watchdog& watchdog)
    : tree_(tree), network_(network), watchdog_(watchdog) {
  network.set_exit_report_handler([this](uint64_t incarnation) {
    const auto node = tree_.mesh.get_node_table().find_node(incarnation);
    if (!node || exited_nodes_.contains(*node)) return;
    exited_nodes_.insert(*node);
    forward_report(*node);
  });
  tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (!newly_dead_nodes.empty() || !tree_.mesh.get_view().joins.joining_nodes.empty()) {
      update_reports();
    }
    if (!newly_dead_nodes.contains(kRootNode)) return;
    for (const NodeIndex node : exited_nodes_.to_vector()) forward_report(node);
  });
  update_reports();
}

os::ExitMessage ExitReporter::make_report(NodeIndex receiver) const {
  if (have_same_addresses(tree_.mesh, tree_.mesh.get_self(), receiver)) return {};
  const NodeEntry entry = tree_.mesh.get_entry(receiver);
  // An omitted node, which a joining node takes for live until its first view.
  if (entry.endpoint.addresses.empty()) return {};
  return network_.make_exit_report(entry.endpoint, entry.incarnation);
}

void ExitReporter::update_reports() {
  const Mesh& mesh = tree_.mesh;
  watchdog_.set_exit_messages(
      {make_report(kRootNode), mesh.get_node_table().is_resident()
                                   ? make_report(choose_second_receiver(mesh))
                                   : os::ExitMessage()});
}

void ExitReporter::forward_report(NodeIndex exited_node) {
  tree_.reporter.send_report(make_frame(wire::NodeExitedT{.node = exited_node}));
}

}  // namespace banyan
