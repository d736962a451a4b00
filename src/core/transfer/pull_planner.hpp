// Decides which slices of one transfer this node requests from which holder.
//
// Holders on this machine share one window of requested bytes, and the others a second one. Free
// space goes to the holders that have most of the table, so a node that lags spends its time on
// receiving. A holder whose requests are overdue stops counting against the window, gets no further
// request until it has delivered, and its slices may be requested from other holders. That
// does not apply while this node receives at over a quarter of its peak rate: then the bottleneck
// is probably its own.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "core/base/scheduler.hpp"
#include "core/store/node_map.hpp"
#include "core/topology/node_table.hpp"
#include "wire/store_generated.h"

namespace banyan {

class PullPlanner {
 public:
  using Updates = std::map<NodeIndex, wire::TransferUpdateT>;

  // A request is overdue once it has been outstanding during one whole interval.
  static constexpr Duration kStallCheckInterval = std::chrono::milliseconds(200);

  PullPlanner(const NodeTable& table, NodeIndex self) : table_(table), self_(self) {}

  void set_holder_progress(NodeIndex holder, uint64_t held_bytes);
  // This node holds held_count slices of the offered contribution.
  void add_offer(NodeIndex holder, const wire::ContributionPrefix& offer, uint32_t held_count);
  // Urgent contributions are requested first, outside the shared windows, and also while paused.
  void mark_urgent(NodeIndex owner);
  bool is_paused() const { return is_paused_; }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // `holder` has answered the request for the last slice of `prefix`.
  void record_delivery(NodeIndex holder, const wire::ContributionPrefix& prefix);
  // This node now holds `prefix`.
  void record_progress(const wire::ContributionPrefix& prefix);

  // Both add `requests` to the updates for the holders.
  void plan_urgent_requests(Updates& updates);
  void plan_background_requests(Updates& updates);
  bool has_pending_requests() const;
  // To be called every kStallCheckInterval while has_pending_requests().
  void check_stalls();
  // Moves the requests at `holder` to other holders.
  void mark_stalled(NodeIndex holder);

 private:
  struct Holder {
    NodeIndex node = 0;
    bool is_local = false;
    bool is_stalled = false;
    uint64_t held_bytes = 0;
    size_t requested_bytes = 0;
    size_t due_bytes = 0;  // the part of requested_bytes from before the last stall check
    // Owners of which the holder may have slices that this node lacks.
    std::deque<NodeIndex> candidates;
    std::deque<NodeIndex> urgent_candidates;
  };
  // Bytes received between two stall checks.
  struct Throughput {
    size_t interval_bytes = 0;
    size_t peak_interval_bytes = 0;
  };
  struct Offer {
    Holder* holder = nullptr;
    uint32_t held_count = 0;
  };
  // Slices must arrive in order, so all outstanding requests go to one source.
  struct Download {
    uint32_t held_count = 0;
    uint32_t requested_count = 0;
    uint32_t mean_slice_size = 1;
    bool is_urgent = false;
    Holder* source = nullptr;
    std::vector<Offer> offers;  // those that exceed held_count
  };

  Holder& get_holder(NodeIndex node);
  static void enqueue_candidate(Holder& holder, NodeIndex owner, const Download& download);
  static void release_source(NodeIndex owner, Download& download);
  void fill_window(bool is_local, Updates& updates);
  // Takes owners from `candidates` until `holder` has limit_bytes of requests.
  void request_candidates(Holder& holder, std::deque<NodeIndex>& candidates, size_t limit_bytes,
                          Updates& updates);

  const NodeTable& table_;
  NodeIndex self_;
  bool is_paused_ = false;
  std::array<Throughput, 2> throughputs_;  // from remote and from local holders
  std::map<NodeIndex, Holder> holders_;
  NodeMap<Download> downloads_;  // by owner
};

}  // namespace banyan
