#pragma once

#include <banyan.h>

#include <algorithm>
#include <cstdint>
#include <vector>

namespace promises {

// Sorted, disjoint ranges.
using RankSet = std::vector<banyan_rank_range_t>;

// Copies and frees a set that the library returned.
inline RankSet take_rank_set(banyan_rank_set_t& set) {
  RankSet ranks(set.ranges, set.ranges + set.range_count);
  banyan_free_rank_set(&set);
  std::ranges::sort(ranks, {}, &banyan_rank_range_t::first);
  return ranks;
}

inline bool contains_rank(const RankSet& set, banyan_rank_t rank) {
  return std::ranges::any_of(
      set, [rank](auto range) { return rank >= range.first && rank - range.first < range.count; });
}

inline RankSet subtract_ranks(const RankSet& set, const RankSet& removed) {
  RankSet difference;
  for (const auto range : set) {
    uint32_t first = range.first;
    const uint32_t end = range.first + range.count;
    for (const auto gap : removed) {
      if (gap.first >= end) break;
      if (gap.first > first) difference.push_back({first, gap.first - first});
      first = std::max(first, gap.first + gap.count);
    }
    if (first < end) difference.push_back({first, end - first});
  }
  return difference;
}

// Returns the lowest member that is at least `rank`, or else the lowest member.
inline banyan_rank_t find_next_member(const RankSet& set, banyan_rank_t rank) {
  for (const auto range : set) {
    if (rank < range.first + range.count) return std::max(rank, range.first);
  }
  return set.front().first;
}

}  // namespace promises
