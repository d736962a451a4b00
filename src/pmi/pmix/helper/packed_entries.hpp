// The keys and values of a commit or of a get's response. The library has no public type for them.
// An entry is a count of 1, the key and the value. `client` selects the encoding, as in
// pack_values.
#pragma once

#include "pmi/pmix/common/value_codec.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

inline std::string pack_count(const pmix_proc_t& client) {
  const uint8_t byte = 0;
  std::string count = pack_values(&byte, 1, PMIX_BYTE, &client);
  count.pop_back();
  return count;
}

// Omits a value of a type that the client's encoding lacks.
inline std::string pack_entries(InfoSpan info, const pmix_proc_t& client) {
  const size_t count_size = pack_count(client).size();
  std::string bytes;
  for (const pmix_info_t& entry : info) {
    const auto value = try_pack_values(&entry.value, 1, PMIX_VALUE, &client);
    if (!value) continue;
    const char* key = entry.key;
    bytes += pack_values(static_cast<const void*>(&key), 1, PMIX_STRING, &client);
    bytes.append(*value, count_size);
  }
  return bytes;
}

// Stops at an entry that the library cannot unpack.
inline std::vector<Entry> unpack_entries(std::string bytes, const pmix_proc_t& client) {
  const std::string count = pack_count(client);
  std::vector<Entry> entries;
  for (size_t offset = 0; offset < bytes.size();) {
    Unpacker key_unpacker(std::string_view(bytes).substr(offset), &client);
    const auto key = key_unpacker.unpack_string();
    if (!key) break;
    // The value has no count of its own, so one replaces the end of the key.
    offset += key_unpacker.get_offset() - count.size();
    bytes.replace(offset, count.size(), count);
    Unpacker value_unpacker(std::string_view(bytes).substr(offset), &client);
    pmix_value_t value{};
    if (!value_unpacker.unpack_value(value, PMIX_VALUE)) break;
    if (auto entry = encode_value(*key, value)) entries.push_back(std::move(*entry));
    PMIx_Value_destruct(&value);
    offset += value_unpacker.get_offset();
  }
  return entries;
}

// The part of a get's response that has the packed `entries` of `owner`.
inline std::string pack_rank_entries(const pmix_proc_t& owner, std::string_view entries,
                                     const pmix_proc_t& client) {
  std::string bytes = pack_values(&owner, 1, PMIX_PROC, &client).append(entries);
  const pmix_byte_object_t object{bytes.data(), bytes.size()};
  return pack_values(&object, 1, PMIX_BYTE_OBJECT, &client);
}

}  // namespace banyan::pmi
