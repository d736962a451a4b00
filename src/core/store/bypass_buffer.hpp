// The heap memory in which one stream assembles RecordCopies (record_copies.hpp).
//
// It holds at most kCapacityBytes, or the records of one rank if those are larger. Complete copies
// stay until their space is needed or kRetentionTime has passed without a get, because a reader's
// next get is often of the same rank, and so is another reader's.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "core/base/scheduler.hpp"
#include "core/store/record_copies.hpp"

namespace banyan {

class BypassBuffer {
 public:
  static constexpr size_t kCapacityBytes = size_t{4} << 20;
  static constexpr Duration kRetentionTime = std::chrono::seconds(1);

  explicit BypassBuffer(Scheduler& scheduler) : retention_timer_(scheduler) {}

  // The space for the `size` bytes of the records of `rank`, which is the same until close_copy.
  // Returns nullopt if other ranks occupy it; a later close_copy then returns `rank`.
  std::optional<std::span<uint8_t>> open_copy(Rank rank, size_t size);
  // All bytes of the open copy of `rank` are written. close_copy must follow.
  RecordCopies complete_copy(Rank rank);
  // Ends the open copy of `rank`, or its wait. Returns the waiting ranks that now have space.
  std::vector<Rank> close_copy(Rank rank);
  // The result is empty unless a complete copy of `rank` is retained.
  RecordCopies find_complete_copy(Rank rank);

 private:
  struct Copy {
    std::shared_ptr<uint64_t[]> words;
    std::span<uint8_t> bytes;
  };

  // Returns false if the open copies leave no space.
  bool allocate_copy(Rank rank, size_t size);
  void evict_oldest_copy();
  void start_retention_timer();

  std::map<Rank, Copy> open_copies_;
  std::map<Rank, size_t> waiting_sizes_;
  std::list<Rank> waiting_ranks_;  // oldest first; those that waiting_sizes_ lacks are obsolete
  std::map<Rank, Bytes> complete_copies_;
  std::list<Rank> complete_ranks_;  // oldest first
  size_t open_bytes_ = 0;
  size_t complete_bytes_ = 0;
  Timer retention_timer_;
};

}  // namespace banyan
