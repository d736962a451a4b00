// The contents of a fence's votes, and how they merge on the way to the root.
#pragma once

#include "core/fence/collective.hpp"
#include "core/job/job_table.hpp"
#include "core/store/fence_id.hpp"
#include "wire/fence_generated.h"

namespace banyan {

// Limit on the block bytes in one enter vote, and so on those that pass through the root.
inline constexpr size_t kMaxInlineBytes = size_t{32} << 10;

// Reasons why a fence cannot succeed.
struct FenceFaults {
  IndexSet exited_ranks;  // finalized or exited without entering
  IndexSet dead_ranks;
  bool is_limit_exceeded = false;
  bool is_mismatched = false;  // the participants called different collectives
  // No fault itself. Lost ranks fail so many fences of the set, starting with the current one.
  uint32_t pending_fence_count = 0;
  // Fails the fence only at the decision, so that its own blocks are checked against the limit.
  bool has_lost_puts = false;

  static FenceFaults from_wire(const wire::FenceConfirmVoteT& vote);
  wire::FenceConfirmVoteT to_wire() const;
  bool empty() const {
    return exited_ranks.empty() && dead_ranks.empty() && !is_limit_exceeded && !is_mismatched;
  }
  FenceFaults& operator|=(const FenceFaults& other);
};

inline bool may_stream(const Job& job) { return job.spec.fence_data != wire::FenceData::Collect; }
// Whether a fence that can stream its table of table_bytes does so, or else collects it. With
// --fence-data stream it always does, because a later table may need the store's space.
bool should_stream(const Job& job, uint64_t table_bytes, const IndexSet& nodes,
                   const IndexSet& participants, uint64_t max_contribution_bytes = 0);

// The FenceId::subject of the fences over `participants` that ranks enter through `interface`.
// `tag` is 0 or a hash.
uint64_t get_fence_subject(const IndexSet& participants, RankInterface interface, uint64_t tag = 0);
RankInterface get_fence_interface(uint64_t subject);
// Tells fences' ballots from those of other protocols.
bool is_fence_subject(uint64_t subject);

void register_fence_votes(Reducer& reducer);

// The sequence number with which the set `subject` continues after `trim`.
uint64_t get_sequence_after_trim(const wire::FenceTrimT& trim, uint64_t subject);
// Also removes the ballots left by votes that crossed their fence's decision on the way up.
void retire_trimmed_votes(Reducer& reducer, const wire::FenceTrimT& trim);

}  // namespace banyan
