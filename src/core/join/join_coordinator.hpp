// The root's side of adding nodes to a resident tree. One request is in progress at a time.
//
//   1. A client has started daemons, and sends AddNodes.
//   2. The root proposes new indexes for them. Once that heartbeat is committed, a view lists them
//      as joining nodes (topology/joins.hpp): they are probed and get the log, but have no say.
//   3. Their hosts are committed to the log. NodesAdmitted then gives the client the node table,
//      which it passes to the daemons.
//   4. Once each of them holds the log or is dead, and every live node has their entries, the root
//      proposes their promotion in the same way. NodesJoined follows, and they get jobs.
//
// The view has all that a successor needs to continue. The client repeats its request to each root.
#pragma once

#include "core/control/control_tree.hpp"
#include "core/join/tree_hosts.hpp"

namespace banyan {

// Each heartbeat has their entries while they join.
inline constexpr uint32_t kMaxJoiningNodeCount = 256;

// Returns why a tree that has had node_count nodes cannot take added_count more.
std::optional<std::string> check_node_limits(size_t node_count, size_t dead_count,
                                             size_t added_count);

// On a daemon: the view that has come with `table`, if it joins a running tree.
std::optional<View> find_first_view(const NodeTable& table);

class JoinCoordinator {
 public:
  struct Ports {
    // As RootMembership::request_joins.
    std::function<void(const Joins&)> request_joins;
    std::function<void(LinkId, const Frame&)> send_to_client;
    // Those of every running job, also the dead ones: its nodes must agree on their entries.
    std::function<IndexSet()> get_job_nodes;
    std::function<void()> on_hosts_named;
    std::function<void(IndexRange nodes)> on_promoted;  // some may be dead
  };

  // On a new root, once it has the records.
  JoinCoordinator(ControlTree& tree, const wire::TreeDescriptionT& launch, Ports ports);

  const TreeHosts& get_hosts() const { return hosts_; }
  void add_request(LinkId link, const wire::AddNodesT& request);
  void remove_request(LinkId link);

 private:
  struct Request {
    LinkId link = 0;
    wire::AddNodesT message;
    bool is_admitted = false;
  };
  // Of the current joining nodes.
  struct Progress {
    LogPosition required_position;
    bool is_position_committed = false;
    IndexSet informed_nodes;  // have their entries
    IndexSet current_nodes;   // hold a snapshot at required_position or later
  };

  void handle_view();
  std::optional<NodeIndex> find_first_node(const wire::AddNodesT& request) const;
  void serve_requests();
  // Returns false if the request has ended.
  bool serve_request(Request& request);
  std::optional<std::string> find_refusal(const wire::AddNodesT& request) const;
  void propose_admission(const wire::AddNodesT& request);
  void admit_nodes(const Request& request, NodeIndex first_node);
  void record_summary(const LogSummary& summary, const IndexSet& nodes);
  void promote_if_ready();

  ControlTree& tree_;
  Ports ports_;
  TreeHosts hosts_;
  std::vector<Request> requests_;
  NodeIndex voter_end_;
  Joins requested_joins_;  // not later than the view's, unless a proposal is open
  std::optional<Progress> progress_;
};

}  // namespace banyan
