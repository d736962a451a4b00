// The timers of failure detection. docs/fault-model.md shows how they add up.
#pragma once

#include "core/base/scheduler.hpp"

namespace banyan::membership {

using std::chrono::milliseconds;

// Between two rounds of heartbeats. The idle cost is inversely proportional to it.
inline constexpr Duration kHeartbeatInterval = milliseconds(1000);
// A node that leaves a heartbeat unanswered for this long is unresponsive.
inline constexpr Duration kReportTimeout = milliseconds(500);
// Changes of reachability are batched for this long at each level of the tree.
inline constexpr Duration kReportBatchDelay = milliseconds(5);

inline constexpr Duration kLeaseDuration = milliseconds(8000);
// A lease extension of at least this size is forwarded without waiting for the next round.
inline constexpr Duration kUrgentLeaseExtension = milliseconds(500);

// The root evaluates reports this long after a change, which batches simultaneous crashes, and
// then periodically while a node is unreached.
inline constexpr Duration kFirstEvaluationDelay = milliseconds(40);
inline constexpr Duration kEvaluationInterval = milliseconds(100);

// How long a node is unreached before it is probed: if its parent is reached, if only its
// grandparent is, and otherwise. A node that answers a probe accounts for its whole subtree.
inline constexpr Duration kProbeDelay = milliseconds(100);
inline constexpr Duration kChildProbeDelay = milliseconds(200);
inline constexpr Duration kDescendantProbeDelay = milliseconds(600);

// A verdict needs a node that has been unreached for kVerdictDelay, failure reports that cover
// kTotalFailureDuration, and from each of two probers the last kProberFailureDuration.
inline constexpr Duration kVerdictDelay = milliseconds(4500);
inline constexpr Duration kTotalFailureDuration = milliseconds(3500);
inline constexpr Duration kProberFailureDuration = milliseconds(1500);

inline constexpr Duration kMinBypassInterval = milliseconds(500);
// A node stays bypassed for one to two such intervals.
inline constexpr Duration kRestoreInterval = milliseconds(15000);

}  // namespace banyan::membership
