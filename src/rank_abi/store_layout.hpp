// The layout of a store's segment, shared by the daemon (the only writer) and libbanyan.
//
//   SegmentHeader | stale bits | fenced, own and sparse directories | records and hash tables ->
//
// A directory has one word per rank: 0, the offset of the rank's only record, or the offset of its
// hash table tagged with log2(slot count). A slot is 0 or a record's offset tagged with part of the
// key's hash; tables use linear probing and are at most half full. Records are immutable, nothing
// is ever freed, and words change by release stores, so readers need no lock.
//
// A rank's stale bit is set while a successful fence has records of it that this node lacks.
//
// Each scattered rank that a node fetches would touch a page of the fenced directory. So a large
// job keeps the words of such ranks in the sparse directory, a hash table of a fixed size. Their
// stale bits stay set, and their SparseEntry tells whether they are up to date. A reader that
// ignores the sparse directory therefore only asks the daemon again.
#pragma once

#ifndef XXH_INLINE_ALL
#define XXH_INLINE_ALL
#endif
#include <banyan.h>
#include <xxhash.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace banyan::store_layout {

enum class Directory : uint8_t {
  kFenced,  // records that a successful fence has made visible
  kOwn,     // local ranks' latest puts, fenced or not
};

struct SegmentHeader {
  uint64_t rank_count;
  // Grows whenever stale bits are set. While it is 0, readers need not touch them.
  uint64_t stale_epoch;
};

// In stale_epoch, from the first tombstone on (tombstones.hpp). An older reader sees a later epoch.
inline constexpr uint64_t kHasTombstonesBit = uint64_t{1} << 63;

constexpr size_t align_to_word(size_t size) { return (size + 7) & ~size_t{7}; }

// Followed by the key and then the value, each padded to a multiple of 8 bytes.
struct Record {
  uint32_t rank;
  uint32_t key_size;
  uint32_t value_size;
  uint32_t put_index;  // among the puts on its node, so that records may be indexed in any order

  size_t get_value_offset() const { return align_to_word(sizeof(Record) + key_size); }
  size_t get_size() const { return get_value_offset() + align_to_word(value_size); }
  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
};

inline constexpr unsigned kOffsetBits = 48;

constexpr uint64_t make_word(uint64_t tag, uint64_t offset) { return tag << kOffsetBits | offset; }
constexpr uint64_t get_tag(uint64_t word) { return word >> kOffsetBits; }
constexpr uint64_t get_offset(uint64_t word) { return word & ((uint64_t{1} << kOffsetBits) - 1); }
constexpr uint64_t get_slot_count(uint64_t entry) { return uint64_t{1} << get_tag(entry); }
constexpr size_t get_table_end(uint64_t entry) {
  return get_offset(entry) + get_slot_count(entry) * sizeof(uint64_t);
}

constexpr size_t get_stale_word_offset(uint64_t rank) {
  return sizeof(SegmentHeader) + rank / 64 * sizeof(uint64_t);
}

constexpr uint64_t get_stale_mask(uint64_t rank) { return uint64_t{1} << (rank % 64); }

constexpr size_t get_entry_offset(uint64_t rank_count, Directory directory, uint64_t rank) {
  const uint64_t index = (directory == Directory::kOwn ? rank_count : 0) + rank;
  return get_stale_word_offset(rank_count + 63) + index * sizeof(uint64_t);
}

// The flag and the word may change in place. The table is never full.
struct SparseEntry {
  static constexpr uint64_t kUpToDateBit = uint64_t{1} << 32;

  uint64_t key;  // 0, or rank + 1 and the flag
  uint64_t word;
};

inline constexpr unsigned kSparseSlotCountLog2 = 12;
inline constexpr size_t kSparseSlotCount = size_t{1} << kSparseSlotCountLog2;

constexpr bool has_sparse_directory(uint64_t rank_count) {
  return rank_count * sizeof(uint64_t) >= 2 * kSparseSlotCount * sizeof(SparseEntry);
}

constexpr size_t get_sparse_entry_offset(uint64_t rank_count, size_t index) {
  return get_entry_offset(rank_count, Directory::kOwn, rank_count) + index * sizeof(SparseEntry);
}

constexpr size_t get_records_offset(uint64_t rank_count) {
  return get_sparse_entry_offset(rank_count,
                                 has_sparse_directory(rank_count) ? kSparseSlotCount : 0);
}

inline uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

inline uint64_t load_word(const uint8_t* segment, size_t offset) {
  return __atomic_load_n(reinterpret_cast<const uint64_t*>(segment + offset), __ATOMIC_ACQUIRE);
}

inline const Record& get_record(const uint8_t* segment, uint64_t word) {
  return *reinterpret_cast<const Record*>(segment + get_offset(word));
}

struct Slot {
  size_t offset;
  uint64_t word;
};

// The SparseEntry of `rank`, or the empty one for it, and its key. The job has a sparse directory.
inline Slot find_sparse_slot(const uint8_t* segment, uint64_t rank_count, uint32_t rank) {
  for (size_t index = rank * 0x9E3779B1U >> (32 - kSparseSlotCountLog2);; ++index) {
    const size_t offset = get_sparse_entry_offset(rank_count, index % kSparseSlotCount);
    const uint64_t key = load_word(segment, offset);
    if (key == 0 || static_cast<uint32_t>(key) == rank + 1) return {offset, key};
  }
}

// Bounds the offset at which the key of the record that `word` refers to ends.
constexpr size_t get_max_key_end(uint64_t word) {
  return get_offset(word) + sizeof(Record) + BANYAN_MAX_KEY_SIZE;
}

// The slot of `key`, or the empty slot for it, in the hash table of the directory entry `entry`.
// Stops at a candidate whose key may end beyond mapped_size.
inline Slot find_slot(const uint8_t* segment, uint64_t entry, std::string_view key,
                      size_t mapped_size = SIZE_MAX) {
  const uint64_t hash = hash_key(key);
  const uint64_t index_mask = get_slot_count(entry) - 1;
  for (uint64_t index = hash;; ++index) {
    const size_t offset = get_offset(entry) + (index & index_mask) * sizeof(uint64_t);
    const uint64_t word = load_word(segment, offset);
    if (word == 0 ||
        (get_tag(word) == get_tag(hash) &&
         (get_max_key_end(word) > mapped_size || get_record(segment, word).get_key() == key))) {
      return {offset, word};
    }
  }
}

}  // namespace banyan::store_layout
