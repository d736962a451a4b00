// Copies the root's log (segment_log.hpp) to every node of a resident tree.
//
//   down  LogSegment          each process sends each child what that child lacks, within a window
//   up    LogAcknowledgement  the sender's next index, and the merged summaries of its subtree's
//   logs
//
// A batch is committed once a quorum holds it, so a silent node delays nothing and costs its parent
// one window. A new view resends no segment: it only makes each node acknowledge again. The same
// summaries tell a new root where the newest log is (log_collector.hpp).
//
// After a promotion (topology/joins.hpp), a batch needs a quorum both with and without the promoted
// nodes, until one such batch is committed. So every majority of one batch's voters meets the
// quorum of the next.
#pragma once

#include <map>
#include <set>

#include "core/control/segment_log.hpp"
#include "core/mesh/mesh.hpp"

namespace banyan {

class LogReplicator {
 public:
  using SummaryHandler = std::function<void(const LogSummary&, const IndexSet& nodes)>;

  // A child is sent no segment while this much is unacknowledged.
  static constexpr size_t kWindowBytes = size_t{256} << 10;

  // `on_committed` runs on the root when the open batch is committed.
  LogReplicator(Mesh& mesh, std::function<void()> on_committed);

  // Root only, while no batch is open. `segments` are from a LogEncoder, and first_index is as in
  // wire::LogSegment.
  void append_batch(std::vector<LogSegment> segments, uint64_t first_index);
  bool has_open_batch() const { return open_position_.has_value(); }
  // On the root: the index of the next batch's first segment.
  uint64_t get_next_index() const { return next_index_; }

  // On the root, from its first batch on: `observer` gets the summaries of the nodes that have the
  // root's current view.
  void set_summary_observer(SummaryHandler observer) { summary_observer_ = std::move(observer); }
  // On a new root: `handler` gets the nodes' summaries until the first call of append_batch.
  void collect_summaries(SummaryHandler handler) { summary_handler_ = std::move(handler); }
  // On a new root: continues the log of the previous roots. `segments` are a snapshot.
  void adopt_log(const std::vector<LogSegment>& segments);
  const SegmentLog& get_log() const { return log_; }

 private:
  struct Follower {
    uint64_t next_index = 1;
    // The index and size of each unacknowledged segment.
    std::deque<std::pair<uint64_t, size_t>> window;
    size_t window_bytes = 0;
  };

  void handle_view_change(const IndexSet& newly_dead_nodes);
  void handle_segment(NodeIndex sender, const wire::LogSegmentT& header, const Frame& frame);
  void handle_acknowledgement(NodeIndex sender, const wire::LogAcknowledgementT& acknowledgement);
  void send_segments(NodeIndex child, Follower& follower);
  void report_summary();
  void add_holders(const LogSummary& summary, const IndexSet& nodes);
  void schedule_acknowledgement();
  void send_acknowledgement();
  void report_next_index();

  Mesh& mesh_;
  std::function<void()> on_committed_;
  SummaryHandler summary_handler_;
  SummaryHandler summary_observer_;
  SegmentLog log_;
  // Below next_index_, log_ equals the current root's log.
  uint64_t next_index_ = 1;
  // False from a new term until its root's first segment: that root may be reading the logs.
  bool is_serving_ = true;
  std::map<NodeIndex, Follower> followers_;  // the children whose next index is known

  // On the root.
  std::optional<LogPosition> open_position_;
  IndexSet holders_;
  NodeIndex committed_voter_end_ = mesh_.get_node_table().get_launch_node_count();

  // On nodes.
  std::map<LogSummary, IndexSet> unsent_summaries_;
  std::set<NodeIndex> pending_children_;  // whose subtrees have not reported this node's last batch
  NodeIndex parent_ = kRootNode;
  Timer view_timer_{mesh_.get_scheduler()};
  Timer acknowledgement_timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
