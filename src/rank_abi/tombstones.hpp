// Tombstones: empty records that take the place of the puts that a store limit has dropped, so that
// a reader gets an error and not an older value or none. They travel like any other record.
//
// A tombstone has the rank and put_index of its put, and a key that is derived from the put's. One
// with kAbsentKeysTombstone stands for any number of dropped keys that have no earlier value.
#pragma once

#include <array>
#include <cstring>

#include "rank_abi/store_reader.hpp"

namespace banyan {

// The NUL keeps it apart from every key of banyan_put. It is the prefix of the other tombstones.
inline constexpr std::string_view kAbsentKeysTombstone{"\0!", 2};

class TombstoneKey {
 public:
  explicit TombstoneKey(std::string_view key) {
    const uint64_t hash = store_layout::hash_key(key);
    std::memcpy(text_.data(), kAbsentKeysTombstone.data(), kAbsentKeysTombstone.size());
    std::memcpy(text_.data() + kAbsentKeysTombstone.size(), &hash, sizeof hash);
  }

  std::string_view get_text() const { return {text_.data(), text_.size()}; }

 private:
  std::array<char, kAbsentKeysTombstone.size() + sizeof(uint64_t)> text_{};
};

// `value` was found under `key`.
inline uint32_t get_put_index(const StoredValue& value, std::string_view key) {
  const size_t value_offset =
      store_layout::align_to_word(sizeof(store_layout::Record) + key.size());
  return store_layout::get_record(value.data - value_offset, 0).put_index;
}

// Whether `value`, which a lookup of `key` has returned, may precede a dropped put.
// find_value(std::string_view) looks up a key of the same rank.
template <typename FindValue>
bool is_put_dropped(const StoredValue& value, std::string_view key, FindValue find_value) {
  const TombstoneKey tombstone_key(key);
  const StoredValue tombstone = find_value(tombstone_key.get_text());
  if (tombstone.required_mapping_size != 0) return true;
  if (value.data != nullptr) {
    return tombstone.data != nullptr &&
           get_put_index(tombstone, tombstone_key.get_text()) > get_put_index(value, key);
  }
  const StoredValue wildcard = find_value(kAbsentKeysTombstone);
  return tombstone.data != nullptr || wildcard.data != nullptr ||
         wildcard.required_mapping_size != 0;
}

}  // namespace banyan
