// Pulls whole contributions of a stream along the fetch routes, for this node alone.
//
// It pulls what readers will need, and measures the rate at which that arrives. Single fetches are
// rent, and the rest of the table is the purchase: once readers have waited for a fixed share of
// the time that the rest would take, it is pulled whenever they wait. Readers that never scan get
// an occasional window of other contributions, which measures the rate under the present load.
#pragma once

#include <deque>

#include "core/transfer/block_exchange.hpp"
#include "core/transfer/request_monitor.hpp"
#include "core/transfer/stream_plan.hpp"

namespace banyan {

class ContributionPuller {
 public:
  enum class State : uint8_t { kIdle, kQueued, kRequested };
  // The next hop towards a holder of `owner`, or nullopt while no holder is known.
  using SourceSelector =
      std::function<std::optional<NodeIndex>(NodeIndex owner, const IndexSet& suspects)>;

  // `plan` must outlive the puller.
  ContributionPuller(Mesh& mesh, BlockExchange& exchange, JobStore& store, const StreamPlan& plan,
                     SourceSelector select_source);

  RequestMonitor& get_monitor() { return monitor_; }
  State get_state(NodeIndex owner) const;
  // These three do nothing if the contribution is held, or the table does not fit the store.
  void queue_contribution(NodeIndex owner);
  // Ahead of the queue if it is queued or the table is bought.
  void prioritize_contribution(NodeIndex owner);
  // At once, outside the window.
  void pull_contribution(NodeIndex owner);
  // Readers wait, and have waited for wait_time in round_count dependent round trips.
  void handle_waiting_readers(Duration wait_time, uint32_t round_count);
  void handle_contribution(NodeIndex owner);
  void record_answer(NodeIndex peer) { monitor_.record_answer(peer); }
  // Repeats the pulls whose source has changed.
  void reroute_pulls();

 private:
  struct Pull {
    std::optional<RequestMonitor::Request> request;
    bool is_in_window = false;
  };

  bool is_missing(NodeIndex owner) const;
  bool has_window_space() const { return window_count_ < max_window_count_; }
  void start_pull(NodeIndex owner, bool is_in_window);
  void send_request(NodeIndex owner, Pull& pull);
  void pull_queued_contributions();
  void pull_other_contributions();

  Mesh& mesh_;
  BlockExchange& exchange_;
  JobStore& store_;
  const StreamPlan& plan_;
  SourceSelector select_source_;
  RequestMonitor monitor_;
  std::map<NodeIndex, Pull> pulls_;
  std::deque<NodeIndex> queue_;
  NodeMap<bool> is_queued_;
  size_t max_window_count_;
  size_t window_count_ = 0;
  std::vector<NodeIndex> other_owners_;  // shuffled on first use, and taken from the back
  bool has_shuffled_owners_ = false;
  bool is_table_bought_ = false;
  uint32_t probe_count_ = 0;
  // The rate: pulled_count_ contributions arrived while the window was in use for busy_time_.
  size_t pulled_count_ = 0;
  Duration busy_time_{};
  TimePoint busy_start_time_;
};

}  // namespace banyan
