// How PMI-1's values, whose keys have no owner, are kept in the store, whose keys have one.
// Header-only and free of libstdc++, for libpmi.
//
// A value is a record of the rank that put it: the number of preceding barriers (32 bits), and then
// the packed text. MPI libraries make a key unique by writing the rank into it, so a reader looks
// at each rank whose decimal number is in the key. Only the daemon knows the owners of other keys
// (pmi/pmi1/pmi1_key_space.hpp).
#pragma once

#include <utility>

#include "rank_abi/store_reader.hpp"
#include "rank_abi/text_packing.hpp"

namespace banyan::pmi1 {

// These count a terminating NUL.
inline constexpr size_t kKvsNameCapacity = 256;
inline constexpr size_t kKeyCapacity = 64;
inline constexpr size_t kValueCapacity = 4096;

// A get of this key succeeds if, until the next barrier, a value found at the ranks that its key
// names is the latest. Its value is the store's inode number. Change it with the format above.
inline constexpr std::string_view kStoreAccessKey = "PMI_banyan_store_v1";
// The value of this key is the ranks of the node, separated by commas.
inline constexpr std::string_view kLocalRanksKey = "PMI_banyan_local_ranks";
// With this field in cmd=init, a client accepts a vallen_max above kValueCapacity.
inline constexpr std::string_view kLongLinesField = "long_lines";

// The key of a value's record.
class RecordKey {
 public:
  // `key` is shorter than kKeyCapacity.
  explicit RecordKey(std::string_view key) : size_(kPrefix.size() + key.size()) {
    std::ranges::copy(key, std::ranges::copy(kPrefix, text_.begin()).out);
  }

  std::string_view get_text() const { return {text_.data(), size_}; }

 private:
  // The NUL keeps it apart from every key of banyan_put.
  static constexpr std::string_view kPrefix{"\0v", 2};

  std::array<char, kPrefix.size() + kKeyCapacity> text_;
  size_t size_;
};

// The ranks that may own a key.
class OwnerCandidates {
 public:
  // Adds the ranks that `key` names. It is shorter than kKeyCapacity.
  OwnerCandidates(std::string_view key, uint32_t rank_count) {
    const auto is_digit = [](char character) { return character >= '0' && character <= '9'; };
    for (size_t index = 0; index < key.size(); ++index) {
      if (!is_digit(key[index])) continue;
      uint64_t number = 0;
      for (; index < key.size() && is_digit(key[index]); ++index) {
        number = std::min<uint64_t>(number * 10 + (key[index] - '0'), rank_count);
      }
      if (number < rank_count) add_rank(number);
    }
  }

  // There is space for one call.
  void add_rank(uint32_t rank) { ranks_[count_++] = rank; }
  std::span<const uint32_t> get_ranks() const { return {ranks_.data(), count_}; }

 private:
  std::array<uint32_t, kKeyCapacity / 2 + 1> ranks_;
  size_t count_ = 0;
};

// Orders the puts of one key by different ranks: the number of preceding barriers, and the rank.
using PutOrder = std::pair<uint32_t, uint32_t>;

// Returns the packed text of the latest put among `owners`, none of which may be stale. It is empty
// if there is none, or if `store` cannot map one. `store` is a StoreReader or a MappedStore.
template <typename Store>
std::span<const uint8_t> find_packed_text(Store& store, const OwnerCandidates& owners,
                                          const RecordKey& key) {
  std::span<const uint8_t> packed_text;
  PutOrder latest_order;
  for (const uint32_t owner : owners.get_ranks()) {
    const StoredValue record = store.find_value(owner, key.get_text());
    if (record.required_mapping_size != 0) return {};
    PutOrder order{0, owner};
    if (record.size < sizeof(order.first)) continue;
    std::memcpy(&order.first, record.data, sizeof(order.first));
    if (order < latest_order) continue;
    latest_order = order;
    packed_text = std::span(record.data, record.size).subspan(sizeof(order.first));
  }
  return packed_text;
}

}  // namespace banyan::pmi1
