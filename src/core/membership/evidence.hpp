// What a root or candidate knows against the nodes that it does not reach. Heartbeats copy it to
// every node of a resident tree, so that a detection continues under the next root.
#pragma once

#include <map>

#include "core/base/index_set.hpp"
#include "core/membership/timing.hpp"
#include "wire/membership_generated.h"

namespace banyan::membership {

struct Evidence {
  struct Progress {
    // The time that failed probes cover.
    Duration failure_duration;
    // From the heartbeat until no lease defers the verdict.
    Duration verdict_delay;

    auto operator<=>(const Progress&) const = default;
  };

  static Evidence from_wire(const wire::MembershipEvidenceT& message) {
    Evidence evidence;
    for (const auto& group : message.groups) {
      evidence.groups[{Duration(group->failure_duration_us), Duration(group->verdict_delay_us)}] =
          IndexSet::from_wire(group->nodes);
    }
    return evidence;
  }

  std::unique_ptr<wire::MembershipEvidenceT> to_wire() const {
    auto message = std::make_unique<wire::MembershipEvidenceT>();
    for (const auto& [progress, nodes] : groups) {
      message->groups.push_back(std::make_unique<wire::MembershipSuspectsT>(
          wire::MembershipSuspectsT{.nodes = nodes.to_wire(),
                                    .failure_duration_us = progress.failure_duration.count(),
                                    .verdict_delay_us = progress.verdict_delay.count()}));
    }
    return message;
  }

  std::map<Progress, IndexSet> groups;
};

// Accompanies each round of a resident tree.
struct RoundStatus {
  // Whether the nodes wait for an outage of the root to end.
  bool is_root_protected() const { return takeover_delay > kEarlyTakeoverDelay; }

  // The next round follows within kFastHeartbeatInterval.
  bool has_fast_rounds = false;
  // A detection has used so much of its deadline that nodes do not wait for kRootTimeout.
  bool is_urgent = false;
  // Nodes keep a root that has not crashed for at least this long after the round.
  Duration takeover_delay = kEarlyTakeoverDelay;
  std::optional<Evidence> evidence;
  // From a candidate: some node has lost the root.
  bool has_pre_vote = false;
};

}  // namespace banyan::membership
