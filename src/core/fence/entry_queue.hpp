// Matches the local ranks' calls on one participant set with the root's decisions: a rank's nth
// call gets the nth outcome. The current fence is the first one without a decision.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/fence/collective.hpp"
#include "core/store/lost_puts.hpp"

namespace banyan {

using FenceCompletion = std::function<void(Status status, const IndexSet& lost_ranks)>;
// `result` is that of a successful broadcast or allreduce, and otherwise empty.
using CollectiveCompletion =
    std::function<void(Status status, const IndexSet& lost_ranks, ByteSpan result)>;

class EntryQueue {
 public:
  struct Outcome {
    Status status = Status::kOk;
    IndexSet lost_ranks;

    bool operator==(const Outcome&) const = default;
  };
  struct Entry : LostPuts::Entry {
    CollectiveCompletion completion;
  };

  explicit EntryQueue(const IndexSet& local_participants);

  // If the next fence of `rank` has already failed, counts it as entered and returns its outcome.
  std::optional<Outcome> enter_failed_fence(Rank rank);
  // Enters the next fence of entry.rank, which must be undecided.
  void add_entry(Entry entry, const CollectiveState& contribution);
  // Ends fence_count fences, from the current one, and returns the entries that waited for them.
  std::vector<Entry> apply_outcome(const Outcome& outcome, uint32_t fence_count);
  // Forgets the failures that every rank outside `ended_ranks` has received.
  void trim_failures(const IndexSet& ended_ranks);
  // The lowest Entry::sequence in an undecided fence, or UINT64_MAX.
  uint64_t get_first_sequence() const;

  // These five describe the current fence.
  bool has_any_entered() const { return !fences_.empty(); }
  bool have_all_entered() const;
  const CollectiveState& get_contribution() const { return fences_.begin()->second.contribution; }
  const std::vector<Entry>& get_entries() const { return fences_.begin()->second.entries; }
  IndexSet select_absent_ranks(const IndexSet& local_participants) const;

  // The undecided fences that some rank has entered.
  uint32_t get_pending_count() const { return static_cast<uint32_t>(fences_.size()); }
  // Whether a new queue would behave the same.
  bool empty() const { return fences_.empty() && failures_.empty(); }

 private:
  struct EnteredFence {
    std::vector<Entry> entries;
    CollectiveState contribution;  // merged over the entries
  };

  std::vector<Entry> end_current_fence(const Outcome& outcome);

  uint64_t current_index_ = 0;
  std::map<Rank, uint64_t> next_indexes_;
  std::map<uint64_t, EnteredFence> fences_;  // by fence index
  // Runs of equal outcomes, by the index of their last fence.
  std::map<uint64_t, Outcome> failures_;
};

}  // namespace banyan
