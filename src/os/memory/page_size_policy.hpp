#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

namespace banyan::os {

// Selects the page size of a segment's next extent from the CPU time of the earlier ones.
//
// Huge pages are far cheaper to map, to read and to free. They are slow to allocate where memory
// must be compacted, or where a hypervisor has reclaimed the large free blocks. Small pages then
// come from fragments of free memory, and are preferred until they are about as slow, or until a
// retry with exponential backoff finds huge pages cheap again.
class PageSizePolicy {
 public:
  bool prefers_huge_pages() const { return remaining_small_count_ == 0; }
  // Defers the first attempt at a huge page, unless small pages prove slow.
  void start_with_small_pages() {
    huge_extent_time_ = budget_;
    remaining_small_count_ = kInitialSmallCount;
  }

  // Both take the CPU time of one extent.
  void record_huge_page(std::chrono::nanoseconds cpu_time) {
    huge_extent_time_ = cpu_time;
    excess_time_ += cpu_time;
    excess_time_ -= std::min(excess_time_, budget_);
    if (excess_time_ <= 2 * budget_) return;
    excess_time_ = 2 * budget_;
    remaining_small_count_ = std::exchange(next_small_count_, kBackoffFactor * next_small_count_);
  }
  void record_small_pages(std::chrono::nanoseconds cpu_time) {
    if (prefers_huge_pages()) return;
    --remaining_small_count_;
    if (cpu_time < huge_extent_time_ * 2 / 3) return;
    *this = {};
    budget_ = std::max(budget_, 2 * cpu_time);
  }

 private:
  static constexpr size_t kBackoffFactor = 4;
  static constexpr size_t kInitialSmallCount = 16;

  // Per huge page: about what it costs to allocate, map and free the same memory in small pages.
  std::chrono::nanoseconds budget_ = std::chrono::milliseconds(2);
  std::chrono::nanoseconds excess_time_{0};
  std::chrono::nanoseconds huge_extent_time_{0};
  // Extents before the next attempt at a huge page.
  size_t remaining_small_count_ = 0;
  size_t next_small_count_ = kBackoffFactor;
};

}  // namespace banyan::os
