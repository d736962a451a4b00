#include "core/fence/fence_votes.hpp"

#include <xxhash.h>

#include "core/stream/stream_plan.hpp"

namespace banyan {
namespace {

constexpr uint64_t kFenceSubjectBit = uint64_t{1} << 63;
// Not a seed of the hash: under XXH3, a short input with another seed equals a similar input.
constexpr uint64_t kPmiSubjectBit = uint64_t{1} << 62;

void merge_enter_votes(wire::FenceEnterVoteT& total, const wire::FenceEnterVoteT& vote) {
  if (total.collective || vote.collective) {
    if (!total.collective) total.collective = std::make_unique<CollectiveState>();
    merge_contributions(*total.collective, vote.collective ? *vote.collective : CollectiveState{});
  }
  total.can_stream = total.can_stream && vote.can_stream;
  total.block_ranges.insert(total.block_ranges.end(), vote.block_ranges.begin(),
                            vote.block_ranges.end());
  total.table_size = {total.table_size.total_bytes() + vote.table_size.total_bytes(),
                      total.table_size.new_bytes() + vote.table_size.new_bytes()};
  total.free_bytes = std::min(total.free_bytes, vote.free_bytes);
  total.limit_bytes = std::min(total.limit_bytes, vote.limit_bytes);
  total.max_unreserved_bytes = std::max(total.max_unreserved_bytes, vote.max_unreserved_bytes);
  total.needs_reservation = total.needs_reservation || vote.needs_reservation;
  total.needs_backup = total.needs_backup || vote.needs_backup;
  total.is_backup_behind = total.is_backup_behind || vote.is_backup_behind;
  total.needs_transfer = total.needs_transfer || vote.needs_transfer ||
                         total.data.size() + vote.data.size() > kMaxInlineBytes;
  if (total.needs_transfer) {
    total.slices.clear();
    total.data.clear();
  } else {
    total.slices.insert(total.slices.end(), vote.slices.begin(), vote.slices.end());
    total.data.insert(total.data.end(), vote.data.begin(), vote.data.end());
  }
}

void merge_confirm_votes(wire::FenceConfirmVoteT& total, const wire::FenceConfirmVoteT& vote) {
  FenceFaults faults = FenceFaults::from_wire(total);
  faults |= FenceFaults::from_wire(vote);
  total = faults.to_wire();
}

}  // namespace

FenceFaults FenceFaults::from_wire(const wire::FenceConfirmVoteT& vote) {
  return {IndexSet::from_wire(vote.exited_ranks),
          IndexSet::from_wire(vote.dead_ranks),
          vote.is_limit_exceeded,
          vote.is_mismatched,
          vote.pending_fence_count,
          vote.has_lost_puts};
}

wire::FenceConfirmVoteT FenceFaults::to_wire() const {
  wire::FenceConfirmVoteT vote;
  vote.exited_ranks = exited_ranks.to_wire();
  vote.dead_ranks = dead_ranks.to_wire();
  vote.is_limit_exceeded = is_limit_exceeded;
  vote.is_mismatched = is_mismatched;
  vote.has_lost_puts = has_lost_puts;
  vote.pending_fence_count = pending_fence_count;
  return vote;
}

FenceFaults& FenceFaults::operator|=(const FenceFaults& other) {
  exited_ranks |= other.exited_ranks;
  dead_ranks |= other.dead_ranks;
  is_limit_exceeded = is_limit_exceeded || other.is_limit_exceeded;
  is_mismatched = is_mismatched || other.is_mismatched;
  has_lost_puts = has_lost_puts || other.has_lost_puts;
  pending_fence_count = std::max(pending_fence_count, other.pending_fence_count);
  return *this;
}

bool should_stream(const Job& job, uint64_t table_bytes, const IndexSet& nodes,
                   const IndexSet& participants, uint64_t max_contribution_bytes) {
  return job.spec.fence_data == wire::FenceData::Stream ||
         is_streaming_cheaper(table_bytes, nodes.size(), participants.size(),
                              max_contribution_bytes);
}

uint64_t get_fence_subject(const IndexSet& participants, RankInterface interface, uint64_t tag) {
  const std::span ranges(participants.get_ranges());
  return ((XXH3_64bits(ranges.data(), ranges.size_bytes()) ^ tag) & ~kPmiSubjectBit) |
         kFenceSubjectBit | (interface == RankInterface::kPmi ? kPmiSubjectBit : 0);
}

RankInterface get_fence_interface(uint64_t subject) {
  return (subject & kPmiSubjectBit) != 0 ? RankInterface::kPmi : RankInterface::kLibbanyan;
}

bool is_fence_subject(uint64_t subject) { return (subject & kFenceSubjectBit) != 0; }

void register_fence_votes(Reducer& reducer) {
  reducer.set_merge_function<wire::FenceEnterVoteT>(merge_enter_votes);
  reducer.set_merge_function<wire::FenceStreamVoteT>(
      [](wire::FenceStreamVoteT& total, const wire::FenceStreamVoteT& vote) {
        total.lacks_backup = total.lacks_backup || vote.lacks_backup;
        total.is_backup_late = total.is_backup_late || vote.is_backup_late;
        total.copy_time_us = std::max(total.copy_time_us, vote.copy_time_us);
        total.is_confirmed = total.is_confirmed && vote.is_confirmed;
      });
  reducer.set_merge_function<wire::FenceBackupVoteT>(
      [](wire::FenceBackupVoteT& total, const wire::FenceBackupVoteT& vote) {
        total.lacks_backup = total.lacks_backup || vote.lacks_backup;
        total.is_confirmed = total.is_confirmed && vote.is_confirmed;
      });
  reducer.set_merge_function<wire::FenceConfirmVoteT>(merge_confirm_votes);
}

uint64_t get_sequence_after_trim(const wire::FenceTrimT& trim, uint64_t subject) {
  const auto fence =
      std::ranges::lower_bound(trim.open_fences, subject, {}, &wire::FenceId::subject);
  const bool is_open = fence != trim.open_fences.end() && fence->subject() == subject;
  return is_open ? fence->sequence() : trim.first_sequence;
}

void retire_trimmed_votes(Reducer& reducer, const wire::FenceTrimT& trim) {
  reducer.retire_votes_if([&](const VoteKey& key) {
    return key.job_id == trim.job_id && is_fence_subject(key.subject) &&
           key.sequence < get_sequence_after_trim(trim, key.subject);
  });
}

}  // namespace banyan
