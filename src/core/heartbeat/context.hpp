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
  // The newest of any view, also of a candidate's. `table` has all of its nodes.
  Joins joins;

  // Returns false if this process has missed nodes of `other_joins`.
  bool adopt_joins(const Joins& other_joins) {
    if (other_joins <= joins) return true;
    if (!other_joins.can_extend_table(*table)) return false;
    joins = other_joins;
    table = std::make_shared<NodeTable>(joins.extend_table(*table));
    return true;
  }
  IndexSet get_voters() const {
    return IndexSet({0, joins.get_voter_end(*table)}) - view.dead_nodes;
  }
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
  Tree get_heartbeat_tree(const IndexSet& dead_nodes) const { return Tree(*table, dead_nodes); }
};

}  // namespace banyan::membership
