// A rank's committed PMIx data in the store.
//
//   entries         its keys and values as OpenPMIx packs them
//   offsets         of each entry, so that a daemon finds a key without that library
//   entry count
//   program index   how many Open MPI programs the rank has run before the last one that committed
//
// The numbers are uint32_t.
#pragma once

#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::pmi {

// The NUL keeps it apart from every key of banyan_put.
inline constexpr std::string_view kRankDataKey("pmix\0", 5);

inline std::string encode_rank_data(std::string_view entries, std::vector<uint32_t> offsets,
                                    uint32_t program_index) {
  offsets.insert(offsets.end(), {static_cast<uint32_t>(offsets.size()), program_index});
  return std::string(entries).append(reinterpret_cast<const char*>(offsets.data()),
                                     offsets.size() * sizeof(uint32_t));
}

class RankDataView {
 public:
  // Empty `data`, or data of a program before `min_program_index`, counts as no commit.
  explicit RankDataView(ByteSpan data, uint32_t min_program_index = 0) {
    std::string_view rest = as_string_view(data);
    if (rest.size() < 2 * sizeof(uint32_t) || remove_last_number(rest) < min_program_index) return;
    const size_t offsets_size = remove_last_number(rest) * sizeof(uint32_t);
    if (offsets_size > rest.size()) return;
    entries_ = rest.substr(0, rest.size() - offsets_size);
    offsets_ = rest.substr(entries_.size());
    has_commit_ = true;
  }

  bool has_commit() const { return has_commit_; }
  std::string_view get_entries() const { return entries_; }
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
  bool has_commit_ = false;
};

}  // namespace banyan::pmi
