// The keys of one rank whose latest put the store has refused. Puts are numbered from 1.
#pragma once

#include <map>
#include <string_view>

#include "rank_abi/store_layout.hpp"

namespace banyan {

class RefusedPuts {
 public:
  // Call one of these two for every put of the rank.
  void record_accepted_put(std::string_view key) {
    ++put_count_;
    if (!put_numbers_.empty()) erase_key(store_layout::hash_key(key));
  }
  // has_stored_value: the store has an earlier value of `key`.
  void record_refused_put(std::string_view key, bool has_stored_value) {
    const uint64_t hash = store_layout::hash_key(key);
    erase_key(hash);
    put_numbers_[hash] = ++put_count_;
    (has_stored_value ? stored_key_hashes_ : absent_key_hashes_)[put_count_] = hash;
    if (absent_key_hashes_.size() <= kMaxAbsentKeyCount) return;
    const auto oldest = absent_key_hashes_.extract(absent_key_hashes_.begin());
    put_numbers_.erase(oldest.mapped());
    last_evicted_number_ = oldest.key();
  }

  // These two ignore the puts before first_number, which is at least 1.
  bool has_put(uint64_t first_number) const {
    return last_evicted_number_ >= first_number ||
           stored_key_hashes_.lower_bound(first_number) != stored_key_hashes_.end() ||
           absent_key_hashes_.lower_bound(first_number) != absent_key_hashes_.end();
  }

  // An evicted put may have had any key without a stored value.
  bool may_have_key(std::string_view key, bool has_stored_value, uint64_t first_number) const {
    const auto entry = put_numbers_.find(store_layout::hash_key(key));
    if (entry != put_numbers_.end()) return entry->second >= first_number;
    return !has_stored_value && last_evicted_number_ >= first_number;
  }

 private:
  // The store's limit bounds the number of the other keys.
  static constexpr size_t kMaxAbsentKeyCount = 4096;

  void erase_key(uint64_t hash) {
    if (const auto entry = put_numbers_.extract(hash)) {
      stored_key_hashes_.erase(entry.mapped());
      absent_key_hashes_.erase(entry.mapped());
    }
  }

  uint64_t put_count_ = 0;
  uint64_t last_evicted_number_ = 0;
  std::map<uint64_t, uint64_t> put_numbers_;  // by key hash
  // By put number: the keys with and without a stored value.
  std::map<uint64_t, uint64_t> stored_key_hashes_;
  std::map<uint64_t, uint64_t> absent_key_hashes_;
};

}  // namespace banyan
