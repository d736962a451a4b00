// Pulls whole contributions of a stream along the fetch routes, into this node's store.
//
// It pulls what readers will need. Once unexpected misses have cost a fixed share of what the rest
// of the table would, that rest is pulled whenever readers wait. A gateway does so for the readers
// of its whole group, so the table enters a machine once.
//
// When many nodes need the table, the transfer graph is faster than the routes, because it spares
// slow machines. While contributions arrive from it, the puller leaves its window empty.
#pragma once

#include <deque>

#include "core/backup/backup_client.hpp"
#include "core/stream/request_monitor.hpp"
#include "core/stream/stream_plan.hpp"
#include "core/transfer/block_exchange.hpp"

namespace banyan {

class ContributionPuller {
 public:
  enum class State : uint8_t { kIdle, kQueued, kRequested };
  // As RecordFetcher::Stream::select_source.
  using SourceSelector =
      std::function<std::optional<NodeIndex>(NodeIndex owner, const IndexSet& suspects)>;

  // `plan` must outlive the puller. A pull for which has_known_copy is false may never end, and
  // so takes no space in the window.
  ContributionPuller(Mesh& mesh, BlockExchange& exchange, BackupClient& backup, JobStore& store,
                     const StreamPlan& plan, SourceSelector select_source,
                     std::function<bool(NodeIndex owner)> has_known_copy);

  RequestMonitor& get_monitor() { return monitor_; }
  State get_state(NodeIndex owner) const;
  // These three do nothing if the contribution is held, or the table does not fit the store.
  void queue_contribution(NodeIndex owner);
  // Ahead of the queue if it is queued or the whole table is pulled.
  void prioritize_contribution(NodeIndex owner);
  // At once, outside the window.
  void pull_contribution(NodeIndex owner);
  // What unexpected misses must have cost before they justify the rest of the table.
  size_t get_cost_threshold() const;
  // The cost of that rest.
  size_t get_missing_cost() const;
  // Readers wait for which the table is pulled. overspend_factor is the cost of their misses
  // divided by get_cost_threshold(), and widens the window.
  void pull_table(size_t overspend_factor);
  // This node's own readers need the table, and those of other nodes may.
  void join_graph() { needs_table_ = true; }
  // While it is suspended, only contributions that are queued or prioritized later are pulled.
  void set_queue_suspended(bool is_suspended);
  // All nodes pull the table over the graph, so the routes serve only when that stalls.
  void expect_graph();
  // Whether join_graph was called, or readers have asked for so much of the table that they
  // probably need all.
  bool needs_table() const;
  bool is_pulling_table() const { return is_pulling_table_; }
  bool is_graph_faster() const { return is_graph_faster_; }
  void handle_contribution(NodeIndex owner);
  // Repeats the pulls whose source has changed.
  void reroute_pulls();

 private:
  struct Pull {
    std::optional<RequestMonitor::Request> request;
    bool is_in_window = false;
  };

  bool is_missing(NodeIndex owner) const;
  size_t count_missing_bytes() const;
  bool has_window_space() const;
  void check_graph();
  void start_pull(NodeIndex owner, bool is_in_window);
  void send_request(NodeIndex owner, Pull& pull);
  void pull_queued_contributions();
  void pull_other_contributions();

  Mesh& mesh_;
  BlockExchange& exchange_;
  BackupClient& backup_;
  JobStore& store_;
  const StreamPlan& plan_;
  SourceSelector select_source_;
  std::function<bool(NodeIndex)> has_known_copy_;
  RequestMonitor monitor_;
  std::map<NodeIndex, Pull> pulls_;
  std::deque<NodeIndex> queue_;
  std::deque<NodeIndex> suspended_queue_;
  NodeMap<bool> is_queued_;
  size_t max_window_count_;
  size_t window_factor_ = 1;
  size_t window_count_ = 0;
  size_t queued_count_ = 0;       // ever
  size_t unrequested_count_ = 0;  // from the transfer graph, since the last check_graph
  size_t min_graph_count_;        // of those, for the graph to count as faster
  bool is_graph_faster_ = false;
  std::vector<NodeIndex> other_owners_;  // shuffled on first use, and taken from the back
  bool has_shuffled_owners_ = false;
  bool is_pulling_table_ = false;
  bool needs_table_ = false;
  Timer graph_timer_;
};

}  // namespace banyan
