// Classifies one node's readers by the gets that missed in one stream.
#pragma once

#include <unordered_map>

#include "core/job/job_table.hpp"

namespace banyan {

class MissHistory {
 public:
  explicit MissHistory(const Job& job) : job_(job) {}

  // `reader` lacks the records of `rank`. is_predecessor_present: it has those of rank - 1.
  // Returns how many contributions to read ahead, from that of `rank` on.
  uint32_t record_miss(Rank reader, Rank rank, bool is_predecessor_present);
  // A miss was not merged with an earlier one.
  void count_fetch() { ++fetch_count_; }
  // Whether the readers need so much of the table that the whole transfer serves them best.
  bool has_dense_readers() const;

 private:
  // Misses in ascending order that skip no missing rank.
  struct Sequence {
    Rank last_rank = 0;
    uint32_t miss_count = 0;
  };

  const Job& job_;
  std::unordered_map<Rank, Sequence> sequences_;  // the latest of each reader
  IndexSet sequential_owners_;                    // of the ranks that continued a sequence
  uint32_t fetch_count_ = 0;
};

}  // namespace banyan
