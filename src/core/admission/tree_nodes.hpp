// Describes the tree's nodes to the clients and the queue, and follows the nodes that join.
#pragma once

#include "core/admission/client_links.hpp"
#include "core/admission/client_ports.hpp"
#include "core/join/join_coordinator.hpp"

namespace banyan {

class TreeNodes {
 public:
  TreeNodes(Root& root, JobQueue& queue, const ClientPorts& ports, ClientLinks& links,
            wire::TreeDescriptionT description)
      : root_(root),
        queue_(queue),
        ports_(ports),
        links_(links),
        description_(std::move(description)) {}

  // Of the nodes that are no longer joining.
  std::vector<uint32_t> list_slot_counts() const;
  void update_pool();
  Frame make_description_frame(bool is_compact) const;
  const Frame& get_description_frame();
  // Adds the joining, replaced and reserve nodes.
  void complete_status(wire::TreeStatusT& status) const;
  const wire::TreeDescriptionT& get_description() const { return description_; }
  // Indexed by node.
  const HostNameTable& get_host_names() const { return joins_.get_hosts().get_names(); }
  JoinCoordinator& get_joins() { return joins_; }

 private:
  JoinCoordinator::Ports make_join_ports();
  Frame make_contacts_frame(IndexRange nodes) const;
  void update_regular_node_count();
  void add_promoted_nodes(IndexRange nodes);

  Root& root_;
  JobQueue& queue_;
  const ClientPorts& ports_;
  ClientLinks& links_;
  wire::TreeDescriptionT description_;
  JoinCoordinator joins_{root_.control_tree, description_, make_join_ports()};
  std::optional<Frame> description_frame_;
  std::pair<uint64_t, IndexSet> description_key_;  // that frame's view epoch and drained nodes
};

}  // namespace banyan
