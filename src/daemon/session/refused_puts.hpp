// The keys of one rank whose latest put the store has refused. Puts are numbered from 1.
#pragma once

#include <map>
#include <string_view>

#include "rank_abi/store_layout.hpp"

namespace banyan {

class RefusedPuts {
 public:
  // Call it for every put of the rank.
  void record_put(std::string_view key, bool is_refused) {
    ++put_count_;
    if (!is_refused && put_numbers_.empty()) return;
    const uint64_t hash = store_layout::hash_key(key);
    if (const auto entry = put_numbers_.extract(hash)) key_hashes_.erase(entry.mapped());
    if (!is_refused) return;
    put_numbers_[hash] = put_count_;
    key_hashes_[put_count_] = hash;
    if (key_hashes_.size() <= kMaxKeyCount) return;
    const auto oldest = key_hashes_.extract(key_hashes_.begin());
    put_numbers_.erase(oldest.mapped());
    last_evicted_number_ = oldest.key();
  }

  // These two ignore the puts before first_number, which is at least 1.
  bool has_put(uint64_t first_number) const {
    return last_evicted_number_ >= first_number ||
           key_hashes_.lower_bound(first_number) != key_hashes_.end();
  }

  // An evicted put may have had any key.
  bool may_have_key(std::string_view key, uint64_t first_number) const {
    const auto entry = put_numbers_.find(store_layout::hash_key(key));
    return (entry == put_numbers_.end() ? last_evicted_number_ : entry->second) >= first_number;
  }

 private:
  // Bounds the memory outside the store's limit.
  static constexpr size_t kMaxKeyCount = 4096;

  uint64_t put_count_ = 0;
  uint64_t last_evicted_number_ = 0;
  std::map<uint64_t, uint64_t> put_numbers_;  // by key hash
  std::map<uint64_t, uint64_t> key_hashes_;   // by put number
};

}  // namespace banyan
