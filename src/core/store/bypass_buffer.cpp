#include "core/store/bypass_buffer.hpp"

namespace banyan {
namespace {

// Includes the bookkeeping, so that the number of small copies is bounded too.
size_t get_cost_bytes(size_t size) { return size + 256; }

}  // namespace

std::optional<std::span<uint8_t>> BypassBuffer::open_copy(Rank rank, size_t size) {
  // In the order of the calls, so that small copies do not starve a large one.
  if (open_copies_.contains(rank) || (waiting_sizes_.empty() && allocate_copy(rank, size))) {
    return open_copies_.at(rank).bytes;
  }
  if (waiting_sizes_.try_emplace(rank, size).second) waiting_ranks_.push_back(rank);
  return std::nullopt;
}

bool BypassBuffer::allocate_copy(Rank rank, size_t size) {
  const size_t cost_bytes = get_cost_bytes(size);
  if (!open_copies_.empty() && open_bytes_ + cost_bytes > kCapacityBytes) return false;
  open_bytes_ += cost_bytes;
  while (!complete_ranks_.empty() && open_bytes_ + complete_bytes_ > kCapacityBytes) {
    evict_oldest_copy();
  }
  Copy& copy = open_copies_[rank];
  copy.words = allocate_words(size / sizeof(uint64_t) + 1);
  copy.bytes = {reinterpret_cast<uint8_t*>(copy.words.get()), size};
  return true;
}

RecordCopies BypassBuffer::complete_copy(Rank rank) {
  const Copy& copy = open_copies_.at(rank);
  const Bytes records(copy.words, copy.bytes);
  if (complete_copies_.try_emplace(rank, records).second) {
    complete_ranks_.push_back(rank);
    complete_bytes_ += get_cost_bytes(records.size());
  }
  start_retention_timer();
  return RecordCopies(records);
}

std::vector<Rank> BypassBuffer::close_copy(Rank rank) {
  waiting_sizes_.erase(rank);
  if (const auto entry = open_copies_.extract(rank)) {
    open_bytes_ -= get_cost_bytes(entry.mapped().bytes.size());
  }
  std::vector<Rank> opened_ranks;
  for (; !waiting_ranks_.empty(); waiting_ranks_.pop_front()) {
    const auto entry = waiting_sizes_.find(waiting_ranks_.front());
    if (entry == waiting_sizes_.end()) continue;
    if (!allocate_copy(entry->first, entry->second)) break;
    opened_ranks.push_back(entry->first);
    waiting_sizes_.erase(entry);
  }
  return opened_ranks;
}

RecordCopies BypassBuffer::find_complete_copy(Rank rank) {
  const auto entry = complete_copies_.find(rank);
  if (entry == complete_copies_.end()) return {};
  start_retention_timer();
  return RecordCopies(entry->second);
}

void BypassBuffer::evict_oldest_copy() {
  complete_bytes_ -= get_cost_bytes(complete_copies_.at(complete_ranks_.front()).size());
  complete_copies_.erase(complete_ranks_.front());
  complete_ranks_.pop_front();
}

void BypassBuffer::start_retention_timer() {
  retention_timer_.start(kRetentionTime, [this] {
    while (!complete_ranks_.empty()) evict_oldest_copy();
  });
}

}  // namespace banyan
