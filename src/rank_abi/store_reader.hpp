#pragma once

#include "rank_abi/store_layout.hpp"

namespace banyan {

struct StoredValue {
  // nullptr if the key was not found. Aligned to 8, and valid as long as the segment is mapped.
  const uint8_t* data = nullptr;
  size_t size = 0;
  // If not 0, the lookup is incomplete, and must be repeated in a mapping of this many bytes.
  size_t required_mapping_size = 0;
};

// The later put of `stored`, which is a result of find_value, and of `copy`, which is nullptr or a
// record outside the store with the same rank and key.
inline StoredValue select_later_put(const StoredValue& stored, const store_layout::Record* copy) {
  if (copy == nullptr || stored.required_mapping_size != 0) return stored;
  const size_t value_offset = copy->get_value_offset();
  if (stored.data != nullptr &&
      store_layout::get_record(stored.data - value_offset, 0).put_index >= copy->put_index) {
    return stored;
  }
  return {reinterpret_cast<const uint8_t*>(copy) + value_offset, copy->value_size};
}

// Looks up values in a mapped segment: lock-free, from any thread, and without libstdc++.
class StoreReader {
 public:
  StoreReader() = default;
  // `own_rank` also sees those of its own puts that the daemon has handled but not yet fenced.
  // mapped_size covers at least the directories.
  StoreReader(const void* segment, uint32_t own_rank, size_t mapped_size = SIZE_MAX)
      : segment_(static_cast<const uint8_t*>(segment)),
        mapped_size_(mapped_size),
        rank_count_(static_cast<const store_layout::SegmentHeader*>(segment)->rank_count),
        own_rank_(own_rank) {}

  uint64_t get_rank_count() const { return rank_count_; }

  // Grows with every fence whose records this node lacks at its success.
  uint64_t get_stale_epoch() const {
    using namespace store_layout;
    return load_word(segment_, offsetof(SegmentHeader, stale_epoch));
  }
  bool may_have_stale_ranks() const { return get_stale_epoch() != 0; }
  bool has_tombstones() const { return (get_stale_epoch() & store_layout::kHasTombstonesBit) != 0; }

  // If so, the daemon must fetch the records of `rank` before find_value is up to date.
  bool is_stale(uint32_t rank) const {
    // The daemon clears the bit before it retires a SparseEntry.
    return has_stale_bit(rank) &&
           (find_sparse_slot(rank).word & store_layout::SparseEntry::kUpToDateBit) == 0 &&
           has_stale_bit(rank);
  }

  StoredValue find_value(uint32_t rank, std::string_view key) const {
    using namespace store_layout;
    if (rank >= rank_count_) return {};
    const uint64_t entry = load_word(segment_, find_entry_offset(rank));
    const bool has_table = get_tag(entry) != 0;
    if (has_table && get_table_end(entry) > mapped_size_) return {nullptr, 0, get_table_end(entry)};
    const uint64_t word = has_table ? find_slot(segment_, entry, key, mapped_size_).word : entry;
    if (word == 0) return {};
    if (get_max_key_end(word) > mapped_size_) return {nullptr, 0, get_max_key_end(word)};
    const Record& record = get_record(segment_, word);
    if (!has_table && record.get_key() != key) return {};
    const size_t record_end = get_offset(word) + record.get_size();
    if (record_end > mapped_size_) return {nullptr, 0, record_end};
    return {segment_ + get_offset(word) + record.get_value_offset(), record.value_size};
  }

  // Prefetches the header of the only record of `rank`, or the start of its hash table.
  void prefetch_entry(uint32_t rank) const {
    using namespace store_layout;
    if (rank >= rank_count_ || has_stale_bit(rank)) return;
    const size_t entry_offset = get_entry_offset(rank_count_, Directory::kFenced, rank);
    __builtin_prefetch(segment_ + get_offset(load_word(segment_, entry_offset)));
  }

 private:
  bool has_stale_bit(uint32_t rank) const {
    using namespace store_layout;
    return may_have_stale_ranks() && rank < rank_count_ &&
           (load_word(segment_, get_stale_word_offset(rank)) & get_stale_mask(rank)) != 0;
  }

  store_layout::Slot find_sparse_slot(uint32_t rank) const {
    if (!store_layout::has_sparse_directory(rank_count_)) return {};
    return store_layout::find_sparse_slot(segment_, rank_count_, rank);
  }

  size_t find_entry_offset(uint32_t rank) const {
    using namespace store_layout;
    if (rank == own_rank_) return get_entry_offset(rank_count_, Directory::kOwn, rank);
    if (has_stale_bit(rank)) {
      const Slot slot = find_sparse_slot(rank);
      if (slot.word != 0) return slot.offset + offsetof(SparseEntry, word);
    }
    return get_entry_offset(rank_count_, Directory::kFenced, rank);
  }

  const uint8_t* segment_ = nullptr;
  size_t mapped_size_ = 0;
  uint64_t rank_count_ = 0;
  uint32_t own_rank_ = 0;
};

}  // namespace banyan
