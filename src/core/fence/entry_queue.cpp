#include "core/fence/entry_queue.hpp"

namespace banyan {

EntryQueue::EntryQueue(const IndexSet& local_participants) {
  for (const Rank rank : local_participants.to_vector()) next_indexes_.emplace(rank, 0);
}

std::optional<EntryQueue::Outcome> EntryQueue::enter_failed_fence(Rank rank) {
  uint64_t& index = next_indexes_.at(rank);
  const auto failure = failures_.lower_bound(index);
  if (failure == failures_.end()) return std::nullopt;
  ++index;
  return failure->second;
}

void EntryQueue::add_entry(Entry entry, const CollectiveState& contribution) {
  const uint64_t index = next_indexes_.at(entry.rank)++;
  EnteredFence& fence = fences_[index];
  if (fence.entries.empty()) {
    fence.contribution = contribution;
  } else {
    merge_contributions(fence.contribution, contribution);
  }
  fence.entries.push_back(std::move(entry));
}

std::vector<EntryQueue::Entry> EntryQueue::apply_outcome(const Outcome& outcome,
                                                         uint32_t fence_count) {
  std::vector<Entry> entries = end_current_fence(outcome);
  for (uint32_t index = 1; index < fence_count; ++index) {
    std::ranges::move(end_current_fence(outcome), std::back_inserter(entries));
  }
  return entries;
}

std::vector<EntryQueue::Entry> EntryQueue::end_current_fence(const Outcome& outcome) {
  if (have_all_entered()) {
    failures_.clear();
  } else {
    if (!failures_.empty() && failures_.rbegin()->second == outcome) {
      failures_.erase(std::prev(failures_.end()));
    }
    failures_.emplace(current_index_, outcome);
  }
  auto fence = fences_.extract(current_index_++);
  return fence ? std::move(fence.mapped().entries) : std::vector<Entry>();
}

void EntryQueue::trim_failures(const IndexSet& ended_ranks) {
  if (failures_.empty()) return;
  uint64_t lowest_index = current_index_;
  for (const auto& [rank, index] : next_indexes_) {
    if (!ended_ranks.contains(rank)) lowest_index = std::min(lowest_index, index);
  }
  failures_.erase(failures_.begin(), failures_.lower_bound(lowest_index));
}

uint64_t EntryQueue::get_first_sequence() const {
  return has_any_entered() ? get_entries().front().sequence : UINT64_MAX;
}

bool EntryQueue::have_all_entered() const {
  return has_any_entered() && fences_.begin()->second.entries.size() == next_indexes_.size();
}

IndexSet EntryQueue::select_absent_ranks(const IndexSet& local_participants) const {
  IndexSet absent_ranks;
  for (const Rank rank : local_participants.to_vector()) {
    if (next_indexes_.at(rank) <= current_index_) absent_ranks.insert(rank);
  }
  return absent_ranks;
}

}  // namespace banyan
