#include "core/store/record_index.hpp"

namespace banyan {

using namespace store_layout;

void RecordIndex::insert_record(Directory directory, size_t record_offset) {
  const Record& record = get_record(segment_, record_offset);
  const size_t entry_offset = get_entry_offset(rank_count_, directory, record.rank);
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
  if (is_stale) store_word(offsetof(SegmentHeader, uses_stale_bits), 1);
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
