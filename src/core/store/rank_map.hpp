#pragma once

#include <bit>
#include <utility>
#include <vector>

#include "core/base/types.hpp"

namespace banyan {

// A hash table by rank that only grows. Unlike std::unordered_map it allocates nothing per entry,
// and a lookup touches one cache line. An insertion may move the values.
template <typename Value>
class RankMap {
 public:
  const Value* find_value(Rank rank) const {
    const Entry& entry = entries_[find_index(rank)];
    return entry.rank == kNoRank ? nullptr : &entry.value;
  }

  // Replaces an earlier value of `rank`.
  void insert_value(Rank rank, Value value) {
    if (4 * entry_count_ >= 3 * entries_.size()) {
      for (Entry& entry : std::exchange(entries_, std::vector<Entry>(2 * entries_.size()))) {
        if (entry.rank != kNoRank) entries_[find_index(entry.rank)] = std::move(entry);
      }
    }
    Entry& entry = entries_[find_index(rank)];
    if (entry.rank == kNoRank) ++entry_count_;
    entry = {rank, std::move(value)};
  }

  // In no order.
  std::vector<Rank> list_ranks() const {
    std::vector<Rank> ranks;
    for (const Entry& entry : entries_) {
      if (entry.rank != kNoRank) ranks.push_back(entry.rank);
    }
    return ranks;
  }

 private:
  static constexpr Rank kNoRank = UINT32_MAX;

  struct Entry {
    Rank rank = kNoRank;
    Value value{};
  };

  size_t find_index(Rank rank) const {
    size_t index = rank * 0x9E3779B1U >> (32 - std::countr_zero(entries_.size()));
    while (entries_[index].rank != rank && entries_[index].rank != kNoRank) {
      index = (index + 1) & (entries_.size() - 1);
    }
    return index;
  }

  std::vector<Entry> entries_{16};
  size_t entry_count_ = 0;
};

}  // namespace banyan
