// A client's link to the current root of a resident tree, which it keeps across outages and roots.
//
// It dials the last root that it knows. If that one does not answer at once, it asks the nodes in
// turn where the root is, and dials every root that they name. The first to answer wins. It
// searches again when the link closes or goes silent. A silent link stays open until the next one
// has taken over, because the root would take its end for the client's. If the root that the nodes
// name answers no connect, the queries also ask each node to relay the link.
#pragma once

#include <map>
#include <optional>

#include "core/admission/client_timing.hpp"
#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "core/topology/node_table.hpp"
#include "wire/resident_generated.h"

namespace banyan {

class RootConnection : private LinkHandler {
 public:
  struct Failure {
    // Every live node has refused the connection, or a lease has elapsed since a stop.
    bool is_tree_gone;
    bool is_partly_gone;  // a node or the last root has refused it, and no node has answered
    std::string detail;
    bool is_stop_confirmed = false;  // the root or a relay has sent TreeStopping
    IndexSet unrefused_nodes;        // which are not known to be dead either
  };
  struct Callbacks {
    // A new link has replaced any earlier one, whose last frames in both directions may be lost.
    std::function<void()> on_connected = [] {};
    std::function<void(const Frame&)> on_frame = [](const Frame&) {};
    // The last event.
    std::function<void(const Failure&)> on_failed = [](const Failure&) {};
  };
  // `nodes` are asked for the root if first_root does not answer at once.
  RootConnection(Scheduler& scheduler, Transport& transport, NodeEntry first_root,
                 std::vector<NodeEntry> nodes);
  // load_nodes runs when they are first needed.
  RootConnection(Scheduler& scheduler, Transport& transport, NodeEntry first_root,
                 std::function<std::vector<NodeEntry>()> load_nodes);

  void set_callbacks(Callbacks callbacks) { callbacks_ = std::move(callbacks); }
  void set_search_timeout(Duration timeout) { search_timeout_ = timeout; }
  // These need not refuse a connection for the tree to count as gone.
  void set_dead_nodes(const IndexSet& nodes) { description_.dead_nodes = nodes.to_wire(); }
  // As in wire::RelayRequest.
  void set_long_lived(bool is_long_lived) { is_long_lived_ = is_long_lived; }
  // Starts a search, unless there is a link or one is in progress.
  void connect_to_root();
  bool is_connected() const { return root_link_ != 0; }
  bool is_searching() const { return search_timer_.is_pending(); }
  // Of the last root that has answered.
  const wire::TreeDescriptionT& get_description() const { return description_; }
  // Dropped without a link.
  void send_frame(Frame frame);
  // No callback follows.
  void close_links();

 private:
  struct Query {
    NodeIndex node;
    uint32_t start_step;
    std::optional<NodeEntry> relayed_root;
  };

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void handle_root_frame(const Frame& frame);
  void adopt_link(LinkId link, NodeEntry root, wire::TreeDescriptionT description);
  void close_previous_links();
  void watch_root();
  void start_search();
  void continue_search();
  void end_search();
  void fail_search(bool is_tree_gone);
  void send_hello(LinkId link);
  bool has_busy_peer() const;
  void check_direct_path();
  void dial_root(const NodeEntry& root, bool is_repeated);
  void query_nodes(size_t node_count);
  void add_contacts(const Frame& frame);
  const std::vector<NodeEntry>& get_nodes();
  // Those that have not refused, and are not known to be dead.
  IndexSet find_unrefused_nodes();

  Transport& transport_;
  NodeEntry last_root_;
  std::function<std::vector<NodeEntry>()> load_nodes_;  // until get_nodes has run
  std::vector<NodeEntry> nodes_;                        // by index; one without an address is dead
  std::map<NodeIndex, NodeEntry> added_nodes_;          // until get_nodes has run
  Callbacks callbacks_;
  Duration search_timeout_ = client_timing::kClientTimeout;
  bool is_long_lived_ = false;
  wire::TreeDescriptionT description_;
  LinkId root_link_ = 0;
  bool is_last_root_relayed_ = false;
  bool is_tree_stopping_ = false;
  std::vector<LinkId> previous_links_;
  Duration silence_{};
  Timer watch_timer_;
  Timer poll_timer_;

  // The state of the search. Its time is counted in steps, so a pause of the client adds one.
  std::map<LinkId, NodeEntry> candidate_roots_;
  std::map<LinkId, Query> queried_nodes_;
  IndexSet refusing_nodes_;
  NodeIndex next_node_ = 0;
  size_t query_count_ = 1;  // of the next step
  uint32_t step_count_ = 0;
  uint32_t dial_step_ = 0;
  uint32_t busy_step_count_ = 0;
  bool is_last_root_gone_ = false;
  std::optional<NodeEntry> named_root_;  // by the last node that has answered
  uint32_t unreachable_step_count_ = 0;  // of named_root_
  std::string last_failure_ = "no answer";
  Timer search_timer_;
};

}  // namespace banyan
