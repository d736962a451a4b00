// What the protocols on a daemon's main thread use to reach other daemons.
//
// Frames from one node to another on one channel arrive exactly once and in order until either node
// is declared dead, whatever happens to the connections. Nothing is delivered from a dead node, and
// frames to one are dropped. Views travel ahead of frames: when a frame is delivered, the receiver
// has installed the view that the sender had when it called send_frame, or a later one.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "core/base/scheduler.hpp"
#include "core/topology/announcement_batch.hpp"
#include "core/topology/node_table.hpp"
#include "core/topology/tree.hpp"
#include "core/topology/view.hpp"
#include "wire/dispatcher.hpp"

namespace banyan {

// Each channel to a peer is a separate connection, opened on first use. The exception is
// kForwarded, between two nodes: its frames follow the kBulk channels at distances of 4^k, so a
// node needs O(log n) connections for any number of peers. A silent node in between delays them
// until its verdict.
enum class Channel : uint8_t { kControl, kMessage, kFetch, kBulk, kForwarded };

struct Sender {
  NodeIndex node;
  // Of the sender's view when it sent the frame. A protocol that resends its state after a view
  // change uses these to drop frames that were routed by an earlier tree.
  uint64_t view_epoch;
  uint32_t dead_node_count;
};

class Mesh {
 public:
  // On a node, newly_dead_nodes contains kRootNode if the view has a new root.
  using ViewObserver = std::function<void(const IndexSet& newly_dead_nodes)>;

  Mesh(Scheduler& scheduler, const std::shared_ptr<const NodeTable>& table, NodeIndex self);
  virtual ~Mesh() = default;

  // `peer` is another node or kRootNode. Never delivers inline. The queue has no limit of its own:
  // each protocol bounds what it has in flight.
  virtual void send_frame(NodeIndex peer, Channel channel, Frame frame) = 0;
  // Connects ahead of the first frame.
  virtual void open_channel(NodeIndex peer, Channel channel) = 0;
  // Writes the queued frames now, ahead of the rest of the current event.
  virtual void flush_channel(NodeIndex /*peer*/, Channel /*channel*/) {}
  // If both ends connected at once, moves both directions to one connection, so that data carries
  // TCP's acknowledgements. The move delays this node's next frames by one round trip.
  virtual void share_link(NodeIndex /*peer*/, Channel /*channel*/) {}
  // Replaces the selected payloads of unacknowledged frames by copies, which releases their buffer.
  virtual void copy_retained_payloads(const std::function<bool(const Bytes&)>& /*is_selected*/) {}
  // For the shutdown: from now on a link that closes is dialed again only if its peer is in
  // `peers`.
  void restrict_reconnects(IndexSet peers) { reconnected_peers_ = std::move(peers); }
  // For the shutdown: sends the delayed acknowledgements on the open links, because a peer with
  // unacknowledged frames redials this process after its exit.
  virtual void flush_acknowledgements() {}

  // Ignores a view that is not newer. Observers run in the order in which they were added. A view
  // that excludes this process is not installed: the fenced-out handler runs instead.
  void install_view(const View& view);
  void add_view_observer(ViewObserver observer) { view_observers_.push_back(std::move(observer)); }
  void set_fenced_out_handler(std::function<void()> handler) {
    fenced_out_handler_ = std::move(handler);
  }

  // Calls Membership::record_rank_failure, through `handler`.
  void notify_rank_failure() const { rank_failure_handler_(); }
  void set_rank_failure_handler(std::function<void()> handler) {
    rank_failure_handler_ = std::move(handler);
  }

  // On the root: calls Membership::set_announcements, through `handler`.
  void send_with_heartbeats(AnnouncementBatch batch) const { batch_sender_(std::move(batch)); }
  void set_batch_sender(std::function<void(AnnouncementBatch)> handler) {
    batch_sender_ = std::move(handler);
  }
  // On a node: handles the argument of MembershipCallbacks::on_announcements.
  void deliver_batch(const Frame& batch) { dispatcher_.dispatch_frame({kRootNode}, batch); }

  Dispatcher<const Sender&>& get_dispatcher() { return dispatcher_; }
  Scheduler& get_scheduler() const { return scheduler_; }
  // The reference stays valid when a view adds nodes.
  const NodeTable& get_node_table() const { return table_; }
  // For kRootNode, the root of the current view.
  NodeEntry get_entry(NodeIndex node) const;
  NodeIndex get_self() const { return self_; }
  bool is_root() const { return self_ == kRootNode; }
  const View& get_view() const { return view_; }
  const Tree& get_control_tree() const { return control_tree_; }
  IndexSet get_all_nodes() const { return IndexSet({0, table_.get_node_count()}); }
  // The later nodes are still joining.
  NodeIndex get_voter_end() const { return view_.joins.get_voter_end(table_); }
  // Whether `nodes` include at least half of the voters, and so one of every majority.
  bool is_quorum(const IndexSet& nodes) const;
  NodeIndex get_control_parent() const { return control_tree_.get_parent(self_); }
  // The children in the control tree whose subtrees contain a live member of `nodes`.
  std::vector<NodeIndex> get_control_children(const IndexSet& nodes) const;
  // The control tree without bypasses: it changes only when a node dies.
  const Tree& get_data_tree() const { return data_tree_; }

 protected:
  // Whether this process is a dead node in `view`, or a root that `view` has replaced.
  bool is_excluded_from(const View& view) const;
  bool may_reconnect(NodeIndex peer) const {
    return !reconnected_peers_ || reconnected_peers_->contains(peer);
  }
  void report_fenced_out() const;

 private:
  void update_control_children();

  Scheduler& scheduler_;
  NodeTable table_;
  NodeIndex self_;
  View view_;
  Tree control_tree_;
  Tree data_tree_;
  std::vector<std::pair<NodeIndex, IndexRange>> control_children_;  // with their subtrees
  Dispatcher<const Sender&> dispatcher_;
  std::vector<ViewObserver> view_observers_;
  std::function<void()> fenced_out_handler_;
  std::function<void()> rank_failure_handler_ = [] {};
  std::function<void(AnnouncementBatch)> batch_sender_ = [](const AnnouncementBatch&) {};
  std::optional<IndexSet> reconnected_peers_;
};

}  // namespace banyan
