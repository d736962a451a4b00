// A rank's committed PMIx data in the store.
//
//   entries         its keys and values as OpenPMIx packs them
//   offsets         of each entry, in any order, so that a daemon finds a key without that library
//   entry count
//   program index   how many Open MPI programs the rank has run before the last one that committed
//   generation      how many values kRankDataKey has had before
//
// The numbers are uint32_t. The store frees no replaced value, so a commit that changes few entries
// puts only those, as the generation's next delta. Deltas are never replaced, so a reader that
// stops at the first absent one has the data of one commit, in whatever order they become visible.
#pragma once

#include <fmt/format.h>

#include <cstring>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::pmi {

// The NUL keeps it apart from every key of banyan_put.
inline constexpr std::string_view kRankDataKey("pmix\0", 5);

inline std::string make_delta_key(uint32_t generation, uint32_t delta_index) {
  return fmt::format("{}{}.{}", kRankDataKey, generation, delta_index);
}

inline std::string encode_rank_data(std::string_view entries, std::vector<uint32_t> offsets,
                                    uint32_t program_index, uint32_t generation) {
  offsets.insert(offsets.end(), {static_cast<uint32_t>(offsets.size()), program_index, generation});
  return std::string(entries).append(reinterpret_cast<const char*>(offsets.data()),
                                     offsets.size() * sizeof(uint32_t));
}

class RankDataView {
 public:
  // Empty `data`, or data of a program before `min_program_index`, counts as no commit.
  explicit RankDataView(ByteSpan data, uint32_t min_program_index = 0) {
    std::string_view rest = as_string_view(data);
    if (rest.size() < 3 * sizeof(uint32_t)) return;
    generation_ = remove_last_number(rest);
    program_index_ = remove_last_number(rest);
    if (program_index_ < min_program_index) return;
    const size_t offsets_size = remove_last_number(rest) * sizeof(uint32_t);
    if (offsets_size > rest.size()) return;
    entries_ = rest.substr(0, rest.size() - offsets_size);
    offsets_ = rest.substr(entries_.size());
    has_commit_ = true;
  }

  bool has_commit() const { return has_commit_; }
  uint32_t get_program_index() const { return program_index_; }
  uint32_t get_generation() const { return generation_; }
  // An entry replaces an earlier one with the same key.
  std::string_view get_entries() const { return entries_; }
  void append_entries(std::string& entries, std::vector<uint32_t>& offsets) const {
    for (std::string_view rest = offsets_; !rest.empty();) {
      offsets.push_back(entries.size() + remove_last_number(rest));
    }
    entries += entries_;
  }
  // An entry begins with what PMIx_Data_pack makes of its key. An empty `packed_key` matches any.
  bool has_packed_key(std::string_view packed_key) const {
    for (std::string_view rest = offsets_; !rest.empty();) {
      if (entries_.substr(remove_last_number(rest)).starts_with(packed_key)) return true;
    }
    return false;
  }

 private:
  static uint32_t remove_last_number(std::string_view& bytes) {
    uint32_t number = 0;
    std::memcpy(&number, bytes.end() - sizeof(number), sizeof(number));
    bytes.remove_suffix(sizeof(number));
    return number;
  }

  std::string_view entries_;
  std::string_view offsets_;
  uint32_t program_index_ = 0;
  uint32_t generation_ = 0;
  bool has_commit_ = false;
};

struct StoredRankData {
  Bytes data;                        // may refer to the store
  const uint8_t* version = nullptr;  // the address of its latest value in the store
};

// Joins the value of kRankDataKey with its deltas. `find_value` returns no bytes for an absent key.
inline StoredRankData read_rank_data(const std::function<ByteSpan(std::string_view)>& find_value) {
  const ByteSpan base = find_value(kRankDataKey);
  if (base.empty()) return {};
  const RankDataView view(base);
  ByteSpan delta = find_value(make_delta_key(view.get_generation(), 0));
  if (delta.empty()) return {Bytes(nullptr, base), base.data()};
  std::string entries;
  std::vector<uint32_t> offsets;
  view.append_entries(entries, offsets);
  const uint8_t* version = nullptr;
  for (uint32_t next_index = 1; !delta.empty(); ++next_index) {
    RankDataView(delta).append_entries(entries, offsets);
    version = delta.data();
    delta = find_value(make_delta_key(view.get_generation(), next_index));
  }
  return {Bytes::move_from(encode_rank_data(entries, std::move(offsets), view.get_program_index(),
                                            view.get_generation())),
          version};
}

}  // namespace banyan::pmi
