// The local puts that a store limit keeps from some nodes.
//
// A fence fails for such a put exactly if one of its nodes still lacks it, the fence does not carry
// it, and no fence that the rank entered earlier has reported it.
#pragma once

#include <map>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

class LostPuts {
 public:
  // Of a put that the local store has refused, and so is in no block.
  static constexpr uint32_t kNoVersion = 0;

  // A rank's entry into a fence.
  struct Entry {
    Rank rank = 0;
    uint32_t put_count = 0;  // JobStore::get_put_count() then; only earlier puts concern the fence
    uint64_t sequence = 0;   // orders the entries of all of the job's sets
  };

  // `version` is that of the put's block.
  void add_put(Rank rank, uint32_t put_index, uint32_t version, const IndexSet& lacking_nodes);
  // Whether the fence of `entry` among `nodes`, which carries the blocks of `versions`, lacks a
  // put.
  bool has_put(const Entry& entry, const IndexSet& nodes, const IndexSet& versions) const;
  // A fence among `nodes` that carried the blocks of `versions` has succeeded.
  void mark_delivered(const IndexSet& nodes, const IndexSet& versions);
  // The fence of `entry` has returned kLimitExceeded.
  void mark_reported(const Entry& entry);
  // No undecided or future fence has an entry before first_sequence.
  void erase_reported_puts(uint64_t first_sequence);

 private:
  static constexpr uint64_t kUnreported = UINT64_MAX;

  struct Loss {
    uint32_t version = kNoVersion;
    IndexSet lacking_nodes;
    IndexSet put_indexes;
    uint64_t report_sequence = kUnreported;  // of the earliest entry that has reported them
  };

  std::map<Rank, std::vector<Loss>> losses_;
};

}  // namespace banyan
