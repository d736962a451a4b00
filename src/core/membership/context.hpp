#pragma once

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "core/topology/node_table.hpp"
#include "core/topology/tree.hpp"
#include "core/topology/view.hpp"

namespace banyan::membership {

// The ports and the current view, shared by the parts of one Membership.
struct Context {
  Scheduler& scheduler;
  Transport& transport;
  std::shared_ptr<const NodeTable> table;
  NodeIndex self;
  View view;
  Tree tree{table->get_node_count(), table->get_radix()};

  TimePoint get_time() const { return scheduler.get_time(); }
  IndexSet get_live_nodes() const {
    return IndexSet({0, table->get_node_count()}) - view.dead_nodes;
  }
  void reject_link(LinkId link, const Frame& reason) const {
    transport.send_frame(link, reason);
    transport.close_link(link);
  }
  void set_view(const View& new_view) {
    if (new_view.root) table = table->replace_root(*new_view.root);
    view = new_view;
    tree = Tree(table->get_node_count(), table->get_radix(), view.dead_nodes, view.bypassed_nodes);
  }
};

}  // namespace banyan::membership
