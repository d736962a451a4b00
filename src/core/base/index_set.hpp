#pragma once

#include <compare>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "wire/common_generated.h"

namespace banyan {

// The half-open interval [first, end).
struct IndexRange {
  uint32_t first = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - first; }
  bool contains(uint32_t index) const { return first <= index && index < end; }
  auto operator<=>(const IndexRange&) const = default;
};

// A set of ranks or node indexes, stored as sorted ranges that neither overlap nor touch.
class IndexSet {
 public:
  IndexSet() = default;
  explicit IndexSet(IndexRange range) { insert(range); }

  static IndexSet from_indexes(std::initializer_list<uint32_t> indexes);
  // Accept ranges in any order, overlapping or empty. An end past UINT32_MAX is clamped.
  static IndexSet from_ranges(std::vector<IndexRange> ranges);
  static IndexSet from_wire(std::span<const wire::IndexRange> ranges);
  std::vector<wire::IndexRange> to_wire() const;
  // For example "0-3,7".
  std::string to_string() const;
  // For a message: at most 8 ranges, as in "0,2,4,6,8,10,12,14 and 92 more".
  std::string to_short_string() const;

  const std::vector<IndexRange>& get_ranges() const { return ranges_; }
  std::vector<uint32_t> to_vector() const;
  bool empty() const { return ranges_.empty(); }
  uint32_t size() const;
  bool contains(uint32_t index) const { return !empty() && find_next(index) == index; }
  bool contains(const IndexSet& other) const { return (other - *this).empty(); }
  bool intersects(IndexRange range) const {
    return find_next(range.first).value_or(range.end) < range.end;
  }
  // The smallest member, or non-member, that is at least `index`.
  std::optional<uint32_t> find_next(uint32_t index) const;
  uint32_t find_next_absent(uint32_t index) const;

  void insert(uint32_t index) { insert(IndexRange{index, index + 1}); }
  void insert(IndexRange range);
  void erase(uint32_t index) { *this = *this - from_indexes({index}); }

  IndexSet operator|(const IndexSet& other) const;
  // A difference searches its right operand, so the smaller set is the left one.
  IndexSet operator&(const IndexSet& other) const {
    return ranges_.size() <= other.ranges_.size() ? *this - (*this - other)
                                                  : other - (other - *this);
  }
  IndexSet operator-(const IndexSet& other) const;
  IndexSet& operator|=(const IndexSet& other);
  auto operator<=>(const IndexSet&) const = default;

 private:
  // The first range that ends after `index`.
  std::vector<IndexRange>::const_iterator find_range(uint32_t index) const;

  std::vector<IndexRange> ranges_;
};

}  // namespace banyan
