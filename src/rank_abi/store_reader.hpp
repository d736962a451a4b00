#pragma once

#include "rank_abi/store_layout.hpp"

namespace banyan {

struct StoredValue {
  // nullptr if the key was not found. Aligned to 8, and valid as long as the segment is mapped.
  const uint8_t* data = nullptr;
  size_t size = 0;
};

// Looks up values in a mapped segment: lock-free, from any thread, and without libstdc++.
class StoreReader {
 public:
  StoreReader() = default;
  // `own_rank` also sees those of its own puts that the daemon has handled but not yet fenced.
  StoreReader(const void* segment, uint32_t own_rank)
      : segment_(static_cast<const uint8_t*>(segment)),
        rank_count_(static_cast<const store_layout::SegmentHeader*>(segment)->rank_count),
        own_rank_(own_rank) {}

  // If so, the daemon must fetch the records of `rank` before find_value is up to date.
  bool is_stale(uint32_t rank) const {
    using namespace store_layout;
    return load_word(segment_, offsetof(SegmentHeader, uses_stale_bits)) != 0 &&
           rank < rank_count_ &&
           (load_word(segment_, get_stale_word_offset(rank)) & get_stale_mask(rank)) != 0;
  }

  StoredValue find_value(uint32_t rank, std::string_view key) const {
    using namespace store_layout;
    if (rank >= rank_count_) return {};
    const Directory directory = rank == own_rank_ ? Directory::kOwn : Directory::kFenced;
    const uint64_t entry = load_word(segment_, get_entry_offset(rank_count_, directory, rank));
    const bool has_table = get_tag(entry) != 0;
    const uint64_t word = has_table ? find_slot(segment_, entry, key).word : entry;
    if (word == 0) return {};
    const Record& record = get_record(segment_, word);
    if (!has_table && record.get_key() != key) return {};
    return {segment_ + get_offset(word) + record.get_value_offset(), record.value_size};
  }

  // Prefetches the header of the only record of `rank`, or the start of its hash table.
  void prefetch_entry(uint32_t rank) const {
    using namespace store_layout;
    if (rank >= rank_count_) return;
    const size_t entry_offset = get_entry_offset(rank_count_, Directory::kFenced, rank);
    __builtin_prefetch(segment_ + get_offset(load_word(segment_, entry_offset)));
  }

 private:
  const uint8_t* segment_ = nullptr;
  uint64_t rank_count_ = 0;
  uint32_t own_rank_ = 0;
};

}  // namespace banyan
