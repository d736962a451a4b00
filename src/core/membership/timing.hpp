// The timers of failure detection. docs/fault-model.md shows how they add up.
#pragma once

#include "core/base/scheduler.hpp"

namespace banyan::membership {

using std::chrono::milliseconds;

// Between two rounds of heartbeats. The idle cost is inversely proportional to it.
inline constexpr Duration kHeartbeatInterval = milliseconds(1000);
// With TakeoverPolicy::kRepeatedOutage. A detection that starts 0.5 s sooner has room for a second
// loss of the root after the nodes have waited for the first.
inline constexpr Duration kShortHeartbeatInterval = milliseconds(600);
// After a verdict, rounds are faster, so that a further failure delays the news of it less.
inline constexpr Duration kFastHeartbeatInterval = milliseconds(250);
inline constexpr Duration kFastRoundsDuration = milliseconds(1000);
// A node that leaves a heartbeat unanswered for this long is unresponsive.
inline constexpr Duration kReportTimeout = milliseconds(500);
// Changes of reachability are batched for this long at each level of the tree.
inline constexpr Duration kReportBatchDelay = milliseconds(5);
// A node answers a round before its children do, so each level of the tree makes a report one round
// older. A report that lags by more rounds than this is repeated once the children have answered.
inline constexpr uint64_t kMaxRoundLag = 2;

inline constexpr Duration kLeaseDuration = milliseconds(8000);
// Heartbeats grant a node no more than this after its last report.
inline constexpr Duration kMaxLeaseGrant = kLeaseDuration + kHeartbeatInterval;
// Replaces kLeaseDuration in a resident tree for the nodes that a lease lists as unreached. Another
// root may declare them dead at any time after it was issued, without the first one's knowledge. It
// covers a fast round, an outage of 3 s and a reconnection.
inline constexpr Duration kUnreachedLeaseDuration = milliseconds(4000);
// A lease extension of at least this size is forwarded without waiting for the next round.
inline constexpr Duration kUrgentLeaseExtension = milliseconds(500);
// If the root has not bypassed a silent child this long after the child's last report, its parent
// forwards its own lease to the child's children.
inline constexpr Duration kLeaseRelayDelay = kLeaseDuration / 2;

// The root evaluates reports this long after a change, which batches simultaneous crashes, and
// then periodically while a node is unreached.
inline constexpr Duration kFirstEvaluationDelay = milliseconds(40);
inline constexpr Duration kEvaluationInterval = milliseconds(100);
// Replaces kEvaluationInterval once after a new refusal, which the probers confirm in that time.
inline constexpr Duration kRefusalEvaluationDelay = milliseconds(25);

// How long a node is unreached before it is probed: if its parent is reached, if only its
// grandparent is, and otherwise. A node that answers a probe accounts for its whole subtree.
inline constexpr Duration kProbeDelay = milliseconds(100);
inline constexpr Duration kChildProbeDelay = milliseconds(200);
inline constexpr Duration kDescendantProbeDelay = milliseconds(600);

// A verdict needs kVerdictDelay since the last lease that did not list the node as unreached,
// failure reports that cover kTotalFailureDuration, and from each of two probers the last
// kProberFailureDuration.
inline constexpr Duration kVerdictDelay = milliseconds(4500);
inline constexpr Duration kTotalFailureDuration = milliseconds(3500);
inline constexpr Duration kProberFailureDuration = milliseconds(1500);
// A node that has had no heartbeat since it became unreached has no lease after kOverdueDelay. From
// then on kOverdueFailureDuration replaces kProberFailureDuration, so that a paused or replaced
// prober delays the verdict less. It exceeds the Dialer's default interval between attempts.
// It also applies if evidence was inherited.
inline constexpr Duration kOverdueDelay = kLeaseDuration - kHeartbeatInterval - kReportTimeout;
inline constexpr Duration kOverdueFailureDuration = milliseconds(600);
// Inherited failures of this duration exceed any pause by so much that a new or resumed root needs
// only two consecutive reports from each prober. So does any root once two probers at a time
// have failed for kTotalFailureDuration.
inline constexpr Duration kConclusiveFailureDuration = milliseconds(4500);
// How long the root looks for a second prober before a refusal of its own connection is a verdict.
inline constexpr Duration kWitnessSearchTimeout = milliseconds(400);

// A node that the root reached when it issued a lease is not declared dead within kVerdictDelay,
// which is while more than this remains of that lease.
inline constexpr Duration kMinFreshLease = kLeaseDuration - kVerdictDelay;

// In a resident tree, the root is overdue this long after a round, or after a fast one.
inline constexpr Duration kRoundTimeout = kHeartbeatInterval + kReportTimeout;
inline constexpr Duration kFastRoundTimeout = 2 * kFastHeartbeatInterval;
// A node then starts a candidate, unless a lower node answers within this time.
inline constexpr Duration kCandidacyDelay = milliseconds(300);
// An outage of 3 s delays a round by less than this.
inline constexpr Duration kToleratedRootSilence = milliseconds(3200);
// A node has lost the root if the root has issued no lease for kRootTimeout, and has started no
// round for RoundStatus::takeover_delay. With RoundStatus::is_urgent the latter suffices.
inline constexpr Duration kRootTimeout = kHeartbeatInterval + kToleratedRootSilence;
// Silent ancestors hide the rounds from a node until it is probed, and an outage of the root can
// start just before that. This covers kReportTimeout, kDescendantProbeDelay and a reconnection.
inline constexpr Duration kIndirectTakeoverDelay = milliseconds(1600);
// The takeover delay of a root that TakeoverGuard does not protect. It exceeds the time in which
// probers replace a silent parent during fast rounds.
inline constexpr Duration kEarlyTakeoverDelay = milliseconds(1200);
// The same, after an outage or an election, which leaves less of the deadline.
inline constexpr Duration kRepeatedOutageTakeoverDelay = milliseconds(800);
// Rounds stay urgent for this many leases after an election or the verdict on a silent node.
inline constexpr uint32_t kUrgentRoundCount = 8;
// A candidate that is not elected within this time exits.
inline constexpr Duration kElectionTimeout = milliseconds(5000);

inline constexpr Duration kMinBypassInterval = milliseconds(500);
// A node stays bypassed for one to two such intervals.
inline constexpr Duration kRestoreInterval = milliseconds(15000);

}  // namespace banyan::membership
