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
  // Heartbeats ignore bypasses: probes take them past a silent node.
  Tree get_heartbeat_tree(const IndexSet& dead_nodes) const {
    return {get_node_count(), table->get_radix(), dead_nodes};
  }
};

}  // namespace banyan::membership
