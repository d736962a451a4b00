#include "core/base/index_set.hpp"

#include <algorithm>

namespace banyan {

IndexSet IndexSet::from_indexes(std::initializer_list<uint32_t> indexes) {
  IndexSet set;
  for (const uint32_t index : indexes) set.insert(index);
  return set;
}

IndexSet IndexSet::from_ranges(std::vector<IndexRange> ranges) {
  if (!std::ranges::is_sorted(ranges)) std::ranges::sort(ranges);
  size_t count = 0;
  for (const IndexRange range : ranges) {
    if (range.first >= range.end) continue;
    if (count > 0 && range.first <= ranges[count - 1].end) {
      ranges[count - 1].end = std::max(ranges[count - 1].end, range.end);
    } else {
      ranges[count++] = range;
    }
  }
  ranges.resize(count);
  IndexSet set;
  set.ranges_ = std::move(ranges);
  return set;
}

IndexSet IndexSet::from_wire(std::span<const wire::IndexRange> ranges) {
  std::vector<IndexRange> converted;
  converted.reserve(ranges.size());
  for (const auto& range : ranges) {
    converted.push_back(
        {range.first(), range.first() + std::min(range.count(), UINT32_MAX - range.first())});
  }
  return from_ranges(std::move(converted));
}

std::vector<wire::IndexRange> IndexSet::to_wire() const {
  std::vector<wire::IndexRange> ranges;
  ranges.reserve(ranges_.size());
  for (const IndexRange range : ranges_) ranges.emplace_back(range.first, range.size());
  return ranges;
}

std::string IndexSet::to_string() const {
  std::string text;
  for (const IndexRange range : ranges_) {
    if (!text.empty()) text += ',';
    text += std::to_string(range.first);
    if (range.size() > 1) text.append("-").append(std::to_string(range.end - 1));
  }
  return text;
}

std::string IndexSet::to_short_string() const {
  constexpr ptrdiff_t kMaxRangeCount = 8;
  if (std::ssize(ranges_) <= kMaxRangeCount) return to_string();
  const IndexSet head = from_ranges({ranges_.begin(), ranges_.begin() + kMaxRangeCount});
  return head.to_string() + " and " + std::to_string(size() - head.size()) + " more";
}

std::vector<uint32_t> IndexSet::to_vector() const {
  std::vector<uint32_t> indexes;
  indexes.reserve(size());
  for (const IndexRange range : ranges_) {
    for (uint32_t index = range.first; index < range.end; ++index) indexes.push_back(index);
  }
  return indexes;
}

uint32_t IndexSet::size() const {
  uint32_t count = 0;
  for (const IndexRange range : ranges_) count += range.size();
  return count;
}

std::vector<IndexRange>::const_iterator IndexSet::find_range(uint32_t index) const {
  return std::ranges::partition_point(ranges_,
                                      [index](IndexRange range) { return range.end <= index; });
}

std::optional<uint32_t> IndexSet::find_next(uint32_t index) const {
  const auto range = find_range(index);
  if (range == ranges_.end()) return std::nullopt;
  return std::max(index, range->first);
}

uint32_t IndexSet::find_next_absent(uint32_t index) const {
  const auto range = find_range(index);
  return range != ranges_.end() && range->contains(index) ? range->end : index;
}

void IndexSet::insert(IndexRange range) {
  if (range.first >= range.end) return;
  const auto first = std::ranges::partition_point(
      ranges_, [&](IndexRange other) { return other.end < range.first; });
  auto last = first;
  for (; last != ranges_.end() && last->first <= range.end; ++last) {
    range = {std::min(range.first, last->first), std::max(range.end, last->end)};
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

IndexSet IndexSet::operator|(const IndexSet& other) const {
  std::vector<IndexRange> ranges(ranges_.size() + other.ranges_.size());
  std::ranges::merge(ranges_, other.ranges_, ranges.begin());
  return from_ranges(std::move(ranges));
}

// Merges only the ranges that `other` spans, so adding a few indexes to a large set is cheap.
IndexSet& IndexSet::operator|=(const IndexSet& other) {
  if (other.empty()) return *this;
  const auto first = std::ranges::partition_point(
      ranges_, [&](IndexRange range) { return range.end < other.ranges_.front().first; });
  const auto last = std::partition_point(first, ranges_.end(), [&](IndexRange range) {
    return range.first <= other.ranges_.back().end;
  });
  IndexSet part;
  part.ranges_.assign(first, last);
  part = part | other;
  const auto common_count = std::min(last - first, std::ssize(part.ranges_));
  const auto rest = std::copy_n(part.ranges_.begin(), common_count, first);
  ranges_.insert(ranges_.erase(rest, last), part.ranges_.begin() + common_count,
                 part.ranges_.end());
  return *this;
}

IndexSet IndexSet::operator-(const IndexSet& other) const {
  IndexSet difference;
  auto hole = other.ranges_.begin();
  for (IndexRange range : ranges_) {
    if (hole != other.ranges_.end() && hole->end <= range.first) {
      hole = other.find_range(range.first);
    }
    for (; hole != other.ranges_.end() && hole->first < range.end; ++hole) {
      if (range.first < hole->first) difference.ranges_.push_back({range.first, hole->first});
      range.first = hole->end;
      if (hole->end >= range.end) break;
    }
    if (range.first < range.end) difference.ranges_.push_back(range);
  }
  return difference;
}

}  // namespace banyan
