// The keys and values of a commit or of a get's response. The library has no public type for them.
// `client` selects the encoding, as in pack_values.
#pragma once

#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

struct PackedEntry {
  std::string key;
  std::string bytes;  // a count of 1, the key and the value
};

inline std::string pack_count(const pmix_proc_t* client = nullptr) {
  const uint8_t byte = 0;
  std::string count = pack_values(&byte, 1, PMIX_BYTE, client);
  count.pop_back();
  return count;
}

inline std::string pack_entry(const char* key, const pmix_value_t& value) {
  return pack_values(static_cast<const void*>(&key), 1, PMIX_STRING) +
         pack_values(&value, 1, PMIX_VALUE).substr(pack_count().size());
}

// Stops at an entry that the library cannot unpack.
inline std::vector<PackedEntry> split_entries(std::string_view bytes,
                                              const pmix_proc_t* client = nullptr) {
  const std::string count = pack_count(client);
  std::string buffer(bytes);
  std::vector<PackedEntry> entries;
  for (size_t offset = 0; offset < bytes.size();) {
    Unpacker key_unpacker(bytes.substr(offset), client);
    auto key = key_unpacker.unpack_string();
    if (!key) break;
    // The value has no count of its own, so one replaces the end of the key.
    const size_t value_offset = offset + key_unpacker.get_offset() - count.size();
    buffer.replace(value_offset, count.size(), count);
    Unpacker value_unpacker(std::string_view(buffer).substr(value_offset), client);
    if (!value_unpacker.skip_value()) break;
    const size_t end_offset = value_offset + value_unpacker.get_offset();
    entries.push_back({std::move(*key), std::string(bytes.substr(offset, end_offset - offset))});
    offset = end_offset;
  }
  return entries;
}

// The part of a get's response that has the entries of `owner`.
inline std::string pack_rank_entries(const pmix_proc_t& owner, std::string_view entries,
                                     const pmix_proc_t* client = nullptr) {
  std::string bytes = pack_values(&owner, 1, PMIX_PROC, client).append(entries);
  const pmix_byte_object_t object{bytes.data(), bytes.size()};
  return pack_values(&object, 1, PMIX_BYTE_OBJECT, client);
}

}  // namespace banyan::pmi
