// Tells an overloaded tree from one with faults, by the nodes that return from a long silence.
//
// An outage, a pause of many nodes or a mass failure silences all its nodes within a few rounds.
// Starved machines fall behind one after the other, so the silences begin in many different rounds.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "core/heartbeat/sequence_table.hpp"
#include "core/heartbeat/timing.hpp"

namespace banyan::membership {

// With more silent nodes, an overloaded tree gets no bypass, whose new heads would be starved too,
// and no search for a relay, whose dials would keep a starved node silent.
inline constexpr uint32_t kMaxSilentNodeCount = 128;

class OverloadDetector {
 public:
  // In `round`, a node has answered for the first time since `last_round`, over kBypassTimeout ago.
  void record_return(Round last_round, Round round) {
    std::erase_if(return_rounds_, [&](const auto& entry) {
      return entry.second <= round - to_rounds(kFailureTimeout);
    });
    return_rounds_[last_round] = round;
    if (return_rounds_.size() < kMinSilenceCount) return;
    std::vector<Round> rounds;
    rounds.reserve(return_rounds_.size());
    for (const auto& entry : return_rounds_) rounds.push_back(entry.second);
    std::ranges::sort(rounds, std::greater());
    overload_round_ = rounds[kMinSilenceCount - 1];
  }

  // The latest round from which on kMinSilenceCount silences have ended within kFailureTimeout.
  std::optional<Round> find_overload_round() const { return overload_round_; }

 private:
  // More than an outage during a mass failure causes, or one pause per second.
  static constexpr size_t kMinSilenceCount = 8;

  std::map<Round, Round> return_rounds_;  // the latest, by the node's last round
  std::optional<Round> overload_round_;
};

}  // namespace banyan::membership
