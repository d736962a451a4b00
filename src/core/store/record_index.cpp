#include "core/store/record_index.hpp"

#include <algorithm>
#include <utility>

#include "rank_abi/tombstones.hpp"

namespace banyan {

using namespace store_layout;

namespace {

constexpr size_t kMaxSparseRankCount = kSparseSlotCount * 3 / 4;
constexpr size_t kPageSize = 4096;
constexpr size_t kEpochOffset = offsetof(SegmentHeader, stale_epoch);
// Matches no rank, and ends no search.
constexpr uint64_t kRetiredKey = SparseEntry::kUpToDateBit;

size_t get_page_index(uint32_t rank_count, uint32_t rank) {
  return get_entry_offset(rank_count, Directory::kFenced, rank) / kPageSize;
}

}  // namespace

RecordIndex::RecordIndex(uint32_t rank_count, size_t& append_offset)
    : rank_count_(rank_count),
      append_offset_(append_offset),
      is_page_written_(has_sparse_directory(rank_count) ? get_page_index(rank_count, rank_count) + 1
                                                        : 0) {}

size_t RecordIndex::find_entry_offset(Directory directory, uint32_t rank) {
  if (directory == Directory::kFenced && !is_page_written_.empty()) {
    if (!sparse_ranks_.empty()) {
      const Slot slot = find_sparse_slot(segment_, rank_count_, rank);
      if (slot.word != 0) return slot.offset + offsetof(SparseEntry, word);
    }
    is_page_written_[get_page_index(rank_count_, rank)] = true;
  }
  return get_entry_offset(rank_count_, directory, rank);
}

// A page that was never written has no earlier word of `rank`.
void RecordIndex::expect_single_rank(uint32_t rank) {
  if (is_page_written_.empty() || sparse_ranks_.size() == kMaxSparseRankCount ||
      is_page_written_[get_page_index(rank_count_, rank)] ||
      (get_word(get_stale_word_offset(rank)) & get_stale_mask(rank)) == 0) {
    return;
  }
  const Slot slot = find_sparse_slot(segment_, rank_count_, rank);
  if (slot.word != 0) return;
  store_word(slot.offset, rank + 1);
  sparse_ranks_.insert(std::ranges::lower_bound(sparse_ranks_, rank), rank);
}

void RecordIndex::retire_sparse_directory() {
  is_page_written_.clear();
  for (const uint32_t rank : std::exchange(sparse_ranks_, {})) {
    const Slot slot = find_sparse_slot(segment_, rank_count_, rank);
    store_word(get_entry_offset(rank_count_, Directory::kFenced, rank),
               get_word(slot.offset + offsetof(SparseEntry, word)));
    write_stale_bits({rank, rank + 1}, (slot.word & SparseEntry::kUpToDateBit) == 0);
    store_word(slot.offset, kRetiredKey);
  }
}

void RecordIndex::insert_record(Directory directory, size_t record_offset) {
  const Record& record = get_record(segment_, record_offset);
  if (record.value_size == 0 && record.get_key().starts_with(kAbsentKeysTombstone)) {
    store_word(kEpochOffset, get_word(kEpochOffset) | kHasTombstonesBit);
  }
  const size_t entry_offset = find_entry_offset(directory, record.rank);
  uint64_t entry = get_word(entry_offset);
  const bool has_table = get_tag(entry) != 0;
  if (entry == 0 || (!has_table && get_record(segment_, entry).get_key() == record.get_key())) {
    if (is_later_put(record_offset, entry)) store_word(entry_offset, record_offset);
    return;
  }
  const bool is_full = !has_table || (2 * get_key_count(entry) == get_slot_count(entry) &&
                                      find_slot(segment_, entry, record.get_key()).word == 0);
  if (is_full) entry = grow_table(entry);
  insert_into_table(entry, record_offset);
  store_word(entry_offset, entry);
}

void RecordIndex::set_stale(IndexRange ranks, bool is_stale) {
  if (is_stale) store_word(kEpochOffset, get_word(kEpochOffset) + 1);
  for (auto rank = std::ranges::lower_bound(sparse_ranks_, ranks.first);
       rank != sparse_ranks_.end() && *rank < ranks.end; ++rank) {
    write_stale_bits({std::exchange(ranks.first, *rank + 1), *rank}, is_stale);
    store_word(find_sparse_slot(segment_, rank_count_, *rank).offset,
               (*rank + 1) | (is_stale ? 0 : SparseEntry::kUpToDateBit));
  }
  write_stale_bits(ranks, is_stale);
}

void RecordIndex::write_stale_bits(IndexRange ranks, bool is_stale) {
  for (uint32_t rank = ranks.first; rank < ranks.end; rank += 64 - rank % 64) {
    const size_t offset = get_stale_word_offset(rank);
    const uint32_t bit_count = std::min(ranks.end - rank, 64 - rank % 64);
    const uint64_t mask = UINT64_MAX >> (64 - bit_count) << (rank % 64);
    store_word(offset, is_stale ? get_word(offset) | mask : get_word(offset) & ~mask);
  }
}

bool RecordIndex::is_later_put(size_t record_offset, uint64_t word) const {
  return word == 0 ||
         get_record(segment_, record_offset).put_index > get_record(segment_, word).put_index;
}

uint64_t& RecordIndex::get_key_count(uint64_t entry) {
  return get_word(get_offset(entry) - sizeof(uint64_t));
}

void RecordIndex::store_word(size_t offset, uint64_t word) {
  __atomic_store_n(&get_word(offset), word, __ATOMIC_RELEASE);
}

uint64_t RecordIndex::grow_table(uint64_t entry) {
  const bool has_table = get_tag(entry) != 0;
  const uint64_t slot_count_log2 = has_table ? get_tag(entry) + 1 : 2;
  const uint64_t new_entry = make_word(slot_count_log2, append_offset_ + sizeof(uint64_t));
  append_offset_ = get_table_end(new_entry);
  if (!has_table) {
    insert_into_table(new_entry, entry);
    return new_entry;
  }
  for (const uint64_t word : std::span(&get_word(get_offset(entry)), get_slot_count(entry))) {
    if (word != 0) insert_into_table(new_entry, get_offset(word));
  }
  return new_entry;
}

void RecordIndex::insert_into_table(uint64_t entry, size_t record_offset) {
  const std::string_view key = get_record(segment_, record_offset).get_key();
  const Slot slot = find_slot(segment_, entry, key);
  if (!is_later_put(record_offset, slot.word)) return;
  if (slot.word == 0) ++get_key_count(entry);
  store_word(slot.offset, make_word(get_tag(hash_key(key)), record_offset));
}

}  // namespace banyan
