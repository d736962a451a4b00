// Whether the root's search after a mass failure may still find a silent node.
//
// The failure timeout covers that search or an outage, but not both. So a node is declared dead
// only once the search has ended: the network has worked for kQuietRoundCount rounds since it last
// found a node that was missing for as long. Without an outage that precedes the timeout.
#pragma once

#include <map>
#include <set>

#include "core/heartbeat/sequence_table.hpp"
#include "core/heartbeat/timing.hpp"

namespace banyan::membership {

class SearchProgress {
 public:
  // `is_searching`: the root delegates probes in the round that ends.
  void start_round(Round round, bool is_searching) {
    if (!std::exchange(has_answer_, false)) unanswered_rounds_.insert(round - 1);
    if (is_searching) last_search_round_ = round - 1;
    round_ = round;
    const Round oldest_round = round - kMaxSilentRoundCount;
    unanswered_rounds_.erase(unanswered_rounds_.begin(),
                             unanswered_rounds_.lower_bound(oldest_round));
    found_rounds_.erase(found_rounds_.begin(), found_rounds_.lower_bound(oldest_round));
  }
  // An answer has crossed the network.
  void record_answer() { has_answer_ = true; }
  // A node has answered for the first time since `last_round`.
  void record_found_node(Round last_round) { found_rounds_[last_round] = round_; }

  // Of the rounds up to `max_round`, the first whose silent nodes may still be found.
  std::optional<Round> find_first_open_round(Round max_round) const {
    // No outage is that long.
    if (count_answered_rounds(max_round + 1) == 0 && !has_answer_) return std::nullopt;
    for (Round round = round_ - kMaxSilentRoundCount;
         round <= std::min(max_round, last_search_round_ - 1); ++round) {
      if (count_answered_rounds(get_progress_round(round) + 1) < kQuietRoundCount) return round;
    }
    return std::nullopt;
  }

 private:
  // Longer than a delegate's first contact with its sector.
  static constexpr Round kQuietRoundCount = to_rounds(kBypassTimeout);
  static constexpr Round kMaxSilentRoundCount = to_rounds(kMaxFailureTimeout);

  // Nodes that are lost together may differ by one in their last round.
  Round get_progress_round(Round last_round) const {
    Round round = last_round + kQuietRoundCount;
    for (const auto& [found_last_round, found_round] : found_rounds_) {
      if (found_last_round <= last_round + 1) round = std::max(round, found_round);
    }
    return round;
  }
  // Of the ended rounds from `first_round` on.
  Round count_answered_rounds(Round first_round) const {
    return round_ - first_round -
           std::distance(unanswered_rounds_.lower_bound(first_round), unanswered_rounds_.end());
  }

  Round round_ = 0;
  Round last_search_round_ = 0;
  bool has_answer_ = true;
  std::set<Round> unanswered_rounds_;
  std::map<Round, Round> found_rounds_;  // the latest, by the found node's last round
};

}  // namespace banyan::membership
