#pragma once

#include <vector>

#include "core/base/index_set.hpp"
#include "rank_abi/store_layout.hpp"

namespace banyan {

// Writes the directories and hash tables of store_layout.hpp.
class RecordIndex {
 public:
  // Upper bound on the table bytes per inserted record. A rank with n keys has a table of fewer
  // than 4n slots, and the tables that it has outgrown are smaller than that in total.
  static constexpr size_t kMaxBytesPerRecord = 72;

  // New tables are allocated at append_offset, which must outlive the index.
  RecordIndex(uint32_t rank_count, size_t& append_offset);

  void set_mapping(uint8_t* segment) { segment_ = segment; }

  // Of two records with the same rank and key, the later put remains.
  void insert_record(store_layout::Directory directory, size_t record_offset);
  void set_stale(IndexRange ranks, bool is_stale);
  // The records of `rank` arrive without its neighbours', so it may use the sparse directory.
  void expect_single_rank(uint32_t rank);
  // Moves the sparse directory's ranks to the fenced one, and adds none from now on.
  void retire_sparse_directory();

 private:
  uint64_t& get_word(size_t offset) { return *reinterpret_cast<uint64_t*>(segment_ + offset); }
  size_t find_entry_offset(store_layout::Directory directory, uint32_t rank);
  void write_stale_bits(IndexRange ranks, bool is_stale);
  // The word before a table's slots counts its keys.
  uint64_t& get_key_count(uint64_t entry);
  // `word` is 0 or refers to a record with the same rank and key.
  bool is_later_put(size_t record_offset, uint64_t word) const;
  void store_word(size_t offset, uint64_t word);
  // Returns the directory entry of a larger table that has the records of `entry`.
  uint64_t grow_table(uint64_t entry);
  void insert_into_table(uint64_t entry, size_t record_offset);

  uint8_t* segment_ = nullptr;
  uint32_t rank_count_;
  size_t& append_offset_;
  std::vector<uint32_t> sparse_ranks_;  // ascending
  std::vector<bool> is_page_written_;   // of the fenced directory, while ranks may become sparse
};

}  // namespace banyan
