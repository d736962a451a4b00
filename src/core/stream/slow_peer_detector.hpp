// Finds the holders that answer much later than this node's other peers, so that requests can go to
// another holder. That spares the readers the wait, and a slow machine the work of serving them.
//
// A peer is slow once its excess latency has added up to the cost of a new link.
#pragma once

#include <map>
#include <optional>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"

namespace banyan {

class SlowPeerDetector {
 public:
  explicit SlowPeerDetector(Scheduler& scheduler)
      : scheduler_(scheduler), expiry_timer_(scheduler) {}

  // Both are called per frame.
  void record_request(NodeIndex peer);
  void record_reply(NodeIndex peer);
  const IndexSet& get_slow_peers() const { return slow_peers_; }

 private:
  struct Peer {
    std::optional<TimePoint> request_time;  // of the first frame since its last reply
    std::optional<Duration> last_latency;
    Duration excess_latency{};
  };

  Scheduler& scheduler_;
  std::map<NodeIndex, Peer> peers_;
  std::vector<Duration> latencies_;  // a buffer for record_reply
  IndexSet slow_peers_;
  Timer expiry_timer_;
};

}  // namespace banyan
