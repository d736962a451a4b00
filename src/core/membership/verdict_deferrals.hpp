#pragma once

#include <map>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/base/types.hpp"

namespace banyan::membership {

// Until when a lease may let each node answer its ranks, which rules out a verdict on its silence.
// It holds one set of nodes per recent round, so a round's cost is independent of the node count.
class VerdictDeferrals {
 public:
  void defer_verdicts(const IndexSet& nodes, TimePoint end_time) {
    nodes_by_end_time_[end_time] |= nodes;
  }

  void erase_expired(TimePoint now) {
    nodes_by_end_time_.erase(nodes_by_end_time_.lower_bound(now), nodes_by_end_time_.end());
  }

  // Zero if no deferral of `node` ends after `now`.
  Duration get_verdict_delay(NodeIndex node, TimePoint now) const {
    for (const auto& [end_time, nodes] : nodes_by_end_time_) {
      if (end_time > now && nodes.contains(node)) return end_time - now;
    }
    return Duration::zero();
  }

 private:
  std::map<TimePoint, IndexSet, std::greater<>> nodes_by_end_time_;
};

}  // namespace banyan::membership
