// What the injected faults did. Checkers compare the protocols' results with it.
#pragma once

#include <algorithm>
#include <map>

#include "core/topology/view.hpp"
#include "simulation/scenario.hpp"

namespace banyan::simulation {

struct Failure {
  TimePoint time;
  IndexSet ranks;
  bool is_death = true;  // false for a normal exit
  bool is_cut_off_with_root = false;
};

struct Outage {
  bool includes_root() const { return nodes.find_next(kMaxNodeCount).has_value(); }

  TimePoint start_time;
  TimePoint end_time;
  IndexSet nodes;
  bool is_root_loss = false;
};

struct GroundTruth {
  // TimePoint::max() if none of `ranks` has failed. Normal exits of ignored_exits do not count.
  TimePoint find_failure_time(const IndexSet& ranks, const IndexSet& ignored_exits = {}) const {
    for (const Failure& failure : failures) {
      if (!failure.is_death && ignored_exits.contains(failure.ranks)) continue;
      if (!(failure.ranks & ranks).empty()) return failure.time;
    }
    return TimePoint::max();
  }

  // `timeout` includes one outage. Each further one extends it, as does one of `node` alone at its
  // end. The loss of a root never does.
  TimePoint get_deadline(NodeIndex node, TimePoint start_time, Duration timeout = 10s) const {
    TimePoint deadline = start_time + timeout;
    uint32_t outage_count = 0;
    for (const Outage& outage : outages) {
      if (outage.is_root_loss) continue;
      if (outage.end_time < start_time || outage.start_time > deadline) continue;
      const Duration length = outage.end_time - outage.start_time;
      deadline += ++outage_count > 1 ? length : std::max(length - kToleratedOutage, Duration{});
      if (outage.nodes.contains(node) && !outage.includes_root()) {
        deadline = std::max(deadline, outage.end_time + 1s);
      }
    }
    for (auto [pause, end] = rolling_pause_times.equal_range(node); pause != end; ++pause) {
      if (pause->second > deadline) break;
      deadline = std::max(deadline, pause->second + kToleratedOutage + 1s);
    }
    return deadline;
  }

  // False once the job may end as a whole, which no healthy node has to survive.
  bool must_job_continue() const {
    return !job_end_time && !may_lose_quorum && (has_job_started || !may_launch_fail);
  }
  bool must_survive(NodeIndex node) const {
    return must_job_continue() && !faulty_nodes.contains(node);
  }

  std::vector<Failure> failures;  // in order of time; these ranks must be lost
  std::vector<Outage> outages;    // in order of their start; only a root loss overlaps another
  // By node, when each of its RollingPauses began. They extend no other node's deadline.
  std::multimap<NodeIndex, TimePoint> rolling_pause_times;
  IndexSet faulty_nodes;  // may be lost
  IndexSet faulty_ranks;  // may be lost
  IndexSet running_ranks;
  IndexSet finished_ranks;        // exited with status 0
  View newest_view;               // that any process has installed
  IndexSet prepared_nodes;        // they have received the job
  bool is_job_submitted = false;  // to a resident tree
  bool has_job_started = false;
  bool may_launch_fail = false;
  bool has_only_pauses = true;
  bool may_lose_quorum = false;
  // When the launcher got the result, or it or the root of a cold tree failed.
  std::optional<TimePoint> job_end_time;
};

}  // namespace banyan::simulation
