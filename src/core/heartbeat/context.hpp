#pragma once

#include "core/base/event_log.hpp"
#include "core/base/transport.hpp"
#include "core/topology/node_table.hpp"
#include "core/topology/tree.hpp"
#include "core/topology/view.hpp"

namespace banyan::membership {

// The ports and the newest published view, shared by the parts of one Membership.
struct Context {
  Scheduler& scheduler;
  Transport& transport;
  std::shared_ptr<const NodeTable> table;
  NodeIndex self;
  View view;

  TimePoint get_time() const { return scheduler.get_time(); }
  uint32_t get_node_count() const { return table->get_node_count(); }
  IndexSet get_live_nodes() const { return IndexSet({0, get_node_count()}) - view.dead_nodes; }
  bool is_live(NodeIndex node) const {
    return node < get_node_count() && !view.dead_nodes.contains(node);
  }
  // The nodes on the machine of `node`, itself included.
  IndexSet get_machine_nodes(NodeIndex node) const {
    const uint32_t machine_index = table->get_machine_index(node);
    IndexSet nodes;
    for (NodeIndex other_node = 0; other_node < get_node_count(); ++other_node) {
      if (table->get_machine_index(other_node) == machine_index) nodes.insert(other_node);
    }
    return nodes;
  }
  // Heartbeats ignore bypasses: probes take them past a silent node.
  Tree get_heartbeat_tree(const IndexSet& dead_nodes) const {
    return {get_node_count(), table->get_radix(), dead_nodes};
  }
};

}  // namespace banyan::membership
