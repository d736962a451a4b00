// All durations of failure detection and failover, and the bound that follows from them.
// docs/fault-model.md has the derivation.
#pragma once

#include <algorithm>

#include "core/base/scheduler.hpp"

namespace banyan::membership {

// The length of a round. The idle cost is inversely proportional to it.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(200);
// How long a node waits for its children before it answers for a part of its subtree, and how long
// the root collects crashes for one view and recoveries for one extra heartbeat.
inline constexpr Duration kBatchDelay = std::chrono::milliseconds(25);

// The timeouts count from a node's last answered round, or from the last heartbeat.
// A whole round has been missed: the root probes the node, and a node looks for a successor.
inline constexpr Duration kSuspicionTimeout = 2 * kHeartbeatInterval;
// A node of a resident tree starts a candidate.
inline constexpr Duration kRootTimeout = 4 * kHeartbeatInterval;
// A node with a responsive descendant is bypassed in the control tree.
inline constexpr Duration kBypassTimeout = 6 * kHeartbeatInterval;
// A node of a resident tree is declared dead.
inline constexpr Duration kFailureTimeout = 22 * kHeartbeatInterval;
// A node stops its ranks. A node or root that has learned of no commit for this long exits.
inline constexpr Duration kLeaseDuration = std::chrono::seconds(8);
// Replaces the failure timeout during a search or an overload. The node's lease ends soon after.
inline constexpr Duration kMaxFailureTimeout = kLeaseDuration - kSuspicionTimeout;
// Replaces kLeaseDuration from a node's commit until its first lease or rank.
inline constexpr Duration kFirstLeaseDuration = std::chrono::seconds(20);
// The promise: every survivor knows of a death this long after it.
inline constexpr Duration kDeliveryDeadline = std::chrono::seconds(10);
// A bypassed node that has been responsive for this long is restored.
inline constexpr Duration kRestoreDelay = std::chrono::seconds(15);

// A tree that holds no election spends a part of that time on tolerance.
constexpr Duration get_failure_timeout(bool is_resident) {
  return kFailureTimeout + (is_resident ? Duration() : kHeartbeatInterval);
}

constexpr int64_t to_rounds(Duration duration) { return duration / kHeartbeatInterval; }

// The fault model's assumptions: a pause or loss of all packets, and outside the faults a round
// trip through the tree, a connect with a round trip, or the start of a process.
inline constexpr Duration kMaxOutage = std::chrono::seconds(3);
// The kernel repeats ARP at this interval, so an outage can last that much longer for one peer.
inline constexpr Duration kArpInterval = std::chrono::seconds(1);
inline constexpr Duration kMaxExchangeDelay = std::chrono::milliseconds(25);

// From a node's failure until every survivor's ranks know, with any number of further node
// failures. `fence_delay` is how long a failed fence waits for confirmations, under all roots.
constexpr Duration get_detection_bound(bool is_resident, int outage_count, int root_loss_count,
                                       Duration fence_delay) {
  return get_failure_timeout(is_resident) + fence_delay +
         (kSuspicionTimeout + kHeartbeatInterval + 7 * kMaxExchangeDelay) +
         outage_count * (kMaxOutage + 2 * kHeartbeatInterval + 2 * kMaxExchangeDelay) +
         root_loss_count * (kRootTimeout + 7 * kMaxExchangeDelay);
}

// The promise of 10 s: with 0.5 s to spare, or 0.1 s if an outage and a loss of the root coincide.
// fence_coordinator.cpp asserts it for its own delay.
constexpr bool meets_deadline(Duration fence_delay) {
  return std::max({get_detection_bound(false, 1, 0, fence_delay),
                   get_detection_bound(true, 1, 0, fence_delay),
                   get_detection_bound(true, 0, 2, fence_delay)}) <=
             std::chrono::milliseconds(9500) &&
         get_detection_bound(true, 1, 1, fence_delay) <= std::chrono::milliseconds(9900);
}

static_assert(kFailureTimeout >=
                  kHeartbeatInterval + kMaxOutage + kArpInterval + kHeartbeatInterval,
              "a node must outlast an outage and the next ARP request, and answer");
static_assert(kFailureTimeout >=
                  (kSuspicionTimeout + kHeartbeatInterval) + kMaxOutage + 2 * kHeartbeatInterval,
              "a hidden node must be probed, outlast an outage, be redialed and answer");
static_assert(kRootTimeout >= kSuspicionTimeout + 2 * kHeartbeatInterval,
              "a hidden node must be probed before it gives up the root");
static_assert(kLeaseDuration - get_failure_timeout(false) >= kMaxOutage + 2 * kHeartbeatInterval,
              "a node that may answer its ranks must survive an outage");
static_assert(kLeaseDuration - kFailureTimeout <= std::chrono::seconds(4),
              "a dead node's ranks must end within 4 s of the declaration");
static_assert(kBatchDelay <= kMaxExchangeDelay);

}  // namespace banyan::membership
